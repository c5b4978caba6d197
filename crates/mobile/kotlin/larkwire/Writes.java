package larkwire;

import java.io.IOException;
import larkwire.LarkwireInterceptor.Kind;
import okhttp3.HttpUrl;
import okhttp3.RequestBody;

/**
 * Decides which writes of one OkHttp call may leave, and what the call's failures then mean.
 *
 * <p>An interceptor's {@code proceed} does not say whether it is a retry or something new. So a call has a place for one
 * write, and requests are only ever compared for equality. In a payment's call the place is the app's own request's, and
 * only what {@link Turns} knows to be an interceptor's own request goes beside it.
 */
final class Writes implements CallRecord {
    private static final String ADVICE = ". Send another write, such as a token request, in a call of its own, or tag it"
            + " as REPEATABLE, with no key, if it does no harm when it runs twice";
    private static final String ORDER_ADVICE = ". Put Larkwire's interceptor first, as LarkwireInterceptor.install does";

    /** Some write of this process has left from behind another interceptor, which can end its call with any failure. */
    private static volatile boolean hasAnyLeftUnwatched;

    private enum Place {
        /** Any write may take it. */
        FREE,
        /** Its write has got a whole 401, and may be sent again. */
        CHALLENGED,
        /** Its write has got a 307 or 308, or any redirect to a GET that writes. Many servers act first, so only OkHttp's follow-up may leave. */
        REDIRECTED,
        /** Its write may have run. Only a ledger can answer a repeat. */
        TAKEN,
    }

    private final Lengths lengths = new Lengths();
    private final okhttp3.Call call;
    private final okhttp3.Request own;
    private final Marks declared;
    /** Null unless the app's own request declares one. */
    private final Payment payment;
    /** Some request of the call is for a host of Larkwire's. Until then OkHttp may repeat writes as it always has. */
    private boolean isOurs;

    private Place place;
    /** The write that has the place. Null while a resumed payment has yet to leave. */
    private Write holder;
    /** The app's, or else the first that has left. */
    private String key;
    /** The app's, or else that of the attempt that may have run. */
    private Handle handle;
    /** What the app is to store, if a redirect has moved its handle to another host. */
    private Handle moved;
    /** That of the last attempt that an edge has refused. */
    private Handle refused;
    /** That of the holder's last attempt, or 0 if none came. */
    private int status;
    /** The same, or that of the refusal with which that attempt has failed. Null if there is neither. */
    private Integer lastStatus;
    /** The holder may have run, and its last attempt got a 401. */
    private boolean isUnauthorized;

    /** How many attempts at any write are not known to be unprocessed. */
    private int mayHaveRun;
    /** How many attempts have taken the place and left through Larkwire. */
    private int sends;
    /** How many of those an edge has refused. Each of the others is one use of the app's handle. */
    private int refusals;
    /** An interceptor stands before Larkwire's. */
    private boolean isUnwatched;
    /** It has replaced a request, and may have dropped its handle. */
    private boolean wasReplacedUnseen;
    /** It has passed on a write with another method or URL than the app's. */
    private boolean wasMovedUnseen;
    /** An interceptor has shown a handle that an earlier call may have paid with. */
    private boolean hasSeenUsedHandle;
    /** An edge has turned away a key that the app chose, and so has not said whether an earlier call paid with it. */
    private boolean isKeyUnchecked;
    /** A duplex body has had its turn. Nothing keeps what it wrote, so a second could send only the rest. */
    private boolean hasStreamed;
    /** The first try of the app's own body, if that is one-shot. An interceptor's wrapper would read its source again. */
    private Write oneShot;
    /** A write has gone beside the payment. */
    private boolean hasSentAside;
    /** One has had the payment's method and URL, so those no longer show whose answer a response is. */
    private boolean isTargetShared;

    /** What the request in hand is part of, or null. */
    private Turns.Aside aside;
    /** The last request of this pass has taken the place, and has been answered. */
    private boolean isHolderAnswered;
    /** A request of this pass was refused only because the holder, which has no ledger, is exactly the same. */
    private boolean wasExactRepeat;

    /** One request's leave to go, and where its end is reported. */
    final class Attempt {
        /** Null for a read. */
        private final Write write;
        private final boolean takesPlace;
        private final Place placeBefore = place;
        private final Write holderBefore = holder;
        /** What it is sent with in place of its own key, or null to send it as it is. */
        final String key;
        final Handle handle;

