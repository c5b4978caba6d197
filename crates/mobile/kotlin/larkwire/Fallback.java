package larkwire;

import java.io.IOException;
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

    private static okhttp3.Request at(HttpUrl origin, okhttp3.Request request) {
        okhttp3.Request.Builder moved = request.newBuilder();
        if (request.header("Host") != null) {
            moved.header("Host", Exchange.authority(origin));
        }
        return moved.url(request.url().newBuilder().host(origin.host()).port(origin.port()).build()).build();
    }
}
