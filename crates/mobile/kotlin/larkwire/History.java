package larkwire;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import larkwire.LarkwireInterceptor.Kind;
import okhttp3.HttpUrl;

/**
 * The requests of one OkHttp call. It keeps each write from running again, and from being denied.
 *
 * <p>An interceptor's retry does not say that it is one, and may have another host, path, query or body. So a write
 * is sent only if it is plainly new, or under the key of the write that it may repeat.
 */
final class History {
    private static final Header KEY_IS_FREE = new Header("larkwire-verdict", "invalid");

    private final Outgoing original;
    private final List<Entry> entries = new ArrayList<>();
    /** The handle that the app, or one of its interceptors, has put on its request. */
    private Handle tagged;
    /** The request as it last reached Larkwire's interceptor, with what earlier ones have put on it. */
    private Outgoing entering;
    /** The app's request with a handle that an interceptor has put on, wherever that interceptor stands. */
    private Outgoing adopted;
    /** Its handle has been seen only on a request that is unlike the app's, and may be that one's own. */
    private boolean isGuess;
    /** The request as it reached OkHttp's own stages, in this pass. */
    private Outgoing passing;
    /** The app's request as it came to be sent, if it has come with its own body. */
    private Outgoing unchanged;
    /** The URL of the request in hand, if a 307 or 308 has led there. */
    private HttpUrl redirectedTo;

    /** A request, and its repeats. */
    static final class Entry {
        /** As it was last sent. */
        Outgoing sent;
        Handle handle;
        /** The whole response, if it was short. A request with no key has no ledger to replay it. */
        volatile Exchange.Kept kept;
        /** The last attempt's 307 or 308, if it had no key. */
        volatile Exchange.Kept redirect;
        /** The next attempt is to get {@link #kept}. */
        boolean isReplayed;
        private HttpUrl redirectedTo;
        private boolean mayHaveRun;
        private boolean mayHaveRunBefore;
        /** It has the app's body object, and nothing has shown it to be another request. */
        private boolean hasAppsBody;
        /** More than an empty body shows that its pass is the app's request. */
        private boolean isPlainlyApps;
        /** It is not the app's request, and came after that had got a 401. */
        private boolean isToken;
        /** A server with no verdict has refused or redirected it. That lets a follow-up by, but proves nothing. */
        private boolean mayHaveActed;
        /** The last attempt's status, or 0 if none came. */
        private int status;
        /** The last attempt ended in a way that makes an app try again. */
        private boolean invitesRetry;
        private boolean hadFailed;
        /** It may have run, and its last attempt got a 401. */
        private boolean isUnauthorized;

        private Entry(Outgoing sent) {
            this.sent = sent;
            handle = sent.handle();
            mayHaveRun = handle != null && !handle.isUnused();
        }

        /** Whether only {@link #kept} can answer a repeat. */
        boolean needsKeeping() {
            return mayHaveRun && handle == null && !sent.mayRunTwice();
        }

        private boolean hasOtherKeyThan(Outgoing next) {
            return next.key() != null && !next.key().equals(handle != null ? handle.key() : sent.key());
        }

        private boolean leadsTo(Outgoing next) {
            String location = redirect == null ? null : redirect.head.header("Location");
            return location != null && next.request.url().equals(sent.request.url().resolve(location));
        }

        private boolean got401() {
            return isUnauthorized || status == 401;
        }

        private boolean isWriteOfLarkwire() {
            return !sent.mayRunTwice() && !sent.isLeftToOkHttp();
        }
    }

    History(okhttp3.Request request) {
        original = new Outgoing(request, request.body(), null);
        tagged = original.handle();
        entering = original;
    }

    synchronized void enter(Outgoing next) {
        watch(next);
        entering = next;
    }

    /**
     * Sees a request on its way between interceptors. Where the app's write has no key, a handle that one of them puts
     * on counts as if the app had. The request that first shows it need not be the payment: it may be built from that.
     */
    synchronized void watch(Outgoing next) {
        if (original.mayRunTwice() || original.key() != null) {
            tagged = tagged == null ? next.handle() : tagged;
            return;
        }
        if (next.key() == null) {
            return;
        }
        if (next.handle() == null) {
            return;
        }
        boolean isApps = !isTaggedAsOther(next) && (next.mayTakeKeyOf(original) || adopted != null && next.mayTakeKeyOf(adopted));
        if (isApps) {
            adopted = next;
            isGuess = false;
        } else if (adopted == null && last(entry -> entry.isPlainlyApps) == null) {
            adopted = original.withHandle(next.handle());
            isGuess = true;
        }
        Predicate<Entry> isPayment = entry -> entry.isPlainlyApps || tagged != null && tagged.key().equals(entry.sent.key());
        if (adopted != null && last(isPayment.and(entry -> entry.mayHaveRun && entry.handle != null)) == null) {
            tagged = adopted.handle();
        }
    }

