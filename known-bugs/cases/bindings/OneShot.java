// The app uploads a stream of unknown length, rightly marked isOneShot(). A network interceptor logs bodies by
// HttpLoggingInterceptor's rule: all but duplex and one-shot ones. It needs OkHttp 4 or 5. --control: plain OkHttp.
import java.io.*;
import okhttp3.*;

public class OneShot extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            OkHttpClient http = (control ? plain() : plain().addInterceptor(larkwire())).addNetworkInterceptor(chain -> {
                RequestBody body = chain.request().body();
                if (body != null && !body.isDuplex() && !body.isOneShot()) body.writeTo(new okio.Buffer());
                return chain.proceed(chain.request());
            }).build();
            for (int size : new int[] {1 << 20, 9 << 20}) {
                InputStream video = new ByteArrayInputStream(new byte[size]);
                String answer = tell(http, get("/open/store/v" + size).post(new RequestBody() {
                    public MediaType contentType() { return null; }
                    public boolean isOneShot() { return true; }
                    public void writeTo(okio.BufferedSink sink) throws IOException { sink.writeAll(okio.Okio.source(video)); }
                }));
                report(answer.startsWith("200") && count("v" + size) != size, answer + "; the backend has " + count("v" + size) + " of " + size + " bytes");
            }
        });
    }
}
