package larkwire;

import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import javax.net.SocketFactory;
import javax.net.ssl.HostnameVerifier;
import okhttp3.CertificatePinner;
import okhttp3.ConnectionSpec;
import okhttp3.Dns;
import okhttp3.HttpUrl;
import okhttp3.Interceptor.Chain;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.RequestBody;
import okhttp3.TlsVersion;

/** Decides which requests Larkwire can send without setting aside anything that the app asked of OkHttp. */
final class Eligibility {
    /** For each level of the log. An app can ask for any number of hosts. */
    private static final int MAX_LOGGED = 64;
    private static final String NEEDS_NO_LOOKUP = "([^=]*=\\s*)?(localhost|[0-9.]+|\\[.*\\])(:[0-9]+)?";

    private final Config config;
    /** Null if the app has given no filter. */
    private final Predicate<HttpUrl> takes;
    private final Supplier<List<String>> edges;
    private final Set<String> pins;
    final Roots roots;
    private final Set<String> warned = ConcurrentHashMap.newKeySet();
    private final Set<String> foreign = ConcurrentHashMap.newKeySet();

    /** Loaded on the first call's thread, since it reads the platform's roots. */
    private static final class Defaults {
        static final OkHttpClient CLIENT = new OkHttpClient();
    }

    Eligibility(Config config, Supplier<List<String>> edges, Predicate<HttpUrl> takes) {
        this.config = config;
        this.takes = takes;
        this.edges = edges;
        pins = config.getPins().stream().map(String::trim).collect(Collectors.toSet());
        roots = new Roots(config.getRootPem());
    }

    private boolean looksUpNames() {
        List<String> current = edges.get();
        return current.isEmpty() || !current.stream().allMatch(edge -> edge.trim().matches(NEEDS_NO_LOOKUP));
    }

    /** Whether the app has said that the edges serve {@code url}, whatever their certificates name. */
    boolean lists(HttpUrl url) {
        return takes != null && url.isHttps() && takes.test(url);
    }

    private boolean takes(okhttp3.Request request) {
        return request.isHttps() && (takes == null || takes.test(request.url()));
    }

    /** Checks all but the app's trust, which depends on the server. */
    void check(Chain chain, OkHttpClient client) throws IOException, Objection {
        okhttp3.Request request = chain.request();
        if (!takes(request)) {
            throw Objection.foreign("its URL is not one that the interceptor takes. If the edges serve it, install the"
                    + " interceptor for that host, or have its filter pass it");
        }
        if (request.header("Upgrade") != null) {
            throw new Objection(Cause.INVALID_REQUEST, "it needs an upgrade");
        }
        String setting = unhonouredSetting(chain, client, request.url());
        if (setting != null) {
            throw new Objection(Cause.INVALID_REQUEST, "Larkwire cannot honour its " + setting);
        }
    }

    /** Fails unless OkHttp would hold a request that is left to it to {@code Config.pins}. */
    void checkPinner(Chain chain, OkHttpClient client, Objection objection) throws LarkwireException {
        if (!pinnerSuffices(chain, client)) {
            String host = chain.request().url().host();
            String reason = "a request to " + host + " would be left to OkHttp, which lacks Config.pins: " + objection.getMessage()
                    + ". Give the certificatePinner the same pins, and install the interceptor only for the edges' hosts";
            throw new LarkwireException(new RequestException.NotProcessed(Cause.TLS, reason));
        }
    }

    boolean pinnerSuffices(Chain chain, OkHttpClient client) {
        if (pins.isEmpty()) {
            return true;
        }
        Set<String> allowed = pinsFor(chain, client, chain.request().url().host());
        return allowed != null && !allowed.isEmpty() && pins.containsAll(allowed);
    }

    /** Logs why a request is left to OkHttp, once for each origin and reason. */
    void logLeft(HttpUrl url, Objection objection) {
        String message = "A request to " + url.scheme() + "://" + url.host() + ":" + url.port() + " is left to OkHttp: " + objection.getMessage();
        Set<String> logged = objection.isForeign ? foreign : warned;
        if (logged.size() < MAX_LOGGED && logged.add(message)) {
            Logger.getLogger("larkwire").log(objection.isForeign ? Level.INFO : Level.WARNING, message);
        }
    }

