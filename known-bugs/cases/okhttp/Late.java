// Cases b to g; name one as the first argument to run it alone. --control leaves out each trigger.
import java.io.IOException;
import java.util.*;
import java.util.concurrent.TimeUnit;
import larkwire.*;
import okhttp3.*;
import okhttp3.Request;

public class Late extends Kit {
    static final RequestBody EMPTY = RequestBody.create(null, "");
    static Request at(Request r, String from, String to) { return r.newBuilder().url(r.url().toString().replace(from, to)).build(); }
    static Throwable failure(OkHttpClient http, Request.Builder r) { try { System.out.println("  answer " + fetch(http, r)); return null; } catch (IOException e) { System.out.println("  " + e); return e; } }

    public static void main(String[] arguments) {
        app(arguments, () -> {
            String cases = arguments.length > 0 && !arguments[0].startsWith("-") ? arguments[0] : "abcdefg";
            Client client = client(PORT);
            LarkwireInterceptor lw = new LarkwireInterceptor(client);
            if (cases.contains("b")) { // F391: the token request, on a keyed route, times out. Control: an empty body of its own.
                Interceptor auth = c -> { c.proceed(post("/auth/tok/bt?delay=2").post(control ? RequestBody.create(null, "") : EMPTY).build()).close(); return c.proceed(c.request()); };
                Handle h = handleOf(failure(plain().readTimeout(1, TimeUnit.SECONDS).addInterceptor(auth).addInterceptor(lw).build(), payment("/pay/b").post(EMPTY)));
                Thread.sleep(1500);
                report(h != null, "b: status " + (h == null ? "no handle" : status(client, h, "/pay/b")) + ", charges " + count("b"));
            }
            if (cases.contains("c")) { // A write with an empty body gets a 401 at /v1, and then runs at /v2 and times out. Control: a body.
                Interceptor newer = c -> { c.proceed(c.request().newBuilder().header("Authorization", "Bearer expired").build()).close(); return c.proceed(at(c.request(), "/v1/", "/v2/")); };
                Request.Builder r = payment("/v1/pay/c?delay=2");
                Handle h = handleOf(failure(plain().readTimeout(1, TimeUnit.SECONDS).addInterceptor(newer).addInterceptor(lw).build(), control ? r : r.post(EMPTY)));
                report(h == null && count("c") > 0, "c: has a handle " + (h != null) + ", charges " + count("c"));
            }
            if (cases.contains("d")) { // An empty POST is redirected to a keyed route and times out. The retry has another query. Control: a body.
                Interceptor retry = c -> { try { return c.proceed(c.request()); } catch (IOException e) { return c.proceed(at(c.request(), "?", "?attempt=2&")); } };
                Request.Builder r = post("/open/moved-to/d?to=/pay/d%3Fdelay=2");
                Throwable failed = failure(plain().readTimeout(1, TimeUnit.SECONDS).addInterceptor(retry).addInterceptor(lw).build(), control ? r : r.post(EMPTY));
                Handle h = handleOf(failed);
                report(failed != null && h == null && count("d") > 0, "d: has a handle " + (h != null) + ", charges " + count("d"));
            }
            if (cases.contains("e")) { // An interceptor sends two bodiless DELETEs, each with its own key. Control: each with an empty body of its own.
                Interceptor two = c -> { c.proceed(c.request()).close(); return c.proceed(post("/pay/e2").method("DELETE", control ? RequestBody.create(null, "") : null).header("Idempotency-Key", "the-second-of-two-keys").build()); };
                String answer = tell(plain().addInterceptor(two).addInterceptor(lw).build(), post("/pay/e1").method("DELETE", null).header("Idempotency-Key", "the-first-of-two-keys"));
                report(count("e2") == 0, "e: " + answer);
            }
            if (cases.contains("f")) { // Outbox, Larkwire, and an interceptor that changes path and body. Control: only the path.
                Handle handle = prepare(client, "/pay/f");
                Interceptor outbox = c -> c.proceed(c.request().newBuilder().tag(Handle.class, handle).build());
                Interceptor seal = c -> c.proceed(at(c.request(), "/v1/", "/v2/").newBuilder().post(control ? c.request().body() : RequestBody.create(null, "sealed")).build());
                String answer = tell(plain().addInterceptor(outbox).addInterceptor(lw).addInterceptor(seal).build(), post("/v1/pay/f"));
                report(count("f") == 0, "f: " + answer);
            }
            if (cases.contains("g")) { // F392 in the order outbox, auth, Larkwire. Control: outbox, Larkwire, auth.
                Handle handle = prepare(client, "/pay/g");
                Interceptor outbox = c -> c.proceed(c.request().newBuilder().tag(Handle.class, handle).build());
                Interceptor auth = c -> {
                    c.proceed(c.request().newBuilder().url(API + "/open/token/x").post(RequestBody.create(null, "refresh")).tag(LarkwireInterceptor.Kind.class, LarkwireInterceptor.Kind.REPEATABLE).build()).close();
                    return c.proceed(c.request());
                };
                String answer = tell(plain().addInterceptor(outbox).addInterceptor(control ? lw : auth).addInterceptor(control ? auth : lw).build(), post("/pay/g"));
                String status = status(client, handle, "/pay/g");
                report(status.contains("new-token"), "g: status " + status + ", charges " + count("g") + "; " + answer);
            }
        });
    }
}
