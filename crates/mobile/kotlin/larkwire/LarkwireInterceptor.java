package larkwire;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import okhttp3.HttpUrl;
import okhttp3.Interceptor;

/**
 * Sends an OkHttp client's requests through Larkwire. Add it with {@code addInterceptor}.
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
         * in a payment's call.
         */
        REPEATABLE,
    }

    private final Client client;
    private final Eligibility eligibility;
    private final Map<okhttp3.Call, Metrics> metrics = Collections.synchronizedMap(new WeakHashMap<>());
    private final Map<okhttp3.Call, Handle> handles = Collections.synchronizedMap(new WeakHashMap<>());

    /** Takes the https requests for hosts that the edges' certificates name, or that {@code Config.edgeHosts} lists. */
    public LarkwireInterceptor(Client client) {
        this(client, null);
    }

    /** Takes the https requests whose URL passes {@code takes}. The edges get them whatever their certificates name. */
    public LarkwireInterceptor(Client client, Predicate<HttpUrl> takes) {
        this.client = client;
        this.eligibility = new Eligibility(client.config(), client::edges, takes);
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