    /** The request whose handle must not be lost on the way. */
    private Outgoing holder() {
        if (adopted != null) {
            return adopted;
        }
        return original.handle() == null && entering.handle() != null ? entering : original;
    }

    /** Learns of a handle before anything can fail. */
    synchronized void meet(Outgoing next) {
        watch(next);
        passing = next;
    }

    /** Learns of the next hop. If it resumes a payment that was redirected, returns where to, and else null. */
    synchronized String approach(okhttp3.Request request, boolean isRedirected) {
        redirectedTo = isRedirected ? request.url() : null;
        Outgoing next = withLostTags(new Outgoing(request, request.body(), null));
        boolean mayResume = !isRedirected && next.handle() != null && next.mayTakeKeyOf(original) && !isTaggedAsOther(next);
        return mayResume ? next.handle().location(original.request.url().toString()) : null;
    }

    /** The entry under which {@code next} is sent or answered. It fails if there is no safe one. */
    synchronized Entry entryFor(Outgoing arriving) throws LarkwireException {
        arriving.isRedirected = redirectedTo != null;
        Outgoing next = withLostTags(arriving);
        boolean awaitsHandle = holder().handle() != null && last(it -> it.sent.hasMarksOf(holder())) == null;
        if (awaitsHandle && !next.mayRunTwice() && next.handle() == null) {
            throw refusal("it comes before the app's payment, and may be that payment without its handle."
                    + " An interceptor keeps the handle by using newBuilder()");
        }
        boolean isOkHttpsAlone = next.isLeftToOkHttp() && next.handle() == null && last(Entry::isWriteOfLarkwire) == null;
        if (next.isRead || isOkHttpsAlone) {
            return add(next);
        }
        boolean followsAppsRequest = next.isRedirected && passing.resembles(original) && !isTaggedAsOther(passing);
        if (next.hasBodyObjectOf(original) && isPlainlyApps(next)) {
            unchanged = next;
            // What has succeeded before it, with only an empty body in common, was a token request.
            entries.forEach(entry -> entry.hasAppsBody &= entry.isPlainlyApps || entry.invitesRetry);
        }
        Outgoing own = !followsAppsRequest && hasBorrowedMarks(next) ? next.withoutPaymentMarks() : next;
        if (own.is(Kind.PAYMENT) && own.key() == null && (original.key() != null || adopted != null)) {
            throw refusal("it may be the app's payment, but has lost its key");
        }
        boolean hasLostMarks = (next.isMarkedAsPayment() || holder().isMarkedAsPayment()) && !own.isMarkedAsPayment();
        if (hasLostMarks && !own.mayRunTwice() && own.hasBodyObjectOf(original) && (own != next || !isPlainlyApps(own))) {
            throw refusal("it has the empty body of the app's payment, and may be that payment at another path");
        }
        Entry same = last(entry -> entry.sent.hasPathOf(own) && entry.sent.hasBytesOf(own) && binds(entry, own));
        for (Entry entry : entries) {
            if (entry != same && (same == null || !same.mayHaveRun) && mayRepeat(own, entry)) {
                return redirectedAgain(own);
            }
        }
        if (same == null) {
            return add(own);
        }
        // A call has one request of the app's, but an interceptor may mean its own to run twice.
        boolean hasSucceeded = same.mayHaveRun && same.status != 0 && same.status < 400;
        if (hasSucceeded && own.key() == null && !own.mayRunTwice() && !own.resembles(original)) {
            throw refusal("one just like it has succeeded in this call");
        }
        same.isReplayed = same.mayHaveRun && same.handle == null;
        if (same.isReplayed && (same.kept == null || !own.equalsAsSent(same.sent))) {
            throw refusal("this call has already sent it, or one like it, with no idempotency key");
        }
        if (same.handle != null && !own.request.url().host().equals(same.sent.request.url().host())) {
            throw refusal("its key belongs to " + same.sent.request.url().host() + ", and elsewhere it would run again");
        }
        same.sent = own;
        return same;
    }

