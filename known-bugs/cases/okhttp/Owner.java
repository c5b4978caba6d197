// Name a case as the first argument. --control leaves out each trigger.
import java.io.IOException;
import java.util.*;
import larkwire.*;
import larkwire.LarkwireInterceptor.Kind;
import okhttp3.*;
import okhttp3.Request;
import okio.*;

public class Owner extends Kit {
    static RequestBody text(String s) { return RequestBody.create(null, s); }
    static OkHttpClient stack(Interceptor... all) throws Exception { OkHttpClient.Builder b = plain(); for (Interceptor i : all) b.addInterceptor(i); return b.build(); }
    static final Interceptor GZIP = c -> {
        Buffer zipped = new Buffer();
        try (BufferedSink sink = Okio.buffer(new GzipSink(zipped))) { c.request().body().writeTo(sink); }
        return c.proceed(c.request().newBuilder().header("Content-Encoding", "gzip").header("Content-Length", "" + zipped.size()).post(RequestBody.create(null, zipped.readByteArray())).build());
    };

    public static void main(String[] arguments) {
        app(arguments, () -> {
            String cases = arguments[0];
            Client client = client(PORT);
            LarkwireInterceptor lw = new LarkwireInterceptor(client);
            // An outbox first sends a queued payment, with that payment's own handle, and then the app's write.
            // Control: it sends the queued one in a call of its own.
            if (cases.contains("a")) {
                Handle queued = Handle.Companion.parse(prepare(client, "/pay/queued").stored());
                Request pending = post("/pay/queued").post(text("fare=900")).tag(Handle.class, queued).build();
                OkHttpClient bare = stack(lw);
                Interceptor outbox = c -> {
                    try { (control ? bare.newCall(pending).execute() : c.proceed(pending)).close(); }
                    catch (IOException staysQueued) { System.out.println("  queued: " + staysQueued); }
                    return c.proceed(c.request());
                };
                Handle given = null;
                try { fetch(stack(lw, outbox), post("/pay/new").post(text("tip=100"))); }
                catch (IOException failure) { given = handleOf(failure); }
                boolean isQueued = given != null && given.stored().equals(queued.stored());
                report(isQueued, "a: the app's failure has the queued payment's handle: " + isQueued);
            }
            // Larkwire, outbox, and an interceptor that first gets a token with a fresh, untagged POST. Control: it has a token already.
            if (cases.contains("b")) {
                Handle handle = prepare(client, "/pay/b");
                Interceptor outbox = c -> c.proceed(c.request().newBuilder().tag(Handle.class, handle).build());
                Interceptor auth = c -> { if (!control) c.proceed(get("/open/token/x").post(text("refresh")).build()).close(); return c.proceed(c.request()); };
                String answer = tell(stack(lw, outbox, auth), post("/pay/b"));
                report(count("b") != 1, "b: " + answer);
            }
            // An outbox puts on a stored handle, one interceptor tags the request REPEATABLE, and one compresses it. The app sends twice. Control: no gzip.
            if (cases.contains("c")) {
                Handle stored = Handle.Companion.parse(prepare(client, "/pay/c").stored());
                Interceptor outbox = c -> c.proceed(c.request().newBuilder().tag(Handle.class, stored).build());
                Interceptor tagging = c -> c.proceed(c.request().newBuilder().tag(Kind.class, Kind.REPEATABLE).build());
                OkHttpClient http = control ? stack(outbox, tagging, lw) : stack(outbox, tagging, GZIP, lw);
                for (int n = 0; n < 2; n++) System.out.println("  " + tell(http, post("/pay/c")));
                report(count("c") > 1, "c: charges " + count("c"));
            }
            // An outbox prepares a handle on each pass, and a bodiless payment moves to another path after a 401. Control: it has a body.
            if (cases.contains("e")) {
                Interceptor fallback = c -> { c.proceed(c.request()).close(); return c.proceed(c.request().newBuilder().url(API + "/v1/pay/e?delay=2").header("Authorization", "Bearer demo").build()); };
                Interceptor outbox = preparing(client);
                OkHttpClient http = stack(lw, fallback, outbox).newBuilder().readTimeout(1, java.util.concurrent.TimeUnit.SECONDS).build();
                try { fetch(http, get("/v2/pay/e").header("Authorization", "Bearer expired").post(text(control ? "12.50" : ""))); throw new IllegalStateException("no timeout"); }
                catch (IOException failure) {
                    Thread.sleep(2000);
                    String status = status(client, handleOf(failure), "/v1/pay/e");
                    report(count("e") == 1 && status.equals("Absent"), "e: charges " + count("e") + ", status of the failure's handle " + status);
                }
            }
            // The app tags its handle; an interceptor builds the request afresh; an outbox prepares a handle for any write with none. Control: no rebuilder.
            if (cases.contains("f")) {
                Interceptor afresh = c -> c.proceed(control ? c.request() : post("/pay/f").post(c.request().body()).build());
                Request.Builder pay = post("/pay/f").tag(Handle.class, prepare(client, "/pay/f"));
                for (int n = 0; n < 2; n++) System.out.println("  " + tell(stack(lw, afresh, preparing(client)), pay));
                report(count("f") > 1, "f: charges " + count("f"));
            }
        });
    }

    static Interceptor preparing(Client client) {
        return c -> {
            if (c.request().tag(Handle.class) != null) return c.proceed(c.request());
            Handle handle;
            try { handle = prepare(client, c.request().url().encodedPath()); } catch (Exception e) { throw new IOException(e); }
            return c.proceed(c.request().newBuilder().tag(Handle.class, handle).build());
        };
    }
}
