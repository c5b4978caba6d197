package larkwire;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import okio.Timeout;

/** Whether an OkHttp call is to stop. OkHttp gives an interceptor no callback for that, so whatever waits looks. */
final class Cancellation {
    private final okhttp3.Call call;
    private final long startedAt = System.nanoTime();
    private volatile boolean isTimeoutLifted;

    /** A wait that gives null if nothing has come in time. */
    interface Wait<T> {
        T forAtMost(long time, TimeUnit unit) throws IOException, InterruptedException;
    }

    Cancellation(okhttp3.Call call) {
        this.call = call;
    }

    boolean isDue() {
        return call.isCanceled() || isLate();
    }

    /** As in OkHttp, the call timeout ends with the head of a duplex request's response. */
    void liftTimeout() {
        isTimeoutLifted = true;
    }

    /** OkHttp stops its call timeout when it hands over a response that has no connection of its own. */
    boolean isLate() {
        Timeout timeout = call.timeout();
        long now = System.nanoTime();
        boolean isPastLimit = timeout.timeoutNanos() != 0 && now - startedAt > timeout.timeoutNanos();
        // okhttp-sse lifts the timeout once its stream is open.
        return (isPastLimit || isPastDeadline(timeout, now)) && !isTimeoutLifted && !Internals.isSet(call, "timeoutEarlyExit");
    }

    private static boolean isPastDeadline(Timeout timeout, long now) {
        try {
            return timeout.hasDeadline() && now - timeout.deadlineNanoTime() > 0;
        } catch (IllegalStateException clearedMeanwhile) {
            return false;
        }
    }

    void check() throws LarkwireException {
        if (isDue() || Thread.currentThread().isInterrupted()) {
            throw new LarkwireException(new RequestException.Cancelled());
        }
    }

    <T> T await(Wait<T> wait) throws IOException {
        try {
            while (!isDue()) {
                T result = wait.forAtMost(ExtrasKt.CANCEL_POLL_MS, TimeUnit.MILLISECONDS);
                if (result != null) {
                    return result;
                }
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
        throw new LarkwireException(new RequestException.Cancelled());
    }
}
