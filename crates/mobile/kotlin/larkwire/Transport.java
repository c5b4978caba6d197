package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import okhttp3.Headers;
import okhttp3.Interceptor;
import okhttp3.OkHttpClient;
import okhttp3.RequestBody;

/**
 * The stage of one OkHttp call that would open a connection.
 *
 * <p>OkHttp gives each call a list of stages: the app's interceptors, follow-ups, cookies and gzip, the cache, the
 * connection, network interceptors, and the exchange. This replaces the connection in that list, and so lives as long
 * as the call and sees each of its requests. It also wraps the follow-ups, which are the first stage of OkHttp's own.
 */
final class Transport implements Interceptor {
    private final List<LarkwireInterceptor> owners = new CopyOnWriteArrayList<>();
    /** An interceptor may proceed on two threads. The later pass is then a repeat of the earlier. */
    private final Lock turn = new ReentrantLock();
    private final OkHttpClient client;
    private final Interceptor connect;
    private final Events events;
    private final History history;
    private final Cancellation cancellation;
    /** The request that is being left to OkHttp. */
    private History.Entry leaving;
    private Upload upload;
    /** Where a payment has been redirected to. It is hidden from the follow-ups. */
    private String heldLocation;
    /** This pass has followed a 307 or 308. */
    private boolean isRedirected;
    /** How many 401s have stood for a payment in doubt, so that the app could get a new token. */
    private int challenges;

    /** Carries a failure past OkHttp's own retries, which take a ProtocolException as final. */
    private static final class Final extends ProtocolException {
        Final(IOException failure) {
            super(failure.getMessage());
            initCause(failure);
        }
    }

    private Transport(okhttp3.Call call, OkHttpClient client, Interceptor connect, Events events) {
        this.client = client;
        this.connect = connect;
        this.events = events;
        history = new History(call.request());
        cancellation = new Cancellation(call);
    }

    /** The call's transport, which the first pass through any {@code owner} puts in place. */
    static Transport of(Chain chain, LarkwireInterceptor owner) throws IOException {
        if (chain.connection() != null) {
            throw new ProtocolException("add LarkwireInterceptor with addInterceptor, not addNetworkInterceptor");
        }
        synchronized (chain.call()) {
            Transport transport = install(chain);
            if (!transport.owners.contains(owner)) {
                transport.owners.add(0, owner);
            }
            return transport;
        }
    }

    private static Transport install(Chain chain) throws IOException {
        Internals.Slot<List<Interceptor>> list = Internals.find(chain, List.class, 0);
        Internals.Slot<OkHttpClient> client = Internals.find(chain.call(), OkHttpClient.class, 0);
        Events events = Events.of(chain);
        List<Interceptor> stages = list == null || client == null || events == null ? null : list.get();
        for (int index = 0; stages != null && index < stages.size(); index++) {
            Interceptor stage = stages.get(index);
            if (stage instanceof Transport) {
                return (Transport) stage;
            }
            if (stage.getClass().getName().endsWith(".connection.ConnectInterceptor")) {
                Transport transport = new Transport(chain.call(), client.get(), stage, events);
                stages.set(index, transport);
                stages.add(index + 1, transport::sendByOkHttp);
                int first = client.get().interceptors().size();
                Interceptor followUps = stages.get(first);
                stages.set(first, inner -> transport.follow(inner, followUps));
                for (int apps = 0; apps < first; apps++) {
                    stages.set(apps, transport.watching(stages.get(apps)));
                }
                return transport;
            }
        }
        throw new ProtocolException("LarkwireInterceptor does not know this build of OkHttp, or lacks its R8 rules");
    }

    /** One of the app's interceptors may drop a handle that the one before it has put on. */
    private Interceptor watching(Interceptor stage) {
        return chain -> {
            history.watch(new Outgoing(chain.request(), chain.request().body(), null));
            return stage.intercept(chain);
        };
    }

    /** One pass through the interceptor. Those after it may answer a 401, but it must not end a payment in doubt. */
    okhttp3.Response pass(Chain chain, LarkwireInterceptor owner) throws IOException {
        history.enter(new Outgoing(chain.request(), chain.request().body(), null));
        int earlier = challenges;
        okhttp3.Response response = null;
        IOException failure = null;
        try {
            response = chain.proceed(chain.request());
        } catch (IOException failed) {
            failure = failed;
        } finally {
            owner.record(chain.call(), history.handle());
        }
        boolean isUnauthorized = challenges > earlier && history.isUnauthorized();
        if (failure != null && (!isUnauthorized || failure instanceof LarkwireException)) {
            throw failure;
        }
        if (!isUnauthorized && !(response.code() / 100 == 4 && response.networkResponse() != null && history.owesAnswer())) {
            return response;
        }
        if (response != null && response.body() != null) {
            response.close();
        }
        throw history.isUnauthorized() || response.code() == 401
                ? history.inDoubt(Cause.UNAUTHORIZED, "the payment may have run: resume it with a fresh token", failure)
                : history.inDoubt(Cause.REJECTED, "the payment may have run, and another request got " + response.code(), null);
    }

