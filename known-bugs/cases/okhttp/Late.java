// Cases f, h and i; name one as the first argument to run it alone. --control leaves out each trigger.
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
            String cases = arguments.length > 0 && !arguments[0].startsWith("-") ? arguments[0] : "fhi";
            Client client = client(PORT);
            LarkwireInterceptor lw = new LarkwireInterceptor(client);
            if (cases.contains("h")) { // A token request, on a keyed route, shares the payment's empty body and times out. Control: an empty body of its own.
                Interceptor auth = c -> { c.proceed(post("/auth/tok/ht?delay=2").post(control ? RequestBody.create(null, "") : EMPTY).build()).close(); return c.proceed(c.request()); };
                Handle h = handleOf(failure(plain().readTimeout(1, TimeUnit.SECONDS).addInterceptor(auth).addInterceptor(lw).build(), post("/pay/h").post(EMPTY)));
                report(h != null, "h: has a handle " + (h != null) + ", charges " + count("h"));
            }
            if (cases.contains("i")) { // Outbox, an interceptor that builds the request afresh, Larkwire. Control: Larkwire first.
                Handle handle = prepare(client, "/pay/i");
                Interceptor outbox = c -> c.proceed(c.request().newBuilder().tag(Handle.class, handle).build());
                Interceptor afresh = c -> c.proceed(post("/pay/i").post(c.request().body()).build());
                OkHttpClient.Builder stack = plain().addInterceptor(outbox).addInterceptor(afresh);
                stack.interceptors().add(control ? 0 : 2, lw);
                for (int sends = 0; sends < 2; sends++) tell(stack.build(), post("/pay/i"));
                report(count("i") > 1, "i: charges " + count("i"));
            }
            if (cases.contains("f")) { // Outbox, Larkwire, and an interceptor that changes path and body. Control: only the path.
                Handle handle = prepare(client, "/pay/f");
                Interceptor outbox = c -> c.proceed(c.request().newBuilder().tag(Handle.class, handle).build());
                Interceptor seal = c -> c.proceed(at(c.request(), "/v1/", "/v2/").newBuilder().post(control ? c.request().body() : RequestBody.create(null, "sealed")).build());
                String answer = tell(plain().addInterceptor(outbox).addInterceptor(lw).addInterceptor(seal).build(), post("/v1/pay/f"));
                report(count("f") == 0, "f: " + answer);
            }
        });
    }
}
