package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLPeerUnverifiedException;
import okhttp3.Connection;
import okhttp3.Headers;
import okhttp3.HttpUrl;
import okhttp3.Interceptor;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.RequestBody;
import okio.ByteString;

/**
 * The stage of one OkHttp call that would open a connection.
 *
 * <p>OkHttp gives each call a list of stages: the app's interceptors, follow-ups, cookies and gzip, the cache, the
 * connection, network interceptors, and the exchange. This replaces the connection in that list, and so lives as long
 * as the call and sees each of its requests. It also wraps the follow-ups, which are the first stage of OkHttp's own,
 * and stands before the exchange. So nothing leaves that {@link Writes} has not admitted.
 */
final class Transport implements Interceptor {
    private final List<LarkwireInterceptor> owners = new CopyOnWriteArrayList<>();
    /** An interceptor may proceed on two threads. The later pass is then a repeat of the earlier. */
    private final Lock turn = new ReentrantLock();
    private final OkHttpClient client;
    private final Interceptor connect;
    private final Events events;
    private final Writes writes;
    private final Turns turns = new Turns();
    private final Cancellation cancellation;
    /** That of {@link #answered}, while an interceptor may still repeat it. Null if there is none. */
    private volatile FailedAnswer answer;
    private Write answered;
    /** The body of the request in hand, from before the network interceptors. */
    private RequestBody body;
    private Upload upload;
    private Way way;
    /** Where the request goes while its way is {@link Way#FALLBACK}. */
    private Fallback fallback;
    /** That of the interceptor which has sent it there. */
    private Eligibility fallbackTrust;
    /** The request in hand goes there. */
    private boolean isAtFallback;
    /** The other hosts whose redirects have been moved there in this pass. */
    private final Set<String> detours = new HashSet<>();
    /** Those whose trust the request in hand is held to, if it is left to OkHttp. */
    private final List<Eligibility> trusts = new ArrayList<>();
    /** What OkHttp may make of the response to the request in hand. */
    private FollowUp followUp;
    /** The true headers of a response that is disguised from the follow-ups, or null. */
    private Headers heldHeaders;
    /** The status that the follow-ups have been given for the request in hand, or 0. */
    private int status;
    /** A server has answered since the way was chosen. The cache does not count. */
    private boolean wasAnswered;
    /** The status of the redirect that the follow-ups have last been given in this pass, until its follow-up has left, or 0. */
    private int redirect;
    /** How many writes may have run before this pass. */
    private int earlierWrites;
    /** How many 401s have stood for a payment in doubt, so that the app could get a new token. */
    private int challenges;

    private enum Way { EDGES_IF_REACHABLE, FALLBACK, EDGES }

    /** Carries a failure past OkHttp's own retries, which take a ProtocolException as final. */
    private static final class Final extends ProtocolException {
        Final(IOException failure) {
            super(failure.getMessage());
            initCause(failure);
        }
    }

