package larkwire;

import java.io.IOException;
import okhttp3.HttpUrl;

/**
 * The host that OkHttp itself takes a request to while no edge can be reached.
 *
 * <p>Only the connection goes there. The request keeps the app's own {@code Host}, so a server gives it the cookies that it
 * would give through an edge.
 */
final class Fallback {
    /** That of the app's URLs. */
    private final HttpUrl own;
    private final HttpUrl origin;

    /** Nothing of the request has left, and it may go to the fallback. */
    static final class Wanted extends IOException {
        Wanted() {
            super("no edge can be reached");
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

    /** This host's {@code response} as the cache may keep it, under the app's own URL. */
    okhttp3.Response toKeep(okhttp3.Response response) {
        // A server may put its own name or port in a Location, which would outlive the outage.
        return response.isRedirect() ? response.newBuilder().addHeader("Cache-Control", "no-store").build() : response;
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
        return request.newBuilder().url(at(origin, request.url())).build();
    }
}
