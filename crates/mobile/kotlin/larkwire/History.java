package larkwire;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import okio.ByteString;

/** The requests of one OkHttp call that may have run. It keeps each from running again, and from being denied. */
final class History {
    private static final List<String> SAFE = Arrays.asList("GET", "HEAD", "OPTIONS", "TRACE", "QUERY");

    private final List<Entry> entries = new ArrayList<>();
    /** Some request with no entry may have run too. */
    private boolean othersRan;

    static final class Entry {
        private final okhttp3.Request request;
        private final ByteString digest;
        /** The response's status, or 0 if none came. */
        private int status;
        Handle handle;
        /** The whole response, if it was short. A request with no key has no ledger to replay it. */
        volatile Exchange.Kept kept;

        private Entry(okhttp3.Request request, ByteString digest) {
            this.request = request;
            this.digest = digest;
        }

        private boolean hasPathOf(okhttp3.Request other) {
            return request.method().equals(other.method())
                    && request.url().encodedPath().equals(other.url().encodedPath());
        }
    }

    static boolean isSafe(okhttp3.Request request) {
        return SAFE.contains(request.method());
    }

    /**
     * The earlier request that this one repeats, or null. After a failure, a retry may have a fresh timestamp or
     * another host, so the same method and path are enough.
     */
    Entry repeated(okhttp3.Request request, ByteString digest) {
        for (Entry entry : entries) {
            boolean isSame = entry.request.url().equals(request.url()) && entry.digest.equals(digest);
            if (entry.hasPathOf(request) && (isSame || entry.status == 0 || entry.status >= 500)) {
                return entry;
            }
        }
        return null;
    }

    /** Notes a request that may have run. Returns its entry, or null if running it again would do no harm. */
    Entry note(Entry earlier, okhttp3.Request request, ByteString digest, int status, Handle handle) {
        boolean mayRepeat = request.method().equals("PUT") || request.method().equals("DELETE")
                || request.tag(LarkwireInterceptor.Kind.class) == LarkwireInterceptor.Kind.REPEATABLE;
        if (isSafe(request) || handle == null && (mayRepeat || isRefusal(status))) {
            othersRan |= !isRefusal(status);
            return null;
        }
        Entry entry = earlier == null ? new Entry(request, digest) : earlier;
        if (earlier == null) {
            entries.add(entry);
        }
        entry.status = status;
        entry.handle = handle == null ? entry.handle : handle;
        return entry;
    }

    void answeredElsewhere(okhttp3.Response response) {
        othersRan |= !isRefusal(response.code());
    }

    /** Whether OkHttp, which knows nothing of handles or of this history, could run the request twice. */
    boolean needsLarkwire(okhttp3.Request request) {
        return !isSafe(request)
                && (request.tag(Handle.class) != null
                        || request.tag(LarkwireInterceptor.Kind.class) == LarkwireInterceptor.Kind.PAYMENT
                        || entries.stream().anyMatch(entry -> entry.hasPathOf(request)));
    }

    /** Turns one request's failure into the call's: "not processed" holds only if it holds for every request. */
    IOException conclude(IOException failure) {
        Handle handle = null;
        for (Entry entry : entries) {
            handle = entry.handle == null ? handle : entry.handle;
        }
        RequestException outcome = failure instanceof LarkwireException ? ((LarkwireException) failure).getOutcome() : null;
        if (outcome instanceof RequestException.NotProcessed && (othersRan || !entries.isEmpty())) {
            RequestException.NotProcessed last = (RequestException.NotProcessed) outcome;
            return inDoubt(last.getKind(), last.getReason(), handle, failure);
        }
        if (outcome instanceof RequestException.OutcomeUnknown && handle != null) {
            RequestException.OutcomeUnknown last = (RequestException.OutcomeUnknown) outcome;
            return last.getHandle() != null ? failure : inDoubt(last.getKind(), last.getReason(), handle, failure);
        }
        return outcome == null && !entries.isEmpty() ? inDoubt(Cause.NETWORK, failure.toString(), handle, failure) : failure;
    }

    private static IOException inDoubt(Cause kind, String reason, Handle handle, IOException failure) {
        String why = "an earlier request of this call may have run, and then: " + reason;
        IOException doubt = new LarkwireException(new RequestException.OutcomeUnknown(kind, why, handle));
        doubt.addSuppressed(failure);
        return doubt;
    }

    private static boolean isRefusal(int status) {
        return status == 307 || status == 308 || status / 100 == 4;
    }
}
