package larkwire;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import okhttp3.OkHttpClient;

/**
 * The socket factories whose trust manager is known, since they were made of it here.
 *
 * <p>To ask that manager is to ask the factory, and takes no handshake. Of any other factory nothing is assumed: the
 * manager that OkHttp holds beside it need not be the one inside it.
 */
final class Trust {
    /** TLS 1.3 has no key exchange to name, and the JDK's own handshake then passes this. */
    static final String KEY_EXCHANGE = "UNKNOWN";

    private static final Map<SSLSocketFactory, X509TrustManager> MANAGERS = Collections.synchronizedMap(new WeakHashMap<>());

    private Trust() {}

    static void set(OkHttpClient.Builder builder, X509TrustManager manager) {
        SSLSocketFactory factory;
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {manager}, null);
            factory = context.getSocketFactory();
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("the platform has no TLS", failure);
        }
        builder.sslSocketFactory(factory, manager);
        if (needsNoSocket(manager)) {
            MANAGERS.put(factory, manager);
        }
    }

    /** Gives a builder that has no socket factory the one that OkHttp would make for it. */
    static void setUnlessChosen(OkHttpClient.Builder builder) {
        Internals.Slot<SSLSocketFactory> chosen = Internals.find(builder, SSLSocketFactory.class, 0);
        if (chosen == null || chosen.get() != null) {
            return;
        }
        try {
            TrustManagerFactory platform = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            platform.init((KeyStore) null);
            set(builder, (X509TrustManager) platform.getTrustManagers()[0]);
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("the platform's trust store cannot be read", failure);
        }
    }

    /** Null if only a handshake can tell what {@code factory} accepts. */
    static X509TrustManager managerOf(SSLSocketFactory factory) {
        return MANAGERS.get(factory);
    }

    static void check(X509TrustManager manager, X509Certificate[] chain, String host) throws CertificateException {
        Method forHost = checkForHost(manager);
        if (forHost == null || !(manager instanceof X509ExtendedTrustManager)) {
            manager.checkServerTrusted(chain.clone(), KEY_EXCHANGE);
        }
        try {
            if (forHost != null) {
                forHost.setAccessible(true);
                forHost.invoke(manager, chain.clone(), KEY_EXCHANGE, host);
            }
        } catch (InvocationTargetException refusal) {
            throw new CertificateException(refusal.getCause());
        } catch (IllegalAccessException failure) {
            throw new CertificateException(failure);
        }
    }

    /** An extended manager of the app's own may judge by anything that a real handshake's socket shows. */
    private static boolean needsNoSocket(X509TrustManager manager) {
        String type = manager.getClass().getName();
        return !(manager instanceof X509ExtendedTrustManager)
                || type.equals("sun.security.ssl.X509TrustManagerImpl")
                || type.equals("android.security.net.config.RootTrustManager") && checkForHost(manager) != null;
    }

    /** The method by which Android's X509TrustManagerExtensions applies the rules of one host, or null. */
    private static Method checkForHost(X509TrustManager manager) {
        try {
            return manager.getClass().getMethod("checkServerTrusted", X509Certificate[].class, String.class, String.class);
        } catch (NoSuchMethodException absent) {
            return null;
        }
    }
}
