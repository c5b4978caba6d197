// A 500 kB photo goes up a clean 1.5 Mbit/s link. The backend answers 202 with 300 kB at once, and then reads the photo.
// The app does `execute().use { it.isSuccessful }`, and stays alive. --control: the answer has 8 bytes.
import larkwire.*;
import okhttp3.*;
import okhttp3.Request;
import okhttp3.Response;

public class EarlyAnswer extends Kit {
    static final int SIZE = 500_000;

    public static void main(String[] arguments) {
        app(arguments, () -> {
            OkHttpClient http = plain().addInterceptor(new LarkwireInterceptor(client(System.getenv("LINK_PORT")))).build();
            Request request = get("/open/upload/photo?size=" + (control ? 8 : 300_000))
                    .post(RequestBody.create(null, new byte[SIZE])).build();
            int status;
            try (Response response = http.newCall(request).execute()) {
                status = response.code();
            }
            for (int wait = 0; wait < 150 && count("ended-photo") == 0; wait++) Thread.sleep(100);
            report(count("photo") < SIZE, "the app got " + status + ", the backend " + count("photo") + " of " + SIZE + " bytes");
        });
    }
}