    /** Whoever holds the network can silence the edges, so the fallback must be pinned if they are. */
    boolean allowsFallback(Chain chain, OkHttpClient client, String host) {
        if (pins.isEmpty()) {
            return true;
        }
        Set<String> required = pinsFor(chain, client, host);
        boolean isPinned = required != null && !required.isEmpty();
        if (!isPinned) {
            warnOfFallback(host, "Config.pins is set and the certificatePinner has no pins for that host. Add them");
        }
        return isPinned;
    }

    void warnOfFallback(String host, String reason) {
        if (warned.add(reason)) {
            Logger.getLogger("larkwire").warning("The fallback host " + host + " is not used, since " + reason);
        }
    }

    static boolean isDuplex(RequestBody body) {
        return body != null && Boolean.TRUE.equals(Internals.call(body, RequestBody.class, "isDuplex", null));
    }

    private String unhonouredSetting(Chain chain, OkHttpClient client, HttpUrl url) {
        String origin = "https://" + Exchange.authority(url);
        Proxy proxy = setting(chain, Proxy.class, client.proxy());
        ProxySelector selector = setting(chain, ProxySelector.class, client.proxySelector());
        if ((proxy == null ? SystemProxy.names(selector, origin) : proxy.type() != Proxy.Type.DIRECT)
                || !config.getBypassProxy() && SystemProxy.names(ProxySelector.getDefault(), origin)) {
            return "proxy";
        }
        if (!Exchange.authority(url).equalsIgnoreCase(chain.request().header("Host"))) {
            return "Host header";
        }
        if (!client.protocols().contains(Protocol.HTTP_2)) {
            return "protocols";
        }
        if (client.connectionSpecs().stream().noneMatch(Eligibility::allowsTls13)) {
            return "connectionSpecs";
        }
        if (setting(chain, Dns.class, client.dns()) != Defaults.CLIENT.dns() && looksUpNames()) {
            return "dns";
        }
        if (setting(chain, SocketFactory.class, client.socketFactory()) != Defaults.CLIENT.socketFactory()) {
            return "socketFactory";
        }
        if (setting(chain, HostnameVerifier.class, client.hostnameVerifier()) != Defaults.CLIENT.hostnameVerifier()) {
            return "hostnameVerifier";
        }
        if (!keepsPins(pinsFor(chain, client, url.host()))) {
            return "certificatePinner: give Config.pins the same pins";
        }
        return null;
    }

    /** In OkHttp 5 an interceptor can change a setting for one call, and the chain then holds it. */
    static <T> T setting(Chain chain, Class<T> type, T ofClient) {
        Internals.Slot<T> slot = Internals.find(chain, type, 0);
        return slot == null ? ofClient : slot.get();
    }

    private static boolean allowsTls13(ConnectionSpec spec) {
        return spec.isTls() && (spec.tlsVersions() == null || spec.tlsVersions().contains(TlsVersion.TLS_1_3));
    }

    /** Pins are checked in the handshake, before anything is sent, so Larkwire's own must be at least as strict. */
    private boolean keepsPins(Set<String> allowed) {
        return allowed != null && (allowed.isEmpty() || !pins.isEmpty() && allowed.containsAll(pins));
    }

    /** Those of the {@code certificatePinner}, or null if this build of OkHttp does not say. */
    private static Set<String> pinsFor(Chain chain, OkHttpClient client, String host) {
        CertificatePinner pinner = setting(chain, CertificatePinner.class, client.certificatePinner());
        Class<?>[] types = {String.class};
        List<?> found = (List<?>) Internals.call(pinner, CertificatePinner.class, "findMatchingPins", types, host);
        return found == null ? null : found.stream().map(Object::toString).collect(Collectors.toSet());
    }
}
