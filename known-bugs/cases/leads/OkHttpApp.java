// Makes one call through an interceptor of the app's and Larkwire's:  OkHttpApp PORT CA SCENE IS_CONTROL
import java.io.IOException;
import java.nio.file.*;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.*;
import larkwire.*;
import okhttp3.*;
import okhttp3.Request;
import okhttp3.Response;

public class OkHttpApp {
    static String api;

    static Request.Builder post(Request.Builder base, String path, String body) {
        return base.url(api + path).post(RequestBody.create(null, body));
    }

    /** Sends two requests, and gives the app the second's response. */
    static Response both(Interceptor.Chain chain, Request first, Request second) throws IOException {
        chain.proceed(first).close();
        return chain.proceed(second);
    }

    public static void main(String[] words) throws Exception {
        api = "https://127.0.0.1:" + words[0];
        boolean isControl = Boolean.parseBoolean(words[3]);
        Request.Builder own = post(new Request.Builder(), "/pay", "cents=1250");
        Request otherForm = post(new Request.Builder(), "/charges", "{\"cents\":1250}").build();
        Interceptor apps = switch (words[2]) {
            case "other form first" -> it -> isControl ? both(it, it.request(), otherForm) : both(it, otherForm, it.request());
            case "other form second" -> it -> both(it, it.request(), otherForm);
            case "token first" -> {
                own.header("Idempotency-Key", "order-7-of-a-rider-named-ann");
                yield it -> {
                    Request.Builder base = isControl ? new Request.Builder() : it.request().newBuilder();
                    return both(it, post(base, "/pay", "token").build(), it.request());
                };
            }
            case "user in the path" -> {
                post(own, "/users/me/pay", isControl ? "{}" : "").header("Idempotency-Key", "order-7-of-a-rider-named-ann");
                yield it -> it.proceed(it.request().newBuilder().url(api + "/users/42/pay").build());
            }
            case "key and then token" -> {
                String key = "order-7-of-a-rider-named-ann";
                if (isControl) own.header("Idempotency-Key", key);
                yield it -> {
                    Request keyed = it.request().newBuilder().header("Idempotency-Key", key).build();
                    Request.Builder token = post(keyed.newBuilder(), "/token", "token");
                    return both(it, token.tag(LarkwireInterceptor.Kind.class, LarkwireInterceptor.Kind.REPEATABLE).build(), keyed);
                };
            }
            case "another query" -> it -> both(it, it.request(), it.request().newBuilder().url(api + "/pay?card=business").build());
            default -> throw new IllegalArgumentException(words[2]);
        };

        Path ca = Path.of(words[1]);
        KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
        roots.load(null);
        roots.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(Files.newInputStream(ca)));
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(roots);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        Client client = new Client(new Config(List.of("127.0.0.1:" + words[0]), null, Files.readString(ca), null, true, List.of(), false));
        OkHttpClient http = new OkHttpClient.Builder()
                .sslSocketFactory(tls.getSocketFactory(), (X509TrustManager) trust.getTrustManagers()[0])
                .connectTimeout(Duration.ofMinutes(1)).readTimeout(Duration.ofMinutes(1)).writeTimeout(Duration.ofMinutes(1))
                .addInterceptor(apps).addInterceptor(new LarkwireInterceptor(client)).build();
        try (Response response = http.newCall(own.build()).execute()) {
            System.out.println(response.code() + " " + response.body().string());
        } catch (IOException failure) {
            System.out.println(failure);
        }
        Runtime.getRuntime().halt(0);
    }
}