    /** An interceptor that builds a request afresh drops its tags. */
    private Outgoing withLostTags(Outgoing next) {
        for (Outgoing source : Arrays.asList(passing, entering, isGuess ? original : holder(), original)) {
            // A path alone wins no handle, since a token request may share it.
            boolean isIt = next.hasBodyObjectOf(source) && (source == passing || next.mayTakeKeyOf(source))
                    || source.handle() == null && next.namesPathOf(source);
            if (isIt && next.lacksTagOf(source) && !isTaggedAsOther(next)) {
                return next.withTagsOf(source);
            }
        }
        return next;
    }

    /** Whether the client is to draw a key, or null to leave that to the route. */
    synchronized Boolean addsKey(Entry entry) {
        if (entry.sent.is(Kind.PAYMENT)) {
            return Boolean.TRUE;
        }
        // It may be the app's payment in a form that has lost its key, and under a new one that would run again.
        boolean hasKey = original.key() != null || tagged != null;
        return hasKey && !entry.sent.is(Kind.REPEATABLE) ? Boolean.FALSE : null;
    }

    /** Redirects and network interceptors change a request, but not whose it is. */
    private boolean isPlainlyApps(Outgoing next) {
        return !next.isRead && !isTaggedAsOther(next) && (next.mayTakeKeyOf(original) || passing.mayTakeKeyOf(original)
                || last(entry -> entry.isPlainlyApps && next.sharesBodyWith(entry.sent)) != null);
    }

    private boolean isTaggedAsOther(Outgoing next) {
        return next.is(Kind.REPEATABLE) && !original.is(Kind.REPEATABLE) && !next.hasBodyObjectOf(original);
    }

    /** A request that was redirected to a write gets that redirect again: to send it could run the write here too. */
    private Entry redirectedAgain(Outgoing next) throws LarkwireException {
        Entry first = last(entry -> entry.redirect != null && next.equalsAsSent(entry.sent));
        if (first == null) {
            throw refusal("it may repeat an earlier request of this call in another form");
        }
        first.kept = first.redirect;
        first.isReplayed = true;
        return first;
    }

    /** Whether the last attempt of the app's request got a 401. */
    private boolean isChallenged() {
        Entry own = last(entry -> entry.sent.resembles(original));
        return own != null && own.got401();
    }

    /** An interceptor that draws a key on each pass must not change that of a repeat, or of the app's own handle. */
    synchronized boolean overridesKey(Entry entry) {
        boolean isAppsHandle = (entry.handle == holder().handle() || original.handle() == null && entry.handle == entering.handle())
                && original.request.header(Outgoing.KEY) == null;
        return entry.handle != null && (entry.handle != entry.sent.handle() || isAppsHandle);
    }

    /** Whether a request with the entry's path and body has to be sent as its repeat. */
    private boolean binds(Entry entry, Outgoing next) {
        if (entry.hasOtherKeyThan(next)) {
            // An interceptor may draw a key for the call's request on each pass.
            boolean areBothTheOriginal = next.hasBodyObjectOf(original) && entry.sent.hasBodyObjectOf(original);
            return entry.mayHaveRun && areBothTheOriginal && original.key() == null;
        }
        if (entry.sent.mayRunTwice()) {
            return entry.handle != null && next.equalsAsSent(entry.sent);
        }
        return entry.mayHaveRun || entry.handle != null;
    }

    /** Whether to send {@code next} as a new request could run the entry's write again, or take its key. */
    private boolean mayRepeat(Outgoing next, Entry entry) {
        Outgoing earlier = entry.sent;
        boolean isOkHttps = next.isLeftToOkHttp() && earlier.isLeftToOkHttp();
        boolean isHarmless = earlier.mayRunTwice() && (entry.handle == null || !entry.invitesRetry);
        if (earlier.isRead || isOkHttps || isHarmless) {
            return false;
        }
        boolean sharesBody = next.sharesBodyWith(earlier);
        if (!entry.mayHaveRun) {
            // Many servers act before they redirect.
            if (entry.redirect != null && (sharesBody || next.hasPathOf(earlier)) && !next.isRedirected
                    && last(it -> it.leadsTo(next)) == null) {
                return true;
            }
            boolean sharesKey = next.key() != null && next.hasMarksOf(earlier);
            return sharesKey && next.hasPathOf(earlier) && !sharesBody && !next.hasBytesOf(earlier);
        }
        if (next.mayRunTwice()) {
            return sharesBody;
        }
        boolean isLike = entry.invitesRetry || sharesBody || next.hasPathOf(earlier);
        // An interceptor gets its token after a 401, or with no key before the app's request.
        boolean wasToken = entry.isToken || entry.handle == null && !earlier.resembles(original);
        if (!isLike && (entry.got401() || wasToken && (next.resembles(original) || isChallenged()))) {
            return false;
        }
        if (earlier.key() != null && entry.hasOtherKeyThan(next)) {
            boolean mayBeDrawnAnew = original.key() == null && !original.mayRunTwice();
            return entry.invitesRetry || mayBeDrawnAnew || next.hasBodyObjectOf(earlier) && next.mayTakeKeyOf(earlier);
        }
        return true;
    }

