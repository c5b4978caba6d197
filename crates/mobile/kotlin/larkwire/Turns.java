package larkwire;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import larkwire.LarkwireInterceptor.Kind;
import okhttp3.Interceptor;
import okhttp3.Interceptor.Chain;
import okhttp3.RequestBody;

/**
 * Watches what each of a call's interceptors is given and passes on, and so knows when a request is an interceptor's own.
 *
 * <p>A request alone cannot say that, since one interceptor can move, seal and tag the app's write until it looks like a
 * token request. But an interceptor that has passed its request on as it was does not disguise it. If that was refused,
 * and the same interceptor then sends another body as REPEATABLE, the new request is an {@link Aside}.
 */
final class Turns {
    /** The innermost on each thread. An interceptor that proceeds on another thread is not followed, and so makes no aside. */
    private final Map<Thread, Turn> running = new ConcurrentHashMap<>();

    /** A request that an interceptor has made beside the one that it was given. It stays so whatever later ones do to it. */
    static final class Aside {
        /** That interceptor has put the tag on. One that is inherited speaks of the request that it was given. */
        final boolean isVouchedFor;
        /** Those of its own tries. Null unless it states another length than the given body, which it could otherwise be wrapping. */
        final Lengths lengths;

        private Aside(okhttp3.Request given, okhttp3.Request made) throws IOException {
            isVouchedFor = Marks.tag(given, Kind.class) != Kind.REPEATABLE;
            long length = lengthOf(made.body());
            lengths = length >= 0 && length != lengthOf(given.body()) ? new Lengths() : null;
        }

        private static long lengthOf(RequestBody body) throws IOException {
            return body == null ? 0 : body.contentLength();
        }
    }

    /** One run of one interceptor. */
    private static final class Turn {
        final okhttp3.Request given;
        /** Null if {@link #given} is the app's request, in whatever form. */
        final Aside aside;
        /** The interceptor has passed {@link #given} on as it was, and last got a 4xx for it. */
        boolean wasRefused;

        Turn(okhttp3.Request given, Aside aside) {
            this.given = given;
            this.aside = aside;
        }

        boolean isPassedOnAs(okhttp3.Request made) {
            return made.body() == given.body() && made.method().equals(given.method()) && made.url().equals(given.url());
        }

        Aside asideOf(okhttp3.Request made) throws IOException {
            if (aside == null && wasRefused && made.body() != given.body() && new Marks(made).isRepeatable()) {
                return new Aside(given, made);
            }
            return aside;
        }
    }

    /** Runs {@code stage} on what the interceptor before it has passed on. */
    okhttp3.Response run(Interceptor stage, Chain chain) throws IOException {
        okhttp3.Request request = chain.request();
        Thread thread = Thread.currentThread();
        Turn before = running.get(thread);
        running.put(thread, new Turn(request, before == null ? null : before.asideOf(request)));
        okhttp3.Response response = null;
        try {
            response = stage.intercept(chain);
            return response;
        } finally {
            if (before == null) {
                running.remove(thread);
            } else {
                running.put(thread, before);
                if (before.isPassedOnAs(request)) {
                    before.wasRefused = response != null && response.code() / 100 == 4;
                }
            }
        }
    }

    /** What the request of the stage that this thread runs is part of, or null. */
    Aside aside() {
        return running.get(Thread.currentThread()).aside;
    }
}
