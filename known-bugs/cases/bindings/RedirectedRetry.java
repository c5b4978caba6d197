// The app has the usual retry interceptor. Its POST gets a 307 (which never acts) to a route with require_key, and times
// out once while it runs there. The retry must get the receipt. --control: the POST goes straight to the new URL.
import java.util.concurrent.TimeUnit;
import okhttp3.*;

public class RedirectedRetry extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            OkHttpClient http = plain().addInterceptor(retrying()).addInterceptor(larkwire()).readTimeout(2, TimeUnit.SECONDS).build();
            String answer = tell(http, post(control ? "/pay/ride?delay=3" : "/open/moved/x?to=/pay/ride%3Fdelay%3D3"));
            report(!answer.equals("200 receipt 1") && !answer.startsWith("307"), answer + "; charges: " + count("ride"));
        });
    }
}