    /** Whether it has another request's key or tags, as a token request has that was built from a payment. */
    private boolean hasBorrowedMarks(Outgoing next) throws LarkwireException {
        Entry entry = last(it -> next.hasMarksOf(it.sent));
        Outgoing owner = entry != null ? entry.sent : next.hasMarksOf(original) ? original : next.hasMarksOf(holder()) ? holder() : null;
        if (owner == null) {
            return false;
        }
        if (next.is(Kind.REPEATABLE) && !owner.is(Kind.REPEATABLE)) {
            return !next.sharesBodyWith(owner) || !next.hasBodyObjectOf(owner) && !next.hasPathOf(owner);
        }
        boolean isOnlyTag = next.key() == null && next.hasBodyObjectOf(owner);
        if (isOnlyTag || next.mayTakeKeyOf(owner) || next.hasMarksOf(original) && next.mayTakeKeyOf(original)
                || next.hasMarksOf(holder()) && (holder() == passing || next.mayTakeKeyOf(original))) {
            return false;
        }
        boolean wasAnswered = entry != null && (entry.status != 0 || entry.isUnauthorized);
        if (!wasAnswered && next.key() != null) {
            throw refusal("it has a payment's key, but neither its path nor its body");
        }
        return wasAnswered && entry.sent.resembles(original);
    }

    private static LarkwireException refusal(String why) {
        String reason = "the request was not sent, since " + why
                + ". If it is another request, send it in a call of its own, or tag it as REPEATABLE";
        return new LarkwireException(new RequestException.NotProcessed(Cause.INVALID_REQUEST, reason));
    }

    /** Comes before the request leaves, so that no way of failing can skip it. */
    synchronized void leaves(Entry entry) {
        entry.mayHaveRunBefore = entry.mayHaveRun;
        entry.hadFailed = entry.mayHaveRun && entry.invitesRetry;
        entry.mayHaveRun = entry.invitesRetry = true;
        entry.isUnauthorized = false;
        entry.redirectedTo = redirectedTo;
        entry.status = 0;
        entry.kept = entry.redirect = null;
    }

    /** Notes a failure with no response. {@code sent} is the handle that the attempt had, or null. */
    synchronized void failed(Entry entry, RequestException outcome, Handle sent) {
        if (outcome instanceof RequestException.NotProcessed) {
            entry.mayHaveRun = entry.mayHaveRunBefore;
            return;
        }
        entry.handle = entry.handle == null ? sent : entry.handle;
        entry.isUnauthorized = outcome instanceof RequestException.OutcomeUnknown
                && ((RequestException.OutcomeUnknown) outcome).getKind() == Cause.UNAUTHORIZED;
        entry.invitesRetry = !entry.isUnauthorized || entry.hadFailed;
    }

    synchronized void answered(Entry entry, Head head) {
        Handle handle = head.getHandle();
        boolean isFree = head.getHeaders().contains(KEY_IS_FREE);
        // Any other response to a payment is its stored result, whatever its status.
        if (isFree || handle != null && (handle.hasLedger() || head.getStatus() / 100 != 4)) {
            note(entry, head.getStatus(), isFree);
        } else {
            answered(entry, head.getStatus());
        }
        if (handle == null) {
            return;
        }
        entry.handle = entry.mayHaveRun ? handle : entry.sent.handle();
        tagged = tagged != null && tagged.key().equals(handle.key()) && entry.redirectedTo == null ? handle : tagged;
    }

    /** For a request with no ledger, which only its status can speak for. */
    synchronized void answered(Entry entry, int status) {
        note(entry, status, keepsMethod(status) || status / 100 == 4);
        entry.mayHaveActed = true;
    }

    private void note(Entry entry, int status, boolean isRefusal) {
        entry.status = status;
        entry.mayHaveRun = entry.mayHaveRunBefore || !isRefusal;
        entry.invitesRetry = status >= 500 || keepsMethod(status);
        if (status >= 400) {
            followUpFailed();
        }
    }

    static boolean keepsMethod(int status) {
        return status == 307 || status == 308;
    }