        private Attempt(Write write, boolean takesPlace, String key, Handle handle) {
            this.write = write;
            this.takesPlace = takesPlace;
            this.key = key;
            this.handle = handle;
        }

        boolean isPayment() {
            return takesPlace && payment != null;
        }

        boolean isRepeatable() {
            return write != null && !takesPlace;
        }

        /** Comes before the request leaves, so that no way of failing can skip it. */
        void leaves() {
            synchronized (Writes.this) {
                if (write == null) {
                    return;
                }
                mayHaveRun++;
                if (isUnwatched) {
                    hasAnyLeftUnwatched = true;
                }
                sends += write.isByLarkwire() && takesPlace ? 1 : 0;
                if (takesPlace) {
                    place = Place.TAKEN;
                    holder = write;
                    lastStatus = null;
                    status = 0;
                    isUnauthorized = false;
                    Writes.this.key = key != null ? key : Writes.this.key;
                }
            }
        }

        /** The client, or an edge's verdict, has shown that it did not run. */
        void wasNotProcessed() {
            synchronized (Writes.this) {
                if (write != null) {
                    mayHaveRun--;
                }
                if (takesPlace) {
                    place = placeBefore;
                    holder = holderBefore;
                }
            }
        }

        /** It has ended with no response. {@code sent} is the handle that it had, or null. */
        void failed(RequestException outcome, Handle sent, Integer refusalStatus) {
            synchronized (Writes.this) {
                if (takesPlace) {
                    lastStatus = refusalStatus;
                }
                if (outcome instanceof RequestException.NotProcessed) {
                    wasNotProcessed();
                } else if (takesPlace) {
                    Writes.this.handle = handle != null ? handle : sent;
                    isUnauthorized = isUnauthorized(outcome);
                }
            }
        }

        /** An edge has answered that it did not run. */
        void wasRefused(int status, Handle sent) {
            synchronized (Writes.this) {
                wasNotProcessed();
                if (!takesPlace) {
                    return;
                }
                Writes.this.status = status;
                lastStatus = status;
                refusals++;
                isKeyUnchecked |= key != null && handle == null;
                moved = handle != null ? sent : null;
                refused = sent;
                // A token request must not take the key with the place.
                if (status == 401 && place != Place.TAKEN) {
                    place = Place.CHALLENGED;
                    holder = write;
                }
            }
        }

        /** A server has answered it. {@code sent} is the handle that it had, or null. */
        void wasAnswered(int status, Handle sent) {
            synchronized (Writes.this) {
                if (!takesPlace) {
                    return;
                }
                isHolderAnswered = true;
                Writes.this.status = status;
                lastStatus = status;
                Writes.this.handle = handle != null ? handle : sent;
                if (keepsMethod(status) && sent == null && placeBefore != Place.TAKEN) {
                    place = Place.REDIRECTED;
                }
            }
        }

        /** Whether its answer would give the place back, were it a whole 401. A ledger's is the key's stored result. */
        boolean mayBeChallenged() {
            synchronized (Writes.this) {
                Handle sent = Writes.this.handle;
                return takesPlace && isOurs && place == Place.TAKEN && placeBefore != Place.TAKEN
                        && (sent == null || !sent.hasLedger());
            }
        }

        void wasChallenged() {
            synchronized (Writes.this) {
                place = Place.CHALLENGED;
                // With no ledger a handle cannot be resumed, but the server may know its key.
                if (handle == null && Writes.this.handle != null) {
                    Writes.this.key = Writes.this.handle.key();
                    Writes.this.handle = null;
                }
            }
        }

        /** Whether its answer is the last that the write can get: a repeat would be refused, or get it from the ledger. */
        boolean isLast() {
            synchronized (Writes.this) {
                return takesPlace && isOurs && place == Place.TAKEN;
            }
        }
    }

    Writes(okhttp3.Call call) throws IOException {
        this.call = call;
        own = call.request();
        declared = new Marks(own);
        payment = declared.declarePayment() ? new Payment(own, declared.handle) : null;
        isOurs = payment != null;
        key = declared.key;
        handle = declared.handle;
        place = handle == null || handle.isUnused() ? Place.FREE : Place.TAKEN;
    }

    static boolean hasAnyLeftUnwatched() {
        return hasAnyLeftUnwatched;
    }

    static boolean keepsMethod(int status) {
        return status == 307 || status == 308;
    }

    static boolean isUnauthorized(RequestException outcome) {
        return outcome instanceof RequestException.OutcomeUnknown
                && ((RequestException.OutcomeUnknown) outcome).getKind() == Cause.UNAUTHORIZED;
    }

