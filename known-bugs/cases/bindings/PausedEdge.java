// Two edges. The app has connected ahead of time, as docs/mobile.md suggests, and its edge then pauses. Its first OkHttp
// call is a payment, which must not wait 5 s.
// --control: one request goes before the pause, so the certificate is already approved.
import java.util.List;
import larkwire.*;
import okhttp3.*;

public class PausedEdge extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            Client client = client(PORT);  // connects with another OkHttp client, as connect() would
            client.setEdges(List.of("127.0.0.1:" + PORT, "127.0.0.1:" + System.getenv("SECOND_PORT")));
            OkHttpClient http = plain().addInterceptor(new LarkwireInterceptor(client)).build();
            if (control) fetch(http, get("/open/hello/x"));
            backend("/edge/pause");
            long began = System.nanoTime();
            String answer = tell(http, payment("/pay/ride"));
            report(!answer.startsWith("200") || System.nanoTime() - began > 5e9, "after " + (System.nanoTime() - began) / 1000000 + " ms: " + answer + "; charges: " + count("ride"));
        });
    }
}
