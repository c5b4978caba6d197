package larkwire;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import okhttp3.HttpUrl;
import okhttp3.Interceptor.Chain;

/** Which hosts the edges serve. Only an edge's certificate says, and Larkwire may be off because no edge answers. */
final class EdgeHosts {
    /** An app can ask for any number of hosts. */
    private static final int MAX_HOSTS = 256;

    private final Client client;
    private final Map<String, Boolean> lastAnswers = new ConcurrentHashMap<>();

    EdgeHosts(Client client) {
        this.client = client;
    }

    /** Takes an edge's answer about {@code url}, which is null if it does not serve that host. */
    Peer accept(HttpUrl url, Peer peer) throws Objection {
        if (lastAnswers.size() < MAX_HOSTS || lastAnswers.containsKey(url.host())) {
            lastAnswers.put(url.host(), peer != null);
        }
        if (peer == null) {
            throw foreign(url);
        }
        return peer;
    }

    /** For a request that OkHttp will send in any case. A host of which no edge has spoken may be the edges' own. */
    void checkNotForeign(Chain chain, Cancellation cancellation) throws IOException, Objection {
        HttpUrl url = chain.request().url();
        Boolean isServed = lastAnswers.get(url.host());
        if (Boolean.TRUE.equals(isServed) || client.edges().isEmpty()) {
            return;
        }
        Request origin = new Request("https://" + Exchange.authority(url) + "/", "GET", Collections.emptyList(), null, null,
                (long) chain.connectTimeoutMillis());
        try {
            ExtrasKt.reach(client, cancellation::isDue);
            accept(url, ExtrasKt.awaitPeer(client, origin, false, cancellation::isDue));
        } catch (LarkwireException unanswered) {
            cancellation.check();
            if (isServed != null) {
                throw foreign(url);
            }
        }
    }

    private static Objection foreign(HttpUrl url) {
        return Objection.foreign("the edge's certificate does not name " + url.host()
                + ". If the edges serve that host, list it in Config.edgeHosts");
    }
}
