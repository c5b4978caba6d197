// A resume through an outbox interceptor gets a 401, and a later interceptor tries an older form, built afresh. Order: outbox, that one, Larkwire. --control: outbox, Larkwire, that one.
import larkwire.*;
import okhttp3.*;
import okhttp3.Request;

public class OutboxOrder extends Kit {
    public static void main(String[] arguments) {
        app(arguments, () -> {
            Client client = client(PORT);
            String valid = "Bearer " + System.getenv("VALID_TOKEN"), expired = "Bearer " + System.getenv("EXPIRED_TOKEN");
            Handle handle = prepare(client, "/users/v2/pay/a");
            Interceptor outbox = chain -> chain.proceed(chain.request().newBuilder().tag(Handle.class, handle).build());
            Interceptor older = chain -> {
                try {
                    okhttp3.Response response = chain.proceed(chain.request());
                    if (response.code() != 401) return response;
                    response.close();
                } catch (LarkwireException failure) {
                    if (!(failure.getOutcome() instanceof RequestException.OutcomeUnknown unknown) || unknown.getKind() != Cause.UNAUTHORIZED) throw failure;
                }
                return chain.proceed(get("/users/v1/pay/a").header("Authorization", valid).post(RequestBody.create(null, "cents=1250")).build());
            };
            Interceptor lw = new LarkwireInterceptor(client);
            OkHttpClient http = plain().addInterceptor(outbox).addInterceptor(control ? lw : older).addInterceptor(control ? older : lw).build();
            for (String token : new String[] {valid, expired}) {
                Request.Builder payment = post("/users/v2/pay/a").header("Authorization", token);
                System.out.println(tell(http, payment));
            }
            report(count("a") > 1, "charges " + count("a"));
        });
    }
}
