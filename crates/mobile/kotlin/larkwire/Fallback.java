package larkwire;

import java.io.IOException;
import java.util.regex.Matcher;
import okhttp3.Cookie;
import okhttp3.HttpUrl;

/** The host that OkHttp itself takes a request to while no edge can be reached. */
final class Fallback {
    /** That of the app's URLs. */
    private final HttpUrl own;
    private final HttpUrl origin;

    /** Nothing of the request has left, and it may go to the fallback. */
    static final class Wanted extends IOException {
        final transient Fallback fallback;

        Wanted(Fallback fallback) {
            super("no edge can be reached");
            this.fallback = fallback;
        }
    }

    Fallback(HttpUrl own, String host) {
        this.own = own;
        origin = originOf(host);
    }

    static HttpUrl originOf(String host) {
        HttpUrl url = host.matches("[^/\\\\?#@*]+") ? HttpUrl.parse("https://" + host.trim()) : null;
        if (url == null) {
            throw new IllegalArgumentException("\"" + host + "\" must be HOST or HOST:PORT, such as api.example.com");
        }
        return url;
    }

    static boolean isAt(HttpUrl origin, HttpUrl url) {
        return url.isHttps() && url.host().equals(origin.host()) && url.port() == origin.port();
    }

    String host() {
        return origin.host();
    }

    boolean serves(HttpUrl url) {
        return isAt(origin, url);
    }

    boolean standsInFor(HttpUrl url) {
        return isAt(own, url);
    }

    okhttp3.Request moved(okhttp3.Request request) {
        return at(origin, request);
    }

    okhttp3.Request movedBack(okhttp3.Request request) {
        return at(own, request);
    }

    /** This host's {@code response} as the jar and the cache may keep it, under the app's own URL. */
    okhttp3.Response toKeep(okhttp3.Response response) {
        okhttp3.Headers.Builder kept = response.headers().newBuilder().removeAll("Set-Cookie");
        for (String cookie : response.headers("Set-Cookie")) {
            kept.addUnsafeNonAscii("Set-Cookie", forOwnHost(cookie));
        }
        // Its Location may depend on the host that was asked, and would outlive the outage.
        if (response.isRedirect()) {
            kept.add("Cache-Control", "no-store");
        }
        return response.newBuilder().headers(kept.build()).build();
    }

    /**
     * Moves a Domain that covers only this host to the app's own host, or to its parent of the same degree. A jar replaces
     * only a cookie of the same scope, so it must be the one that the server would have set through an edge.
     */
    private String forOwnHost(String cookie) {
        Cookie parsed = Cookie.parse(origin, cookie);
        if (parsed == null || Cookie.parse(own, cookie) != null) {
            return cookie;
        }
        String domain = own.host();
        for (int degree = labels(origin.host()) - labels(parsed.domain()); degree > 0; degree--) {
            String parent = domain.substring(domain.indexOf('.') + 1);
            // A public suffix takes no cookie.
            if (Cookie.parse(own, withDomain(cookie, parent)) == null) {
                break;
            }
            domain = parent;
        }
        return withDomain(cookie, domain);
    }

    private static int labels(String host) {
        return host.split("\\.").length;
    }

    private static String withDomain(String cookie, String domain) {
        return cookie.replaceAll("(?i);\\s*domain\\s*=[^;]*", Matcher.quoteReplacement("; Domain=" + domain));
    }

    /** A redirect may name the app's own host, where its follow-up would wait for an edge. */
    okhttp3.Response toFollow(okhttp3.Response response) {
        String location = response.isRedirect() ? response.header("Location") : null;
        HttpUrl target = location == null ? null : response.request().url().resolve(location);
        if (target == null || !standsInFor(target)) {
            return response;
        }
        // This host has sent the very request back to the app's own, and would do so again.
        boolean hasSameMethod = Marks.isSafe(response.request().method()) || Writes.keepsMethod(response.code());
        if (hasSameMethod && at(origin, target).equals(response.request().url())) {
            return response;
        }
        return response.newBuilder().header("Location", at(origin, target).toString()).build();
    }

    private static HttpUrl at(HttpUrl origin, HttpUrl url) {
        return url.newBuilder().host(origin.host()).port(origin.port()).build();
    }

    private static okhttp3.Request at(HttpUrl origin, okhttp3.Request request) {
        okhttp3.Request.Builder moved = request.newBuilder();
        if (request.header("Host") != null) {
            moved.header("Host", Exchange.authority(origin));
        }
        return moved.url(at(origin, request.url())).build();
    }
}
