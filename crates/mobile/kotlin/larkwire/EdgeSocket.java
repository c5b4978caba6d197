package larkwire;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketException;
import java.security.cert.X509Certificate;
import javax.net.ssl.HandshakeCompletedListener;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** What network interceptors get for a socket where no TCP was used: a closed one that shows the server and its chain. */
final class EdgeSocket extends SSLSocket {
    private final InetSocketAddress server;
    private final SSLSession session;

    EdgeSocket(SSLSocketFactory factory, String host, InetSocketAddress server, X509Certificate[] chain) throws IOException {
        this.server = server;
        Class<?>[] types = {SSLSession.class};
        session = (SSLSession) Proxy.newProxyInstance(EdgeSocket.class.getClassLoader(), types, (self, method, arguments) -> {
            switch (method.getName()) {
                case "getPeerCertificates": return chain.clone();
                case "getPeerPrincipal": return chain[0].getSubjectX500Principal();
                case "getPeerHost": return host;
                case "getPeerPort": return server.getPort();
                case "getProtocol": return "TLSv1.3";
                case "equals": return self == arguments[0];
                case "hashCode": return System.identityHashCode(self);
                default:
                    try (SSLSocket unused = (SSLSocket) factory.createSocket()) {
                        return method.invoke(unused.getSession(), arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
            }
        });
        close();
    }

    @Override public SSLSession getSession() { return session; }
    @Override public boolean isConnected() { return true; }
    @Override public InetAddress getInetAddress() { return server.getAddress(); }
    @Override public int getPort() { return server.getPort(); }
    @Override public SocketAddress getRemoteSocketAddress() { return server; }
    @Override public String toString() { return "Larkwire's connection to " + server; }
    @Override public void startHandshake() throws IOException { throw new SocketException("Socket is closed"); }
    @Override public boolean getUseClientMode() { return true; }

    // It has no settings.
    @Override public String[] getSupportedCipherSuites() { return new String[0]; }
    @Override public String[] getEnabledCipherSuites() { return new String[0]; }
    @Override public String[] getSupportedProtocols() { return new String[0]; }
    @Override public String[] getEnabledProtocols() { return new String[0]; }
    @Override public boolean getNeedClientAuth() { return false; }
    @Override public boolean getWantClientAuth() { return false; }
    @Override public boolean getEnableSessionCreation() { return false; }
    @Override public void setEnabledCipherSuites(String[] suites) {}
    @Override public void setEnabledProtocols(String[] protocols) {}
    @Override public void setUseClientMode(boolean mode) {}
    @Override public void setNeedClientAuth(boolean need) {}
    @Override public void setWantClientAuth(boolean want) {}
    @Override public void setEnableSessionCreation(boolean flag) {}
    @Override public void addHandshakeCompletedListener(HandshakeCompletedListener listener) {}
    @Override public void removeHandshakeCompletedListener(HandshakeCompletedListener listener) {}
}