    /** One pass through OkHttp's own stages. All of the app's interceptors see what this returns or throws. */
    private okhttp3.Response follow(Chain chain, Interceptor followUps) throws IOException {
        turn.lock();
        try {
            events.passBegins();
            history.meet(new Outgoing(chain.request(), chain.request().body(), null));
            heldLocation = null;
            isRedirected = false;
            okhttp3.Response response = followUps.intercept(chain);
            events.passEnds();
            return heldLocation == null ? response : response.newBuilder().header("Location", heldLocation).build();
        } catch (Final carrier) {
            IOException failure = (IOException) carrier.getCause();
            IOException concluded = history.conclude(failure);
            // Any other is the app's own, from a network interceptor or a request's body.
            throw failure instanceof LarkwireException ? concluded : failure;
        } catch (IOException failure) {
            throw history.conclude(failure);
        } finally {
            if (upload != null) {
                upload.rest();
            }
            turn.unlock();
        }
    }

    @Override
    public okhttp3.Response intercept(Chain chain) throws IOException {
        String location = history.approach(chain.request(), isRedirected);
        okhttp3.Response response = location == null
                ? sendByEither(chain)
                : Exchange.standIn(chain.request(), 307, Headers.of("Location", location), new byte[0]);
        isRedirected |= History.keepsMethod(response.code());
        return response;
    }

    private okhttp3.Response sendByEither(Chain chain) throws IOException {
        try {
            if (upload != null) {
                upload.resumeFor(chain.request().body());
            }
            Objection objection = null;
            for (LarkwireInterceptor owner : owners) {
                try {
                    return sendByLarkwire(chain, owner);
                } catch (Objection raised) {
                    objection = raised;
                }
            }
            leaving = history.entryFor(new Outgoing(chain.request(), chain.request().body(), null));
            if (leaving.handle != null || !leaving.sent.isRead && leaving.sent.is(LarkwireInterceptor.Kind.PAYMENT)) {
                String reason = "this payment is safe only through Larkwire, but " + objection.getMessage();
                throw new LarkwireException(new RequestException.NotProcessed(objection.kind, reason));
            }
        } catch (IOException failure) {
            throw new Final(failure);
        }
        return connect.intercept(chain);
    }

    /** The stage after OkHttp's own connection. */
    private okhttp3.Response sendByOkHttp(Chain chain) throws IOException {
        history.leaves(leaving);
        okhttp3.Response response = chain.proceed(withUpload(leaving.sent.request));
        history.answered(leaving, response.code());
        return response;
    }

    private okhttp3.Response sendByLarkwire(Chain chain, LarkwireInterceptor owner) throws IOException, Objection {
        owner.eligibility().check(chain, client);
        EdgeConnection connection = EdgeConnection.open(owner, chain, client, cancellation);
        RequestBody body = chain.request().body();
        if (body != null && body.contentLength() < 0) {
            if (upload == null || !upload.canStandFor(body)) {
                if (upload != null) {
                    upload.abandon();
                }
                upload = new Upload(body, cancellation);
            }
            if (!upload.endsWithin(Eligibility.MAX_BODY_BYTES)) {
                throw new Objection(Cause.TOO_LARGE, "its body is too long");
            }
        }
        Exchange exchange = new Exchange(owner, connection, events, history, cancellation);
        okhttp3.Response response = NetworkChain.run(
                chain, withUpload(chain.request()), client.networkInterceptors(), connection, last -> send(exchange, last, body));
        // A key cannot follow: its handle would then be for a URL that the app has never seen.
        if (exchange.wasKeyed() && History.keepsMethod(response.code())) {
            heldLocation = response.header("Location");
            return response.newBuilder().removeHeader("Location").build();
        }
        return response;
    }

    private okhttp3.Request withUpload(okhttp3.Request request) {
        boolean isBegun = upload != null && upload.canStandFor(request.body());
        return isBegun ? request.newBuilder().method(request.method(), upload).build() : request;
    }

    private okhttp3.Response send(Exchange exchange, Chain chain, RequestBody appsBody) throws IOException {
        try {
            return exchange.run(chain, appsBody);
        } catch (LarkwireException failure) {
            RequestException outcome = failure.getOutcome();
            if (!(outcome instanceof RequestException.OutcomeUnknown)
                    || ((RequestException.OutcomeUnknown) outcome).getKind() != Cause.UNAUTHORIZED) {
                throw history.conclude(failure);
            }
            challenges++;
            return exchange.unauthorized(chain.request());
        }
    }
}
