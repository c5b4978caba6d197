package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import okhttp3.Interceptor;
import okhttp3.OkHttpClient;

/**
 * The stage of one OkHttp call that would open a connection.
 *
 * <p>OkHttp gives each call a list of stages: the app's interceptors, follow-ups, cookies and gzip, the cache, the
 * connection, network interceptors, and the exchange. This replaces the connection in that list, and so lives as long
 * as the call and sees each of its requests.
 */
final class Transport implements Interceptor {
    private final LarkwireInterceptor owner;
    private final OkHttpClient client;
    private final Interceptor connect;
    private final Events events;
    private final History history = new History();
    private final long startedAt = System.nanoTime();
    /** The 401 that stands for a payment in doubt while the authenticator has its turn. */
    private LarkwireException unauthorized;

    /** Carries a failure past OkHttp's own retries, which take a ProtocolException as final. */
    private static final class Final extends ProtocolException {
        Final(IOException failure) {
            super(failure.getMessage());
            initCause(failure);
        }
    }

    private Transport(LarkwireInterceptor owner, OkHttpClient client, Interceptor connect, Events events) {
        this.owner = owner;
        this.client = client;
        this.connect = connect;
        this.events = events;
    }

    /** The call's transport, which the first pass through {@code owner} puts in place. */
    static Transport of(Chain chain, LarkwireInterceptor owner) throws IOException {
        Internals.Slot<List<Interceptor>> list = Internals.find(chain, List.class, 0);
        Internals.Slot<OkHttpClient> client = Internals.find(chain.call(), OkHttpClient.class, 0);
        Events events = Events.of(chain);
        if (chain.connection() != null) {
            throw new ProtocolException("add LarkwireInterceptor with addInterceptor, not addNetworkInterceptor");
        }
        List<Interceptor> stages = list == null || client == null || events == null ? null : list.get();
        for (int index = 0; stages != null && index < stages.size(); index++) {
            Interceptor stage = stages.get(index);
            for (Interceptor inner = stage; inner instanceof Transport; inner = ((Transport) inner).connect) {
                if (((Transport) inner).owner == owner) {
                    return (Transport) inner;
                }
            }
            if (stage instanceof Transport || stage.getClass().getName().endsWith(".connection.ConnectInterceptor")) {
                Transport transport = new Transport(owner, client.get(), stage, events);
                stages.set(index, transport);
                return transport;
            }
        }
        throw new ProtocolException("LarkwireInterceptor does not know this build of OkHttp, or lacks its R8 rules");
    }

    /** One pass of the call through the interceptor. An interceptor before it may make several. */
    okhttp3.Response pass(Chain chain) throws IOException {
        events.passBegins();
        unauthorized = null;
        okhttp3.Response response;
        try {
            response = chain.proceed(chain.request());
        } catch (IOException failure) {
            throw history.conclude(failure instanceof Final ? (IOException) failure.getCause() : failure);
        }
        if (unauthorized != null) {
            response.close();
            throw unauthorized;
        }
        events.passEnds();
        return response;
    }

    @Override
    public okhttp3.Response intercept(Chain chain) throws IOException {
        unauthorized = null;
        String objection = owner.eligibility().objection(chain, client);
        if (objection != null && (connect instanceof Transport || !history.needsLarkwire(chain.request()))) {
            okhttp3.Response response = connect.intercept(chain);
            history.answeredElsewhere(response);
            return response;
        }
        try {
            if (objection != null) {
                throw new ProtocolException("this payment is safe only through Larkwire, but " + objection);
            }
            EdgeConnection connection = new EdgeConnection(client, chain.request().url());
            return NetworkChain.run(chain, client.networkInterceptors(), connection, last -> send(last, connection));
        } catch (IOException failure) {
            throw new Final(failure);
        }
    }

    private okhttp3.Response send(Chain chain, EdgeConnection connection) throws IOException {
        long limit = chain.call().timeout().timeoutNanos();
        long deadline = startedAt + (limit == 0 ? TimeUnit.DAYS.toNanos(36_500) : limit);
        try {
            return new Exchange(owner, chain, connection, events, deadline).run(history);
        } catch (LarkwireException failure) {
            if (!(failure.getOutcome() instanceof RequestException.OutcomeUnknown)
                    || ((RequestException.OutcomeUnknown) failure.getOutcome()).getKind() != Cause.UNAUTHORIZED) {
                throw failure;
            }
            unauthorized = failure;
            return Exchange.unauthorized(chain.request());
        }
    }
}
