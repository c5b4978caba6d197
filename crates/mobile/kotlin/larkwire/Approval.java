package larkwire;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import okhttp3.CipherSuite;
import okhttp3.Handshake;
import okhttp3.Interceptor.Chain;
import okhttp3.OkHttpClient;
import okhttp3.TlsVersion;
import okio.ByteString;

/**
 * What an app's own TLS settings say of one certificate.
 *
 * <p>Where {@link Trust} knows the manager inside the app's socket factory, that is asked. Any other factory shakes
 * hands with the server over TCP, as OkHttp would, and must accept the certificate that Larkwire has met.
 * Where the server cannot be reached over TCP, the trust manager that OkHttp holds beside the factory is asked.
 */
final class Approval {
    /** OkHttp resumes a TLS session for longer than this without asking its trust manager again. */
    private static final long ACCEPTED_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final long REFUSED_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final Map<SSLSocketFactory, Map<List<Object>, Approval>> KNOWN = new WeakHashMap<>();

    private final CountDownLatch isDecided = new CountDownLatch(1);
    /** Where the handshake goes. */
    private final InetSocketAddress server;
    private long expiresAt;
    private String objection = "the handshake broke off";
    /** The server may have renewed the certificate: it showed the factory another, or the manager refuses this one. */
    boolean isOutdated;
    /** The clients that have dialled again for that reason. */
    private final Set<Client> renewed = Collections.newSetFromMap(new WeakHashMap<>());
    /** It carries no data. After a handshake it is closed, and has the session. */
    SSLSocket socket;
    Handshake handshake;

    private Approval(Peer peer) {
        server = new InetSocketAddress(peer.getIp(), peer.getPort());
    }

    /** Waits for the verdict on {@code peer} as the server for the chain's request. */
    static Approval of(Chain chain, OkHttpClient client, Peer peer, Cancellation cancellation) throws IOException, Objection {
        return find(chain, client, peer).await(peer, cancellation);
    }

    /** Whether there is a verdict within {@code nanos}. */
    boolean isDecidedWithin(long nanos, Cancellation cancellation) throws IOException {
        long began = System.nanoTime();
        cancellation.await((time, unit) -> isDecided.await(time, unit) || System.nanoTime() - began > nanos ? this : null);
        return isDecided.getCount() == 0;
    }

    /** Has {@code larkwire} leave this certificate. A server may really have two, so that is done once for each verdict. */
    synchronized void renew(Client larkwire, Request origin, Peer peer, Cancellation cancellation) throws IOException {
        if (!renewed.contains(larkwire)) {
            ExtrasKt.forgetPeer(larkwire, origin, peer, cancellation::isDue);
            renewed.add(larkwire);
        }
    }

    boolean isAsking(Peer peer) {
        return server.equals(new InetSocketAddress(peer.getIp(), peer.getPort()));
    }

    Approval await(Peer peer, Cancellation cancellation) throws IOException, Objection {
        isDecidedWithin(Long.MAX_VALUE, cancellation);
        if (objection != null) {
            String reason = "OkHttp's sslSocketFactory has not accepted " + peer.getName() + ": " + objection;
            throw new Objection(Cause.TLS, reason);
        }
        return this;
    }

    static synchronized Approval find(Chain chain, OkHttpClient client, Peer peer) {
        SSLSocketFactory factory = Eligibility.setting(chain, SSLSocketFactory.class, client.sslSocketFactory());
        Map<List<Object>, Approval> known = KNOWN.computeIfAbsent(factory, unused -> new HashMap<>());
        known.values().removeIf(it -> it.isDecided.getCount() == 0 && System.nanoTime() - it.expiresAt >= 0);
        ByteString certificate = ByteString.of(peer.getCertificates().get(0));
        List<Object> subject = Arrays.asList(chain.request().url().host(), certificate);
        List<Object> atServer = Arrays.asList(subject, peer.getIp(), peer.getPort());
        // A handshake that has yet to end, or that met another certificate, says nothing of other servers.
        Approval shared = known.get(subject);
        if (shared != null && shared.isDecided.getCount() == 0 && !shared.isOutdated) {
            return shared;
        }
        if (known.containsKey(atServer)) {
            return known.get(atServer);
        }
        Approval fresh = new Approval(peer);
        known.put(subject, fresh);
        known.put(atServer, fresh);
        Thread asking = new Thread(() -> fresh.decide(factory, chain, client, peer), "larkwire trust");
        asking.setDaemon(true);
        asking.start();
        return fresh;
    }