    /** The query stays out of the message, since it may hold a credential. */
    static LarkwireException refusal(okhttp3.Request request, String why) {
        HttpUrl url = request.url();
        String reason = request.method() + " " + url.host() + url.encodedPath() + " was not sent, since " + why;
        return new LarkwireException(new RequestException.NotProcessed(Cause.INVALID_REQUEST, reason));
    }

    /** Null unless the call is one. */
    Payment payment() {
        return payment;
    }

    /** The app's interceptors have passed a request on, which is part of {@code aside} unless that is null. */
    synchronized void passBegins(Turns.Aside aside) {
        this.aside = aside;
        isHolderAnswered = false;
        wasExactRepeat = false;
    }

    /** Whether the pass's {@code response} is the answer of a write that may not be sent again. */
    synchronized boolean isOnlyAnswer(okhttp3.Response response) {
        return isHolderAnswered && isOurs && place == Place.TAKEN && handle == null && response.code() == status;
    }

    synchronized boolean wasExactRepeat() {
        return wasExactRepeat;
    }

    /** Tells one attempt in the place from the next. */
    synchronized Write holder() {
        return holder;
    }

    /** The payment that {@code request} has to be, or null. No tag alone exempts a write, which may be the payment in another form. */
    synchronized Payment paymentIn(okhttp3.Request request) throws LarkwireException {
        Marks marks = check(request);
        return payment == null || isRead(marks) || goesBeside(marks) ? null : payment;
    }

    /** Whether a write needs no place. */
    private boolean goesBeside(Marks marks) {
        return marks.isRepeatable() && (payment == null || aside != null && aside.isVouchedFor);
    }

    /** The GET after a POST's redirect has that one's headers, a method override too, so only its URL speaks for it. */
    private boolean isRead(Marks marks) {
        boolean isAfterRedirect = place == Place.TAKEN && status / 100 == 3 && (handle != null || !holder.hasSafeMethod());
        return isAfterRedirect ? marks.isReadByUrl() : marks.isRead(key);
    }

    synchronized void becomeOurs() {
        isOurs = true;
    }

    synchronized boolean isOurs() {
        return isOurs;
    }

    /** The request comes from interceptors that Larkwire cannot watch. */
    synchronized void comesUnwatched(okhttp3.Request request) throws LarkwireException {
        if (payment != null) {
            throw refusal(request, "its call is a payment, and an interceptor stands before Larkwire's" + ORDER_ADVICE);
        }
        isUnwatched = true;
        wasReplacedUnseen |= request != own;
        boolean hasOwnTarget = request.method().equals(own.method()) && request.url().equals(own.url());
        wasMovedUnseen |= !hasOwnTarget && !new Marks(request).isRead(null);
    }

    /** Refuses marks that are not the app's to act on. It sees a request at each stage, since a later one may drop them. */
    synchronized Marks check(okhttp3.Request request) throws LarkwireException {
        Marks marks = new Marks(request);
        if (marks.handle != null && (declared.handle == null || !declared.handle.isSameAs(marks.handle))) {
            hasSeenUsedHandle |= !marks.handle.isUnused();
            throw refusal(request, "an interceptor has given it a handle. Tag the request with its handle before newCall,"
                    + " and send each payment in a call of its own");
        }
        if (marks.kind == Kind.PAYMENT && payment == null) {
            throw refusal(request, "an interceptor has tagged it as PAYMENT. Tag the request before newCall");
        }
        return marks;
    }

