package larkwire;

import java.util.Iterator;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import okhttp3.Connection;
import okhttp3.HttpUrl;

/**
 * OkHttp's own connections to Larkwire's hosts.
 *
 * <p>OkHttp uses a kept connection unchecked, and sends the request again if that was dead. A write is never sent again, so it
 * must not meet one.
 */
final class KeptConnections {
    /** Below the 2 s after which the hastiest common servers close an idle connection, and a client counts as offline. */
    private static final long FRESH_MS = 1000;
    /** Clients can share a pool. */
    private static final Map<Connection, Use> LAST_USES = new WeakHashMap<>();

    private static final class Use {
        final String authority;
        /** The monotonic clock stops while a phone sleeps. */
        final long at = System.currentTimeMillis();

        Use(HttpUrl url) {
            authority = Exchange.authority(url);
        }
    }

    private KeptConnections() {}

    static synchronized void isUsed(Connection connection, HttpUrl url) {
        LAST_USES.putIfAbsent(connection, new Use(url));
    }

    static synchronized void hasAnswered(Connection connection, HttpUrl url) {
        LAST_USES.put(connection, new Use(url));
    }

    /** Those to {@code url} that have not just answered, and that {@code mayBeDead} picks, finish their requests and take no more. */
    static synchronized void retire(HttpUrl url, Predicate<Connection> mayBeDead) {
        String authority = Exchange.authority(url);
        for (Iterator<Map.Entry<Connection, Use>> all = LAST_USES.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Connection, Use> kept = all.next();
            boolean isStale = Math.abs(System.currentTimeMillis() - kept.getValue().at) > FRESH_MS;
            if (isStale && kept.getValue().authority.equals(authority) && mayBeDead.test(kept.getKey())) {
                // These are its names in OkHttp 3.13, and since.
                Internals.raise(kept.getKey(), "noNewStreams|noNewExchanges");
                all.remove();
            }
        }
    }
}