    private void decide(SSLSocketFactory factory, Chain chain, OkHttpClient client, Peer peer) {
        long lifetime = 0;
        try {
            X509Certificate[] certificates = parse(peer);
            long validFor = ACCEPTED_NANOS;
            String host = chain.request().url().host();
            X509TrustManager inside = Trust.managerOf(factory);
            try {
                if (inside != null) {
                    askInside(inside, certificates, host);
                    socket = new EdgeSocket(factory, host, server, certificates);
                } else if (!shakeHands(factory, host, chain, peer, certificates[0])
                        // An edge may have another certificate for its own name than for the request's host.
                        && !shakeHands(factory, peer.getName(), chain, peer, certificates[0])) {
                    isOutdated = true;
                    throw new IOException("it has another certificate over TCP");
                }
            } catch (NoTcp unreachable) {
                Internals.Slot<X509TrustManager> manager = Internals.find(client, X509TrustManager.class, 0);
                if (manager == null) {
                    throw unreachable;
                }
                validFor = unreachable.validFor;
                socket = (SSLSocket) factory.createSocket();
                ask(Eligibility.setting(chain, X509TrustManager.class, manager.get()), certificates);
            }
            // Larkwire's own cipher suite stays in the library.
            handshake = Handshake.get(
                    TlsVersion.TLS_1_3, CipherSuite.forJavaName("TLS_UNKNOWN"), Arrays.asList(certificates), Arrays.asList());
            objection = null;
            lifetime = validFor;
        } catch (IOException | CertificateException | RuntimeException failure) {
            objection = failure.toString();
            boolean isRefusal = failure instanceof CertificateException || failure.getCause() instanceof CertificateException;
            lifetime = isRefusal || isOutdated ? REFUSED_NANOS : 0;
        } finally {
            expiresAt = System.nanoTime() + lifetime;
            isDecided.countDown();
        }
    }

    private static X509Certificate[] parse(Peer peer) throws CertificateException {
        X509Certificate[] certificates = new X509Certificate[peer.getCertificates().size()];
        for (int index = 0; index < certificates.length; index++) {
            ByteArrayInputStream der = new ByteArrayInputStream(peer.getCertificates().get(index));
            certificates[index] = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(der);
        }
        return certificates;
    }

    private void askInside(X509TrustManager manager, X509Certificate[] certificates, String host) throws CertificateException {
        try {
            Trust.check(manager, certificates, host);
        } catch (CertificateException refusal) {
            // A resumed session keeps its first certificate, also once that has expired or been revoked.
            isOutdated = true;
            throw refusal;
        }
    }

    private void ask(X509TrustManager manager, X509Certificate[] certificates) throws CertificateException {
        manager.checkServerTrusted(certificates.clone(), Trust.KEY_EXCHANGE);
        if (manager instanceof X509ExtendedTrustManager) {
            ((X509ExtendedTrustManager) manager).checkServerTrusted(certificates.clone(), Trust.KEY_EXCHANGE, socket);
        }
    }

    /** Returns whether the certificate that was accepted is {@code expected}. */
    private boolean shakeHands(SSLSocketFactory factory, String name, Chain limits, Peer peer, X509Certificate expected)
            throws IOException {
        try (Socket plain = new Socket(Proxy.NO_PROXY)) {
            try {
                plain.connect(server, limits.connectTimeoutMillis());
            } catch (IOException failure) {
                throw new NoTcp(failure, ACCEPTED_NANOS);
            }
            plain.setSoTimeout(shorter(limits.readTimeoutMillis(), limits.connectTimeoutMillis()));
            plain.setTcpNoDelay(true);
            socket = (SSLSocket) factory.createSocket(plain, name, peer.getPort(), true);
            try {
                socket.startHandshake();
            } catch (IOException failure) {
                throw isOfTheNetwork(failure) ? new NoTcp(failure, REFUSED_NANOS) : failure;
            }
            SSLSession session = socket.getSession();
            if (!session.getPeerCertificates()[0].equals(expected)) {
                // It may be a resumed one, from before the server had this certificate.
                session.invalidate();
                return false;
            }
            try {
                // Closing would otherwise wait for the server's own goodbye.
                plain.setSoTimeout(1);
                socket.close();
            } catch (IOException unanswered) {
                // The verdict stands.
            }
            return true;
        }
    }

    /** A read timeout that outlasts tunnels is too long for a handshake. Zero is no limit. */
    private static int shorter(int oneMs, int otherMs) {
        return oneMs == 0 || otherMs == 0 ? Math.max(oneMs, otherMs) : Math.min(oneMs, otherMs);
    }

    /** Whether a handshake met silence or a cut, which says nothing of the certificate. */
    private static boolean isOfTheNetwork(Throwable failure) {
        while (failure instanceof SSLException) {
            failure = failure.getCause();
        }
        return failure instanceof SocketTimeoutException || failure instanceof SocketException || failure instanceof EOFException;
    }

    private static final class NoTcp extends IOException {
        /** How long the trust manager's answer stands for the factory's. */
        final long validFor;

        NoTcp(IOException failure, long validFor) {
            super("it cannot be reached over TCP", failure);
            this.validFor = validFor;
        }
    }
}