    /**
     * Lets a request leave, or fails. {@code write} is what would leave, which in a payment's call {@link Payment} has
     * accepted, and {@code isFollowUp} says that OkHttp has made it from the redirect just before.
     */
    synchronized Attempt admit(okhttp3.Request request, Write write, boolean isFollowUp) throws LarkwireException {
        Marks marks = check(request);
        isHolderAnswered = false;
        admitBody(request, write);
        if (isRead(marks)) {
            return new Attempt(null, false, null, null);
        }
        if (isFollowUp && !marks.canPay && place == Place.TAKEN && payment == null) {
            place = Place.REDIRECTED;
            // No ledger holds this GET to one run, so the write that leads to it may not be replayed either.
            handle = null;
        }
        // Redirects and later interceptors are watched, so they may move it.
        boolean isApps = !wasMovedUnseen || write.hasTargetOf(own);
        boolean isAppsRepeatable = isApps && declared.isRepeatable() && marks.isRepeatable();
        if (wasReplacedUnseen && isOurs && !isAppsRepeatable) {
            throw refusal(request, "an interceptor before Larkwire's has replaced it, and could have dropped a handle" + ORDER_ADVICE);
        }
        if (goesBeside(marks)) {
            hasSentAside |= payment != null;
            isTargetShared |= payment != null && payment.isTargetOf(request);
            return new Attempt(write, false, null, null);
        }
        if (payment != null && !write.isByLarkwire()) {
            throw refusal(request, "no write of a payment's call is left to OkHttp. Send it in a call of its own");
        }
        if (!isOurs) {
            return new Attempt(write, true, null, null);
        }
        if (marks.key != null && Eligibility.isDuplex(request.body())) {
            throw refusal(request, "an interceptor has given its duplex body an " + Marks.KEY + ", so an edge would wait for"
                    + " the body's end. Add no key where isDuplex() is true");
        }
        boolean isRepeat = payment != null || holder != null && write.repeats(holder);
        switch (place) {
            case FREE:
                break;
            case CHALLENGED:
                if (!isRepeat) {
                    throw refusal(request, "after a 401 a call may only repeat its write, with the same URL and body" + ADVICE);
                }
                break;
            case REDIRECTED:
                if (!isFollowUp) {
                    throw refusal(request, "its call's write has been redirected, and may have run. Write to the final URL");
                }
                break;
            case TAKEN:
                if (!isRepeat) {
                    throw refusal(request, "its call has already sent another write, which this may repeat" + ADVICE);
                }
                // The app has made one request, but an interceptor may mean its own to succeed twice.
                if (status != 0 && status < 400 && payment == null && !write.hasTargetOf(own)) {
                    throw refusal(request, "one just like it has succeeded in its call" + ADVICE);
                }
                if (handle == null || !write.isByLarkwire() || Eligibility.isDuplex(request.body())) {
                    wasExactRepeat = handle == null && write.isExactly(holder);
                    throw refusal(request, "its call has already sent it, and no ledger holds it to one run. Make it a"
                            + " payment before newCall, or tag it as REPEATABLE if it does no harm when it runs twice");
                }
                break;
            default:
                throw new AssertionError(place);
        }
        return new Attempt(write, true, keyFor(marks, isRepeat), handle);
    }

    /** Refuses a body of which an earlier try may have left only the rest. */
    private void admitBody(okhttp3.Request request, Write write) throws LarkwireException {
        if (Eligibility.isDuplex(request.body())) {
            if (hasStreamed && isOurs) {
                throw refusal(request, "an earlier try has taken the start of its duplex body. Open the stream again in a new call");
            }
            hasStreamed = true;
        } else if (request.body() != null && Eligibility.isDuplex(own.body()) && !hasOtherBody(request) && isOurs) {
            throw refusal(request, "an interceptor has replaced its duplex body with one that would end early. Leave a body"
                    + " alone where isDuplex() is true");
        } else if (request.body() != null && Upload.isOneShot(own.body()) && !hasOtherBody(request)) {
            if (oneShot == null) {
                oneShot = write;
            } else if (isOurs && !write.hasBytesOf(oneShot)) {
                throw refusal(request, "an interceptor has replaced its one-shot body, which an earlier try has read. Send it in a new call");
            }
        }
    }

    /** Whether its body is not that of the app's own request, as a token request's is not. */
    private boolean hasOtherBody(okhttp3.Request request) {
        return lengthsOf(request) != lengths;
    }

    /** Those of the earlier tries of {@code request}. */
    synchronized Lengths lengthsOf(okhttp3.Request request) {
        if (aside != null && aside.lengths != null) {
            return aside.lengths;
        }
        boolean isElsewhere = new Marks(request).kind == Kind.REPEATABLE && !request.url().equals(own.url());
        return isElsewhere ? new Lengths() : lengths;
    }

    /** An interceptor may draw another key on each pass, or drop it. */
    private String keyFor(Marks marks, boolean isRepeat) {
        if (handle != null) {
            // The client refuses an app's key that is not its handle's.
            return declared.key != null ? declared.key : handle.key();
        }
        return key != null && (isRepeat || marks.key != null) ? key : marks.key;
    }

    /** The handle of the app's payment, or null. Under an interceptor's key, a write may not be the app's. */
    synchronized Handle handle() {
        if (payment == null) {
            return null;
        }
        // A write beside the payment puts the call in doubt, and the app then needs a handle to go on with.
        if (handle == null && hasSentAside) {
            return refused;
        }
        return moved != null ? moved : handle;
    }

