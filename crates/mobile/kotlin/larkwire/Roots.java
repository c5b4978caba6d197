package larkwire;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import okhttp3.Handshake;
import okio.Buffer;

/** Holds OkHttp's own connections to {@code Config.rootPem}. */
final class Roots {
    private static final Pattern CERTIFICATE = Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----");

    /** Null for the platform's roots, which restrict nothing that the app has chosen for OkHttp. */
    private final String pem;
    private X509TrustManager manager;
    private Handshake lastAccepted;

    Roots(String pem) {
        this.pem = pem;
    }

    synchronized void check(String host, Handshake handshake) throws LarkwireException {
        if (pem == null || handshake == lastAccepted) {
            return;
        }
        try {
            manager = manager == null ? read(pem) : manager;
            manager.checkServerTrusted(handshake.peerCertificates().toArray(new X509Certificate[0]), Trust.KEY_EXCHANGE);
        } catch (GeneralSecurityException | IOException | IllegalArgumentException refusal) {
            String reason = "OkHttp has reached a server for " + host + " that Config.rootPem does not trust: " + refusal;
            throw new LarkwireException(new RequestException.NotProcessed(Cause.TLS, reason));
        }
        lastAccepted = handshake;
    }

    private static X509TrustManager read(String pem) throws GeneralSecurityException, IOException {
        KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
        roots.load(null);
        CertificateFactory certificates = CertificateFactory.getInstance("X.509");
        for (Matcher found = CERTIFICATE.matcher(pem); found.find(); ) {
            Buffer text = new Buffer().writeUtf8(found.group());
            roots.setCertificateEntry("root " + found.start(), certificates.generateCertificate(text.inputStream()));
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(roots);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }
}
