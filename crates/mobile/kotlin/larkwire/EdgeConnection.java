package larkwire;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Collections;
import okhttp3.Address;
import okhttp3.CipherSuite;
import okhttp3.Connection;
import okhttp3.Handshake;
import okhttp3.HttpUrl;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Route;
import okhttp3.TlsVersion;

/** Larkwire's connection as OkHttp shows one. Its edge and protocol are known once the response's head has come. */
final class EdgeConnection implements Connection {
    private static final Protocol[] PROTOCOLS = {Protocol.HTTP_1_1, Protocol.HTTP_2, Protocol.QUIC};
    /** OkHttp's cache stores no https response without a handshake. The real one's details stay in the library. */
    private static final Handshake HANDSHAKE = Handshake.get(
            TlsVersion.TLS_1_3, CipherSuite.forJavaName("TLS_UNKNOWN"), Collections.emptyList(), Collections.emptyList());

    private final OkHttpClient client;
    private final HttpUrl url;
    private InetSocketAddress edge;
    private Protocol protocol = Protocol.QUIC;

    EdgeConnection(OkHttpClient client, HttpUrl url) {
        this.client = client;
        this.url = url;
        edge = InetSocketAddress.createUnresolved(url.host(), url.port());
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
        return new Socket();
    }

    @Override
    public Handshake handshake() {
        return HANDSHAKE;
    }

    @Override
    public Protocol protocol() {
        return protocol;
    }
}