    synchronized void bodyFailed(Entry entry) {
        entry.invitesRetry = true;
    }

    private void followUpFailed() {
        for (Entry entry : entries) {
            entry.invitesRetry |= entry.status / 100 == 3;
        }
    }

    /** The handle of the request that the app made, or null. A token request's would let the payment run again. */
    synchronized Handle handle() {
        if (tagged != null) {
            return tagged;
        }
        Predicate<Entry> isWrite = entry -> !entry.sent.isRead && entry.sent.is(Kind.REPEATABLE) == original.is(Kind.REPEATABLE);
        Predicate<Entry> isOwn = isWrite.and(entry -> entry.hasAppsBody);
        if (unchanged != null) {
            isOwn = isOwn.or(isWrite.and(entry -> entry.sent.hasBytesOf(unchanged) && entry.sent.mayTakeKeyOf(unchanged)));
        } else if (last(isOwn) == null) {
            isOwn = isWrite.and(entry -> entry.isPlainlyApps || entry.sent.endsWithPathOf(original));
            if (last(isOwn) == null && entries.stream().filter(isWrite).count() == 1) {
                isOwn = isWrite.and(entry -> entry.sent.isMarkedAsPayment() && !hasOtherKey(entry.sent));
            }
        }
        isOwn = isOwn.and(entry -> entry.mayHaveRun);
        Entry plain = last(isOwn.and(entry -> entry.isPlainlyApps));
        Entry own = plain != null ? plain : last(isOwn);
        if (own == null || own.handle == null) {
            return null;
        }
        String asked = original.request.url().toString();
        return own.redirectedTo == null ? own.handle : own.handle.redirected(asked, own.redirectedTo.toString());
    }

    /** Whether the app's handle may have run in an earlier call, and this one has yet to send it. */
    private boolean hasUnsentResumption() {
        return tagged != null && !tagged.isUnused() && last(entry -> tagged.key().equals(entry.sent.key())) == null;
    }

    synchronized boolean isUnauthorized() {
        return last(entry -> entry.isUnauthorized) != null;
    }

    /** Whether a payment may have run, and has had no answer. */
    synchronized boolean owesAnswer() {
        return hasUnsentResumption()
                || last(it -> it.isWriteOfLarkwire() && it.handle != null && it.mayHaveRun && it.status == 0) != null;
    }

    /** Turns one request's failure into the call's: "not processed" holds only if it holds for every request. */
    synchronized IOException conclude(IOException failure) {
        followUpFailed();
        RequestException outcome = failure instanceof LarkwireException ? ((LarkwireException) failure).getOutcome() : null;
        if (outcome instanceof RequestException.OutcomeUnknown) {
            RequestException.OutcomeUnknown last = (RequestException.OutcomeUnknown) outcome;
            return last.getHandle() == handle() ? failure : inDoubt(last.getKind(), last.getReason(), failure);
        }
        if (outcome instanceof RequestException.Cancelled) {
            return handle() == null ? failure : inDoubt(Cause.NETWORK, "the call was cancelled or timed out", failure);
        }
        if (!hasUnsentResumption() && last(it -> (it.mayHaveRun || it.mayHaveActed) && (outcome != null || it.isWriteOfLarkwire())) == null) {
            return failure;
        }
        RequestException.NotProcessed last = (RequestException.NotProcessed) outcome;
        String then = "an earlier request may have run, and then: " + (last == null ? failure : last.getReason());
        return inDoubt(last == null ? Cause.NETWORK : last.getKind(), then, failure);
    }

    LarkwireException inDoubt(Cause kind, String reason, IOException failure) {
        LarkwireException doubt = new LarkwireException(new RequestException.OutcomeUnknown(kind, reason, handle()));
        // A search of the causes for a handle must find only the call's.
        if (failure != null && !(failure instanceof LarkwireException)) {
            doubt.addSuppressed(failure);
        }
        return doubt;
    }

    private Entry add(Outgoing next) {
        Entry entry = new Entry(next);
        entry.isToken = isChallenged() && !next.resembles(original);
        entry.isPlainlyApps = isPlainlyApps(next);
        entry.hasAppsBody = next.hasBodyObjectOf(original) && (entry.isPlainlyApps || !hasOtherKey(next));
        entries.add(entry);
        return entry;
    }

    private boolean hasOtherKey(Outgoing next) {
        return original.key() != null && !original.key().equals(next.key());
    }

    private Entry last(Predicate<Entry> test) {
        return entries.stream().filter(test).reduce((earlier, later) -> later).orElse(null);
    }
}
