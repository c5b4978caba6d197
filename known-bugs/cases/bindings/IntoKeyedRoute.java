// A keyless POST gets a 307 to a route with require_key, and OkHttp follows it. The payment times out while it runs, and
// the app resumes its own request with the handle. --control: the POST goes straight to the new URL.
import java.io.IOException;
import java.net.URLEncoder;
import java.util.concurrent.TimeUnit;
import larkwire.Handle;
import okhttp3.*;

public class IntoKeyedRoute extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            OkHttpClient http = plain().addInterceptor(larkwire()).build();
            for (String host : new String[] {API, BACKUP}) {
                String name = host == API ? "same-host" : "other-host", target = host + "/pay/" + name + "?delay=3";
                String url = control ? target : API + "/open/moved/" + name + "?to=" + URLEncoder.encode(target, "UTF-8");
                fetch(http, get("/").url(host + "/open/hello/x"));
                Handle handle;
                try {
                    report(false, "the app is told: " + fetch(http.newBuilder().readTimeout(2, TimeUnit.SECONDS).build(), post("/").url(url)));
                    continue;
                } catch (IOException failure) {
                    handle = Handle.Companion.parse(handleOf(failure).stored());
                }
                Thread.sleep(2000);
                String answer = tell(http, post("/").url(url).tag(Handle.class, handle));
                report(!answer.equals("200 receipt 1"), name + " resumed: " + answer + "; charges: " + count(name));
            }
        });
    }
}