    private Transport(okhttp3.Call call, OkHttpClient client, Interceptor connect, Events events) throws IOException {
        this.client = client;
        this.connect = connect;
        this.events = events;
        writes = new Writes(call);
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
                owner.places().of(chain.call(), transport.client.dispatcher());
                if (owner.eligibility().lists(chain.call().request().url())) {
                    transport.writes.becomeOurs();
                }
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
                stages.add(index + 1, transport::afterConnecting);
                stages.add(stages.size() - 1, transport::sendByOkHttp);
                stages.add(index, transport::afterCache);
                int first = client.get().interceptors().size();
                stages.add(first + 1, transport::afterFollowUps);
                stages.add(first, passed -> transport.turns.run(transport::follow, passed));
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
            check(chain.request());
            return turns.run(stage, chain);
        };
    }

    private void check(okhttp3.Request request) throws IOException {
        try {
            writes.check(request);
        } catch (LarkwireException refusal) {
            throw writes.conclude(refusal);
        }
    }

    /** One pass through the interceptor. Those after it may answer a 401, but only its own answer ends a payment in doubt. */
    okhttp3.Response pass(Chain chain, LarkwireInterceptor owner) throws IOException {
        // Only the outermost sees how the call ends. The others may be passing a token request.
        boolean isOutermost = owner == owners.get(owners.size() - 1);
        int earlier = challenges;
        okhttp3.Response response = null;
        IOException failure = null;
        try {
            if (isOutermost && !(client.interceptors().get(0) instanceof LarkwireInterceptor)) {
                writes.comesUnwatched(chain.request());
            }
            response = chain.proceed(chain.request());
        } catch (IOException failed) {
            failure = failed;
        } finally {
            owner.record(chain.call(), writes.handle());
            if (isOutermost && answer != null) {
                answer.forget();
            }
        }
        if (!isOutermost && failure == null) {
            return response;
        }
        boolean isUnauthorized = challenges > earlier && writes.isUnauthorized();
        if (failure != null && (!isUnauthorized || failure instanceof LarkwireException)) {
            throw asOwn(failure);
        }
        if (!isUnauthorized && writes.isRefusalHiddenBy(response)) {
            discard(response);
            String reason = "the payment was refused, and the " + response.code() + " is not its answer";
            throw writes.conclude(new LarkwireException(new RequestException.NotProcessed(Cause.REJECTED, reason)));
        }
        if (!isUnauthorized && !couldPassForAnswer(response)) {
            return response;
        }
        discard(response);
        throw writes.isUnauthorized() || response.code() == 401
                ? writes.inDoubt(Cause.UNAUTHORIZED, "the payment may have run: resume it with a fresh token", failure)
                : writes.inDoubt(Cause.REJECTED, "the payment may have run, and the " + response.code() + " is not its answer", null);
    }

    private static void discard(okhttp3.Response response) {
        if (response != null && response.body() != null) {
            response.close();
        }
    }

    /** Whether it is not the answer of a keyed write that may have run. Beside an interceptor's key, only a refusal misleads. */
    private boolean couldPassForAnswer(okhttp3.Response response) {
        if (!writes.owesAnswer()) {
            return writes.isBeliedBy(response);
        }
        return writes.payment() != null || response.code() / 100 == 4 && response.networkResponse() != null;
    }

    /** An interceptor may pass on the failure of another call, such as a token request, whose outcome is not this one's. */
    private IOException asOwn(IOException failure) {
        if (failure instanceof LarkwireException) {
            return writes.conclude(failure);
        }
        // Any other is the app's own, and stays so unless a search of its causes would mislead a payer.
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Throwable cause = failure; writes.payment() != null && cause != null && seen.add(cause); cause = cause.getCause()) {
            if (cause instanceof LarkwireException) {
                IOException concluded = writes.conclude((LarkwireException) cause);
                if (((LarkwireException) concluded).reported() == ((LarkwireException) cause).reported()) {
                    break;
                }
                concluded.addSuppressed(failure);
                return concluded;
            }
        }
        return failure;
    }

    /** One pass through OkHttp's own stages. All of the app's interceptors see what this returns or throws. */
    private okhttp3.Response follow(Chain chain) throws IOException {
        turn.lock();
        try {
            events.passBegins();
            writes.passBegins(turns.aside());
            writes.check(chain.request());
            okhttp3.Response response = byEdgesOrFallback(chain);
            events.passEnds();
            return kept(chain, undisguised(response));
        } catch (Final carrier) {
            okhttp3.Response again = answerAgain();
            if (again != null) {
                return again;
            }
            IOException failure = (IOException) carrier.getCause();
            IOException concluded = writes.conclude(failure);
            // Any other is the app's own, from a network interceptor or a request's body.
            throw failure instanceof LarkwireException ? concluded : failure;
        } catch (IOException failure) {
            throw isTheAuthenticators(failure) ? asOwn(failure) : writes.conclude(failure);
        } finally {
            turn.unlock();
        }
    }

    /** A write with no key is never sent again, so its failure has to be kept for an interceptor that retries. */
    private okhttp3.Response kept(Chain chain, okhttp3.Response response) throws IOException {
        boolean mayBeRepeated = client.interceptors().size() > owners.size() && !Eligibility.isDuplex(body);
        if (!mayBeRepeated || !writes.isOnlyAnswer(response) || !FailedAnswer.mayBe(response)) {
            return response;
        }
        answer = new FailedAnswer(chain.call(), response);
        answered = writes.holder();
        return answer.first();
    }

    /** The first answer to the request that has just been refused, or null. */
    private okhttp3.Response answerAgain() throws IOException {
        if (answer == null || !writes.wasExactRepeat() || answered != writes.holder() || cancellation.isDue()) {
            return null;
        }
        return answer.again();
    }

    /** An interceptor may send a response's request again, so that has the app's own URL. */
    private okhttp3.Response undisguised(okhttp3.Response shown) {
        okhttp3.Response response = heldHeaders == null ? shown : shown.newBuilder().headers(heldHeaders).build();
        return isAtFallback ? response.newBuilder().request(fallback.movedBack(response.request())).build() : response;
    }

    /** After a 401, the follow-ups themselves fail only if the call is cancelled, or if they are too many. */
    private boolean isTheAuthenticators(IOException failure) {
        return status == 401 && !cancellation.isDue() && failure.getClass() != ProtocolException.class;
    }

    /** If the fallback cannot be reached either, the phone is offline, and the request waits for an edge after all. */
    private okhttp3.Response byEdgesOrFallback(Chain chain) throws IOException {
        try {
            return proceed(chain, chain.request(), Way.EDGES_IF_REACHABLE);
        } catch (Final carrier) {
            if (!(carrier.getCause() instanceof Fallback.Wanted)) {
                throw carrier;
            }
        }
        try {
            // A redirect in the cache may have led here from another host.
            if (fallback.standsInFor(chain.request().url())) {
                return proceed(chain, fallback.moved(chain.request()), Way.FALLBACK);
            }
        } catch (IOException failure) {
            if (failure instanceof Final || wasAnswered || writes.mayHaveRun() > earlierWrites || cancellation.isDue()) {
                throw failure;
            }
        }
        return proceed(chain, chain.request(), Way.EDGES);
    }

    private okhttp3.Response proceed(Chain chain, okhttp3.Request request, Way chosen) throws IOException {
        way = chosen;
        detours.clear();
        wasAnswered = false;
        status = 0;
        redirect = 0;
        earlierWrites = writes.mayHaveRun();
        return chain.proceed(request);
    }

    /** The stage between the follow-ups and the cookies. The jar and the cache know a request by the app's own URL. */
    private okhttp3.Response afterFollowUps(Chain chain) throws IOException {
        okhttp3.Request request = chain.request();
        isAtFallback = way == Way.FALLBACK && fallback.serves(request.url());
        followUp = FollowUp.ANY;
        status = 0;
        okhttp3.Response response = isAtFallback ? proceedAs(chain, fallback.movedBack(request)) : chain.proceed(request);
        okhttp3.Response shown = followUp.disguise(toFollow(response));
        heldHeaders = shown == response ? null : response.headers();
        status = response.code();
        redirect = response.isRedirect() ? status : 0;
        wasAnswered |= response.networkResponse() != null;
        return shown;
    }

    /** Keeps a pass at the fallback, also if its redirects return to the app's own host by way of another. */
    private okhttp3.Response toFollow(okhttp3.Response response) {
        if (isAtFallback) {
            return fallback.toFollow(response);
        }
        if (way != Way.FALLBACK || writes.isKeyed()) {
            return response;
        }
        okhttp3.Response moved = fallback.toFollow(response);
        // A host that sends it back a second time may be part of a circle that only an edge ends.
        if (moved != response && detours.add(Exchange.authority(response.request().url()))) {
            return moved;
        }
        return response;
    }

    private okhttp3.Response afterCache(Chain chain) throws IOException {
        return isAtFallback ? fallback.toKeep(proceedAs(chain, fallback.moved(chain.request()))) : chain.proceed(chain.request());
    }

    /** The stages before this one see nothing of {@code other}. */
    private static okhttp3.Response proceedAs(Chain chain, okhttp3.Request other) throws IOException {
        return chain.proceed(other).newBuilder().request(chain.request()).build();
    }

    @Override
    public okhttp3.Response intercept(Chain chain) throws IOException {
        body = chain.request().body();
        okhttp3.Response response = sendByEither(chain);
        // Only a pass's first request can be made again at the fallback.
        way = way == Way.EDGES_IF_REACHABLE ? Way.EDGES : way;
        return response;
    }

    /** Whether OkHttp has made {@code request} from a write's redirect: a GET from any, and another from a 307 or 308. */
    private boolean isFollowUp(okhttp3.Request request) {
        // A read's redirect may lead each pass to the same write.
        if (writes.mayHaveRun() == earlierWrites) {
            return false;
        }
        return Writes.keepsMethod(redirect) || redirect != 0 && !new Marks(request).canPay;
    }

    private okhttp3.Response sendByEither(Chain chain) throws IOException {
        trusts.clear();
        try {
            if (isAtFallback) {
                trusts.add(fallbackTrust);
            } else {
                try {
                    return sendByAnyOwner(chain);
                } catch (Objection objection) {
                    checkLeaving(chain, objection);
                }
            }
        } catch (IOException failure) {
            throw new Final(failure);
        }
        if (isAtFallback) {
            // No edge answers, so the network may be gone. Only a handshake shows that it is not.
            KeptConnections.retire(chain.request().url(), any -> true);
        } else if (!trusts.isEmpty() && !new Marks(chain.request()).isRead(null)) {
            // OkHttp reads an idle HTTP/2 connection, and so sees its end.
            KeptConnections.retire(chain.request().url(), kept -> kept.protocol() != Protocol.HTTP_2);
        }
        return connect.intercept(chain);
    }

    private okhttp3.Response sendByAnyOwner(Chain chain) throws IOException, Objection {
        okhttp3.Request request = chain.request();
        Payment payment = writes.paymentIn(request);
        if (payment != null) {
            HttpUrl location = payment.locationFor(request);
            if (location != null) {
                return Exchange.standIn(request, 307, Headers.of("Location", location.toString()), new byte[0]);
            }
            payment.checkTarget(request);
        }
        if (upload != null && Upload.isNeededFor(body)) {
            upload.checkNotCutShort();
        }
        Objection objection = null;
        for (LarkwireInterceptor owner : owners) {
            try {
                return sendByLarkwire(chain, owner);
            } catch (Objection raised) {
                if (!raised.isForeign) {
                    writes.becomeOurs();
                    trusts.add(owner.eligibility());
                }
                // The owner of its host knows best.
                objection = objection == null || objection.isForeign ? raised : objection;
            }
        }
        throw objection;
    }

    /** Fails if OkHttp would set aside something that the app has asked of Larkwire. */
    private void checkLeaving(Chain chain, Objection objection) throws LarkwireException {
        okhttp3.Request request = chain.request();
        if (writes.paymentIn(request) != null) {
            throw neverLeft("a handle, an Idempotency-Key or the tag PAYMENT", objection);
        }
        String demand = new Marks(request).demand();
        if (demand != null) {
            throw neverLeft(demand, objection);
        }
        for (Eligibility trust : trusts) {
            trust.checkPinner(chain, client, objection);
        }
        owners.get(0).eligibility().logLeft(request.url(), objection);
    }

    private static LarkwireException neverLeft(String mark, Objection objection) {
        String reason = "a request with " + mark + " is never left to OkHttp, but " + objection.getMessage();
        return new LarkwireException(new RequestException.NotProcessed(objection.kind, reason));
    }

    /** The stage between OkHttp's own connection and the network interceptors. */
    private okhttp3.Response afterConnecting(Chain chain) throws IOException {
        try {
            for (Eligibility trust : trusts) {
                trust.roots.check(chain.request().url().host(), chain.connection().handshake());
            }
        } catch (LarkwireException refusal) {
            if (!isAtFallback) {
                throw new Final(refusal);
            }
            // As when OkHttp's own trust refuses it, the fallback counts as out of reach.
            fallbackTrust.warnOfFallback(fallback.host(), "Config.rootPem does not trust its certificate. Add its root");
            throw new SSLPeerUnverifiedException(refusal.getMessage());
        }
        if (trusts.isEmpty()) {
            return chain.proceed(withUpload(chain.request()));
        }
        Connection connection = chain.connection();
        KeptConnections.isUsed(connection, chain.request().url());
        okhttp3.Response response = chain.proceed(withUpload(chain.request()));
        KeptConnections.hasAnswered(connection, chain.request().url());
        return response;
    }

    /** The stage between the network interceptors and OkHttp's own exchange. */
    private okhttp3.Response sendByOkHttp(Chain chain) throws IOException {
        okhttp3.Request request = chain.request();
        Marks marks = new Marks(request);
        if (isAtFallback && marks.hasKey) {
            throw new ProtocolException("a key holds only at its own host, and not at the fallback host");
        }
        if (marks.demand() != null) {
            throw new Final(Writes.refusal(request, "it was given " + marks.demand() + " once it had been left to OkHttp,"
                    + " which cannot honour that. Set it before newCall"));
        }
        boolean isCompared = writes.isOurs() && !marks.isRepeatable() && request.body() != null && !Eligibility.isDuplex(request.body());
        okhttp3.Request asked = isAtFallback ? fallback.movedBack(request) : request;
        ByteString content = null;
        Write write;
        Writes.Attempt attempt;
        try {
            if (isCompared && writes.comparesBytesOf(body)) {
                content = new Intake(Intake.MAX_WHOLE_BYTES, cancellation, () -> {
                    throw Writes.refusal(request, "it may repeat its call's write, and is too long to compare. Send it in a new call");
                }).take(request.body(), writes.lengthsOf(asked), false);
            }
            write = Write.byOkHttp(asked, body, content);
            attempt = writes.admit(asked, write, isFollowUp(asked));
        } catch (IOException refusal) {
            throw new Final(refusal);
        }
        okhttp3.Request leaving = Exchange.withKey(request, attempt.key);
        if (isCompared) {
            leaving = leaving.newBuilder().method(request.method(), new OkHttpBody(request.body(), content, write)).build();
        }
        attempt.leaves();
        // If this attempt fails, OkHttp's own retry is a repeat.
        redirect = 0;
        okhttp3.Response response = proceedAs(chain, leaving);
        attempt.wasAnswered(response.code(), null);
        followUp = attempt.isLast() ? FollowUp.REDIRECT : FollowUp.ANY;
        return Exchange.noteChallenge(attempt, response);
    }

    private okhttp3.Response sendByLarkwire(Chain chain, LarkwireInterceptor owner) throws IOException, Objection {
        owner.eligibility().check(chain, client);
        if (owner.client().mode() == Mode.OFF && canBeLeft(chain.request()) && owner.eligibility().pinnerSuffices(chain, client)) {
            if (!owner.eligibility().lists(chain.request().url())) {
                owner.hosts().checkNotForeign(chain, cancellation);
            }
            throw new Objection(Cause.INVALID_REQUEST, "the client's mode is OFF");
        }
        EdgeConnection connection = connectToEdge(chain, owner);
        writes.becomeOurs();
        if (Upload.isNeededFor(body) && (upload == null || !upload.standsFor(body))) {
            upload = new Upload(body, cancellation);
        }
        Exchange exchange = new Exchange(owner, connection, events, writes, cancellation);
        okhttp3.Response response = NetworkChain.run(
                chain, withUpload(chain.request()), client.networkInterceptors(), connection, last -> send(exchange, last));
        followUp = exchange.followUp(response.code());
        return response;
    }

    /** The client has yet to be given the request, so it cannot record a failure by itself. */
    private EdgeConnection connectToEdge(Chain chain, LarkwireInterceptor owner) throws IOException, Objection {
        okhttp3.Request request = chain.request();
        long began = System.nanoTime();
        try {
            if (way == Way.EDGES_IF_REACHABLE && owner.fallback() != null && canBeLeft(request)
                    && owner.eligibility().allowsFallback(chain, client, owner.fallback().host())) {
                reachOrFallBack(owner, request.url());
            }
            return EdgeConnection.open(owner, chain, client, cancellation);
        } catch (LarkwireException failure) {
            RequestException outcome = failure.reported();
            Cause cause = outcome instanceof RequestException.NotProcessed ? ((RequestException.NotProcessed) outcome).getKind() : null;
            owner.client().recordUnsent(request.method(), Exchange.urlOf(request), (System.nanoTime() - began) / 1_000_000, cause);
            throw failure;
        }
    }

    /** Whether OkHttp could send it with no risk of a second run, a leak or a wrong order. */
    private boolean canBeLeft(okhttp3.Request request) {
        Marks marks = new Marks(request);
        return !writes.isKeyed() && !marks.hasKey && marks.demand() == null;
    }

    /** An edge that is not trusted is no reason to go elsewhere. */
    private void reachOrFallBack(LarkwireInterceptor owner, HttpUrl url) throws IOException {
        try {
            ExtrasKt.reach(owner.client(), cancellation::isDue);
        } catch (LarkwireException failure) {
            RequestException outcome = failure.reported();
            if (outcome instanceof RequestException.NotProcessed && ((RequestException.NotProcessed) outcome).getKind() == Cause.NETWORK) {
                writes.becomeOurs();
                String reason = "no edge can be reached, so it goes to " + owner.fallback().host();
                owner.eligibility().logLeft(url, new Objection(Cause.NETWORK, reason));
                fallback = owner.fallback();
                fallbackTrust = owner.eligibility();
                throw new Fallback.Wanted();
            }
            throw failure;
        }
    }

    private okhttp3.Request withUpload(okhttp3.Request request) {
        boolean isBegun = upload != null && upload.standsFor(request.body());
        return isBegun ? request.newBuilder().method(request.method(), upload).build() : request;
    }

    private okhttp3.Response send(Exchange exchange, Chain chain) throws IOException {
        try {
            return exchange.run(chain, body, isFollowUp(chain.request()));
        } catch (LarkwireException failure) {
            if (!Writes.isUnauthorized(failure.reported()) || !writes.isUnauthorized()) {
                throw writes.conclude(failure);
            }
            challenges++;
            return exchange.unauthorized(chain.request());
        }
    }
}
