package larkwire;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import javax.net.ssl.X509TrustManager;
import okhttp3.Dispatcher;
import okhttp3.HttpUrl;
import okhttp3.Interceptor;
import okhttp3.OkHttpClient;

/**
 * Sends an OkHttp client's requests through Larkwire. Add it with {@link #install}.
 *
 * <p>It takes the place of OkHttp's connections only. Redirects, cookies, the authenticator, the cache and all other
 * interceptors work as without it. A request whose settings Larkwire cannot honour, such as a proxy, is left to OkHttp.
 *
 * <p>It is in Java because that is the one source form that OkHttp 3, 4 and 5 have in common.
 */
public final class LarkwireInterceptor implements Interceptor {
    /** A request's tag. To send or resume a payment that is stored, tag the request with its {@link Handle}. */
    public enum Kind {
        /** It is given an idempotency key, so that it can be sent again and still runs at most once. Set it before newCall. */
        PAYMENT,
        /**
         * A write that does no harm if it runs twice or late, such as a GraphQL query. The app's interceptors can
         * repeat it, and Larkwire repeats such a PUT or DELETE when its edge fails. It means nothing beside a key, or
         * on a payment. An interceptor whose payment has got a 4xx may send a token request with it.
         */
        REPEATABLE,
    }

    /** Above the calls that a phone has open. OkHttp's own limit is five a host, so a ride's call would queue behind tiles. */
    private static final int CALLS_AT_ONCE = 256;
    /** OkHttp's default timeouts. They are there to find a dead connection, which Larkwire does by itself. */
    static final int OKHTTP_TIMEOUT_MS = 10_000;
    /** Larkwire's own default. It outlasts a tunnel, and an edge's wait for its backend. */
    private static final int TIMEOUT_MS = 75_000;

    /** Some call has reached an edge. */
    volatile boolean hasConnected;

    private final Client client;
    private final Fallback fallback;
    private final Eligibility eligibility;
    private final Places places;
    private final EdgeHosts hosts;
    private final Map<okhttp3.Call, Metrics> metrics = Collections.synchronizedMap(new WeakHashMap<>());
    private final Map<okhttp3.Call, Handle> handles = Collections.synchronizedMap(new WeakHashMap<>());

    /** Takes the https requests for hosts that the edges' certificates name, or that {@code Config.edgeHosts} lists. */
    public LarkwireInterceptor(Client client) {
        this(client, null);
    }

    /** Takes the https requests whose URL passes {@code takes}. The edges get them whatever their certificates name. */
    public LarkwireInterceptor(Client client, Predicate<HttpUrl> takes) {
        this(client, takes, null);
    }

    private LarkwireInterceptor(Client client, Predicate<HttpUrl> takes, Fallback fallback) {
        this.client = client;
        this.fallback = fallback;
        this.eligibility = new Eligibility(client.config(), client::edges, takes);
        this.places = new Places(client);
        this.hosts = new EdgeHosts(client);
    }

    /**
     * Has {@code builder} send the requests for {@code host}, which is HOST or HOST:PORT, through Larkwire.
     *
     * <p>It puts the interceptor before all others, where it sees all that they do, and lets the builder's dispatcher run
     * 256 calls at once. So call it after any {@code dispatcher(...)}, and once for each host.
     *
     * <p>A read or write timeout of 10 s, which is OkHttp's default, becomes 75 s. To have 10 s, set it afterwards.
     */
    public static LarkwireInterceptor install(OkHttpClient.Builder builder, Client client, String host) {
        return install(builder, client, host, null);
    }

    /**
     * The same, but while no edge can be reached OkHttp itself sends a request to {@code fallbackHost}, with its
     * credentials and its own {@code Host}, which that server must accept. That is only ever one that no edge has been
     * sent, and that has no key or handle. A client with pins falls back only if the {@code certificatePinner}
     * has pins for {@code fallbackHost}.
     */
    public static LarkwireInterceptor install(OkHttpClient.Builder builder, Client client, String host, String fallbackHost) {
        HttpUrl origin = Fallback.originOf(host);
        if (fallbackHost != null && client.edges().isEmpty()) {
            throw new IllegalArgumentException("a fallback host needs a client with edges");
        }
        Fallback fallback = fallbackHost == null ? null : new Fallback(origin, fallbackHost);
        LarkwireInterceptor interceptor = new LarkwireInterceptor(client, url -> Fallback.isAt(origin, url), fallback);
        builder.interceptors().add(0, interceptor);
        Trust.setUnlessChosen(builder);
        OkHttpClient settings = builder.build();
        if (settings.readTimeoutMillis() == OKHTTP_TIMEOUT_MS) {
            builder.readTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
        if (settings.writeTimeoutMillis() == OKHTTP_TIMEOUT_MS) {
            builder.writeTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
        Dispatcher dispatcher = settings.dispatcher();
        dispatcher.setMaxRequests(Math.max(dispatcher.getMaxRequests(), CALLS_AT_ONCE));
        dispatcher.setMaxRequestsPerHost(Math.max(dispatcher.getMaxRequestsPerHost(), CALLS_AT_ONCE));
        return interceptor;
    }

    /**
     * Has {@code builder} trust what {@code manager} does. Use it in place of {@code sslSocketFactory(factory, manager)}:
     * a factory of the app's own can be asked about an edge only by a handshake over TCP, which delays the first call.
     */
    public static OkHttpClient.Builder trust(OkHttpClient.Builder builder, X509TrustManager manager) {
        Trust.set(builder, manager);
        return builder;
    }

    /** The figures of the call's last response from Larkwire, or null if it had none. They are final in callEnd. */
    public Metrics metrics(okhttp3.Call call) {
        return metrics.get(call);
    }

    /**
     * The handle of the call's payment, or null if it has none. It is there whatever the call has ended with, such as
     * an exception of the app's own.
     */
    public Handle handle(okhttp3.Call call) {
        return handles.get(call);
    }

    @Override
    public okhttp3.Response intercept(Chain chain) throws IOException {
        return Transport.of(chain, this).pass(chain, this);
    }

    Client client() {
        return client;
    }

    /** Null if it has none. */
    Fallback fallback() {
        return fallback;
    }

    EdgeHosts hosts() {
        return hosts;
    }

    Places places() {
        return places;
    }

    /** The place of the chain's request in the order of its latest value, or null if it names none. */
    Latest placeOf(Chain chain, OkHttpClient http) throws IOException {
        String name = chain.request().header(Places.HEADER);
        if (name != null && !name.equals(chain.call().request().header(Places.HEADER))) {
            throw Writes.refusal(chain.request(), "an interceptor has set " + Places.HEADER + ", too late to fix its order. Set it before newCall");
        }
        return name == null ? null : places.of(chain.call(), http.dispatcher());
    }

    Eligibility eligibility() {
        return eligibility;
    }

    void record(okhttp3.Call call, Metrics figures) {
        metrics.put(call, figures);
    }

    void record(okhttp3.Call call, Handle handle) {
        if (handle != null) {
            handles.put(call, handle);
        }
    }
}
