// A POST's 200 comes at once, and its 8 bytes over 8 s. The app wants only the status, within a call timeout of 4 s.
// Then a POST whose 200 has a body that is cut. --control: plain OkHttp.
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import okhttp3.*;

public class SlowBody extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            OkHttpClient http = (control ? plain() : plain().addInterceptor(larkwire())).callTimeout(4, TimeUnit.SECONDS).build();
            for (String path : new String[] {"/open/drip/a", "/open/cut/b"}) {
                long began = System.nanoTime();
                String answer;
                try (Response r = http.newCall(post(path).build()).execute()) {
                    answer = "" + r.code();
                } catch (IOException failure) {
                    answer = failure.toString();
                }
                report(!answer.equals("200"), path + " after " + (System.nanoTime() - began) / 1000000 + " ms: " + answer);
            }
        });
    }
}
