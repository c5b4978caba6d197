// The read timeout is 1 s. The backend pauses 1.5 s between two parts, and the app takes 3.5 s over the first, so none
// of its reads has to wait. --control: plain OkHttp, with the same steps.
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import okhttp3.*;

public class TimeoutBetweenReads extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            OkHttpClient http = (control ? plain() : plain().addInterceptor(larkwire())).readTimeout(1, TimeUnit.SECONDS).build();
            try (Response response = http.newCall(get("/open/file/x?parts=2&every=1.5").build()).execute()) {
                response.body().source().readByteArray(65536);
                Thread.sleep(3500);
                report(false, "the rest: " + response.body().bytes().length + " bytes");
            } catch (IOException failure) {
                report(true, failure.toString());
            }
        });
    }
}
