// The app posts 200 kB, reads the start of the streamed answer and closes it. The request must end. --control: plain OkHttp.
import okhttp3.*;

public class ClosedStream extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            OkHttpClient http = (control ? plain() : plain().addInterceptor(larkwire())).build();
            try (Response r = http.newCall(get("/open/generate/chat").post(RequestBody.create(null, new byte[200_000])).build()).execute()) {
                for (int line = 0; line < 10; line++) r.body().source().readUtf8Line();
            }
            int seconds = 0;
            for (; seconds < 15 && count("ended-sent-chat") == 0; seconds++) Thread.sleep(1000);
            report(count("ended-sent-chat") == 0, seconds + " s after close() the backend has " + (count("ended-sent-chat") == 0 ? "NOT " : "") + "been stopped");
        });
    }
}