    /** Whether any write of the call has a key, which holds only at its own host. */
    synchronized boolean isKeyed() {
        return payment != null || key != null;
    }

    /** Whether the next write will be compared with an earlier one, for which its bytes are needed. */
    synchronized boolean compares() {
        return place == Place.CHALLENGED || place == Place.TAKEN || oneShot != null;
    }

    /** The same, unless it has the very {@code body} that the earlier one had. */
    synchronized boolean comparesBytesOf(RequestBody body) {
        return compares() && (holder == null || !holder.has(body));
    }

    synchronized int mayHaveRun() {
        return mayHaveRun;
    }

    synchronized boolean isUnauthorized() {
        return isUnauthorized;
    }

    /** Whether a keyed write may have run, and has had no answer. */
    synchronized boolean owesAnswer() {
        return place == Place.TAKEN && handle != null && status == 0;
    }

    /** Whether {@code response} is another request's, and could mislead about a payment that may have run. A receipt cannot. */
    synchronized boolean isBeliedBy(okhttp3.Response response) {
        if (payment == null || place != Place.TAKEN || isPaymentsOwn(response)) {
            return false;
        }
        return status >= 400 || !response.isSuccessful();
    }

    /** Whether {@code response} is another request's success, although the payment was refused. */
    synchronized boolean isRefusalHiddenBy(okhttp3.Response response) {
        return payment != null && place != Place.TAKEN && (status >= 400 || hasSentAside) && response.isSuccessful()
                && !isPaymentsOwn(response);
    }

    private boolean isPaymentsOwn(okhttp3.Response response) {
        return payment.isTargetOf(response.request()) && (!isTargetShared || response.code() == status);
    }

    /** Whether the app's handle may have run, in this call or in another. */
    private boolean isResumed() {
        return declared.handle != null && (place == Place.TAKEN || declared.handle.isUsedBeyond(sends - refusals));
    }

    private boolean isUnprocessed() {
        return mayHaveRun == 0 && !isResumed() && !hasSeenUsedHandle && !isKeyUnchecked;
    }

    /** It is asked when the app reads a failure. An interceptor may have kept that while a later attempt ran. */
    @Override
    public synchronized boolean isUnprocessed(Object name) {
        boolean isNamed = name == call || name == declared.handle || name == Marks.tag(own, CallId.class);
        // A handle that the app has closed can no longer say whether another call has had it.
        boolean isHandleClosed = declared.handle != null && declared.handle.getUniffiIsDestroyed();
        return isNamed && !isHandleClosed && isUnprocessed();
    }

    /** Turns one request's failure into the call's: "not processed" holds only if it holds for every write. */
    synchronized IOException conclude(IOException failure) {
        RequestException outcome = failure instanceof LarkwireException ? ((LarkwireException) failure).reported() : null;
        if (outcome instanceof RequestException.OutcomeUnknown) {
            RequestException.OutcomeUnknown last = (RequestException.OutcomeUnknown) outcome;
            return last.getHandle() == handle() ? failure : inDoubt(last.getKind(), last.getReason(), failure);
        }
        if (outcome instanceof RequestException.Cancelled) {
            return handle() == null ? failure : inDoubt(Cause.NETWORK, "the call was cancelled or timed out", failure);
        }
        String earlier = "a write may have run, and then: ";
        if (outcome instanceof RequestException.NotProcessed) {
            RequestException.NotProcessed last = (RequestException.NotProcessed) outcome;
            return isUnprocessed() ? ((LarkwireException) failure).of(this) : inDoubt(last.getKind(), earlier + last.getReason(), failure);
        }
        // OkHttp's own exceptions say nothing of a write that Larkwire has sent, and stay as they are for its own.
        boolean hidesWrite = isResumed() || sends > 0 && mayHaveRun > 0;
        return hidesWrite ? inDoubt(Cause.NETWORK, earlier + failure, failure) : failure;
    }

    synchronized LarkwireException inDoubt(Cause kind, String reason, IOException failure) {
        LarkwireException doubt = new LarkwireException(new RequestException.OutcomeUnknown(kind, reason, handle()), lastStatus);
        // A search of the causes for a handle must find only the call's.
        if (failure != null && !(failure instanceof LarkwireException)) {
            doubt.addSuppressed(failure);
        }
        return doubt;
    }
}
