package larkwire;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import okhttp3.Address;
import okhttp3.Connection;
import okhttp3.Handshake;
import okhttp3.HttpUrl;
import okhttp3.Interceptor.Chain;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Route;

/**
 * Larkwire's connection as OkHttp shows one. It sends only to servers that the app's own TLS settings accept.
 *
 * <p>Its protocol, and the edge that answered, are known once the response's head has come.
 */
final class EdgeConnection implements Connection {
    private static final Protocol[] PROTOCOLS = {Protocol.HTTP_1_1, Protocol.HTTP_2, Protocol.QUIC};
    /** How long a handshake over TCP may take before the client checks that its edge is alive. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Client larkwire;
    private final OkHttpClient client;
    private final Chain chain;
    private final Cancellation cancellation;
    private final HttpUrl url;
    private final Peer first;
    private volatile Approval approval;
    /** A network interceptor has had the certificates, and may have checked them. */
    private volatile boolean wasInspected;
    private InetSocketAddress edge;
    private Protocol protocol = Protocol.QUIC;

    private EdgeConnection(Client larkwire, OkHttpClient client, Chain chain, Cancellation cancellation, Peer first,
            Approval approval) {
        this.larkwire = larkwire;
        this.client = client;
        this.chain = chain;
        this.cancellation = cancellation;
        this.first = first;
        url = chain.request().url();
        edge = new InetSocketAddress(first.getIp(), first.getPort());
        this.approval = approval;
    }

    static EdgeConnection open(LarkwireInterceptor owner, Chain chain, OkHttpClient client, Cancellation cancellation)
            throws IOException, Objection {
        HttpUrl url = chain.request().url();
        Request origin = new Request("https://" + Exchange.authority(url) + "/", "GET", Collections.emptyList(), null,
                null, connectLimitMs(owner, chain), null, null, false, owner.eligibility().lists(url), false, null,
                owner.placeOf(chain, client));
        Client larkwire = owner.client();
        // Network interceptors could check only the remembered certificates, and the server may have renewed them.
        boolean isRead = chain.request().method().equals("GET") || chain.request().method().equals("HEAD");
        Peer peer = ExtrasKt.connectedPeer(larkwire, origin);
        if (peer == null && isRead && client.networkInterceptors().isEmpty()) {
            peer = ExtrasKt.awaitEarlyPeer(larkwire, origin, cancellation::isDue);
        }
        peer = peer != null ? owner.hosts().accept(url, peer) : peer(owner, url, origin, false, cancellation);
        owner.hasConnected = true;
        Approval approval = Approval.find(chain, client, peer);
        boolean isRenewed = false;
        while (true) {
            if (!approval.isDecidedWithin(PATIENCE_NANOS, cancellation)) {
                Peer live = peer(owner, url, origin, true, cancellation);
                if (approval.isAsking(live)) {
                    continue;
                }
                peer = live;
            } else if (approval.isOutdated && !isRenewed) {
                isRenewed = true;
                approval.renew(larkwire, origin, peer, cancellation);
                peer = peer(owner, url, origin, false, cancellation);
            } else {
                break;
            }
            approval = Approval.find(chain, client, peer);
        }
        return new EdgeConnection(larkwire, client, chain, cancellation, peer, approval.await(peer, cancellation));
    }

    /**
     * OkHttp's default is there to give up a dead address, which Larkwire does by itself. An app's own bounds only the first
     * connection: after that, plain OkHttp would wait through a tunnel on the one that it has.
     */
    private static long connectLimitMs(LarkwireInterceptor owner, Chain chain) {
        int chosen = chain.connectTimeoutMillis();
        boolean isOwn = chosen != 0 && chosen != LarkwireInterceptor.OKHTTP_TIMEOUT_MS;
        return isOwn && !owner.hasConnected ? chosen : chain.readTimeoutMillis();
    }

    private static Peer peer(LarkwireInterceptor owner, HttpUrl url, Request origin, boolean isLive, Cancellation cancellation)
            throws IOException, Objection {
        return owner.hosts().accept(url, ExtrasKt.awaitPeer(owner.client(), origin, isLive, cancellation::isDue));
    }

    /** A later attempt may meet an edge with other certificates. */
    Call start(Request request, BodyShape shape) {
        boolean isBoundToFirst = wasInspected && !client.networkInterceptors().isEmpty();
        return larkwire.startChecked(request, shape, first, other -> {
            if (isBoundToFirst) {
                return other.getName() + " has other certificates than the network interceptors have seen";
            }
            try {
                approval = Approval.of(chain, client, other, cancellation);
                return null;
            } catch (IOException | Objection refusal) {
                return String.valueOf(refusal.getMessage());
            }
        });
    }

    OkHttpClient client() {
        return client;
    }

    void reached(Metrics metrics) throws UnknownHostException {
        int colon = metrics.getEdge().lastIndexOf(':');
        InetAddress literal = InetAddress.getByName(metrics.getEdge().substring(0, colon));
        edge = new InetSocketAddress(literal, Integer.parseInt(metrics.getEdge().substring(colon + 1)));
        protocol = PROTOCOLS[metrics.getHttpVersion() - 1];
    }

    @Override
    public Route route() {
        Address address = new Address(url.host(), url.port(), client.dns(), client.socketFactory(),
                client.sslSocketFactory(), client.hostnameVerifier(), client.certificatePinner(),
                client.proxyAuthenticator(), Proxy.NO_PROXY, client.protocols(), client.connectionSpecs(),
                client.proxySelector());
        return new Route(address, Proxy.NO_PROXY, edge);
    }

    @Override
    public Socket socket() {
        wasInspected = true;
        return approval.socket;
    }

    @Override
    public Handshake handshake() {
        wasInspected = true;
        return approval.handshake;
    }

    @Override
    public Protocol protocol() {
        return protocol;
    }
}
