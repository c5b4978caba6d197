// The app has an interceptor that gives each POST an Idempotency-Key if it has none. A payment times out while it runs,
// and the app resumes it as docs/mobile.md says: the same request, tagged with the handle. --control: no such interceptor.
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import larkwire.Handle;
import okhttp3.*;

public class KeyedResume extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            OkHttpClient http = plain().addInterceptor(chain -> chain.proceed(control || chain.request().header("Idempotency-Key") != null
                    ? chain.request() : chain.request().newBuilder().header("Idempotency-Key", UUID.randomUUID().toString()).build()))
                    .addInterceptor(larkwire()).build();
            fetch(http, get("/open/hello/x"));
            Handle handle;
            try {
                throw new IllegalStateException(fetch(http.newBuilder().readTimeout(2, TimeUnit.SECONDS).build(), post("/pay/ride?delay=3")));
            } catch (IOException failure) {
                handle = Handle.Companion.parse(handleOf(failure).stored());
            }
            Thread.sleep(2000);
            for (int again = 0; again < 2; again++) {
                String answer = tell(http, post("/pay/ride?delay=3").tag(Handle.class, handle));
                report(!answer.equals("200 receipt 1"), "resumed: " + answer + "; charges: " + count("ride"));
            }
        });
    }
}
