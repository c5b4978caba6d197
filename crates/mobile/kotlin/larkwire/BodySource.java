package larkwire;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import okhttp3.Headers;
import okio.Buffer;
import okio.ByteString;
import okio.Source;
import okio.Timeout;

/** A response's body. Any thread may close it, also during a read. */
final class BodySource implements Source {
    private static final long MAX_KEPT_BYTES = 256 << 10;
    /** How long closing waits for the rest of a body that is needed whole. OkHttp waits as long over HTTP/1.1. */
    private static final long DRAIN_MS = 100;

    private final BlockingCall call;
    private final Cancellation cancellation;
    private final Listener listener;
    private final Timeout timeout = new Timeout();
    private final ReentrantLock reading = new ReentrantLock();
    private final Buffer unread = new Buffer();
    private final Buffer copy = new Buffer();
    private final AtomicBoolean ended = new AtomicBoolean();
    private final boolean isNeededWhole;
    private final long readTimeoutMs;
    /** How long ago the request's body ended, or 0 if it has not. */
    private final LongSupplier sentForMs;
    private volatile IOException failure;
    private volatile Headers trailers;
    private volatile long bodyBytes;

    interface Listener {
        /** Returns what the reader is told. */
        IOException failed(IOException failure);

        void ended(long bodyBytes, IOException failure);

        /** For a body that is needed whole, if it was short. */
        void cameWhole(ByteString body);
    }

    /** A body that {@code isNeededWhole} is read on for a moment after it has been closed. */
    BodySource(BlockingCall call, Cancellation cancellation, Listener listener, boolean isNeededWhole,
            long readTimeoutMs, LongSupplier sentForMs) {
        this.call = call;
        this.cancellation = cancellation;
        this.listener = listener;
        this.isNeededWhole = isNeededWhole;
        this.readTimeoutMs = readTimeoutMs;
        this.sentForMs = sentForMs;
    }

    /** Null until the body has been read to its end. */
    Headers trailers() throws IOException {
        if (trailers == null && failure != null) {
            throw failure;
        }
        return trailers;
    }

    @Override
    public long read(Buffer sink, long limit) throws IOException {
        reading.lock();
        try {
            if (failure == null && unread.exhausted() && !ended.get()) {
                fetch(patience(timeout));
            }
            if (failure != null) {
                throw failure;
            }
            return unread.read(sink, limit);
        } finally {
            reading.unlock();
        }
    }

    /** How many nanoseconds a read or a write may wait. */
    static long patience(Timeout timeout) {
        long limit = timeout.timeoutNanos() == 0 ? Long.MAX_VALUE : timeout.timeoutNanos();
        return timeout.hasDeadline() ? Math.min(limit, timeout.deadlineNanoTime() - System.nanoTime()) : limit;
    }

    /** A wait that times out once {@code nanos} have passed from now. */
    static Patience within(long nanos) {
        long began = System.nanoTime();
        return () -> {
            long left = nanos - (System.nanoTime() - began);
            if (left <= 0) {
                throw new InterruptedIOException("timeout");
            }
            return TimeUnit.NANOSECONDS.toMillis(left) + 1;
        };
    }

    /** Gets the next chunk or the body's end, or else sets the failure. */
    private void fetch(long nanos) {
        try {
            if (!take(next(cancellation.isLate() ? 0 : nanos))) {
                trailers = Exchange.headers(call.trailers());
                end(null);
            }
        } catch (IOException failed) {
            IOException told = listener.failed(failed);
            if (failed instanceof InterruptedIOException || cancellation.isLate()) {
                told = (IOException) new InterruptedIOException("timeout").initCause(told);
            }
            failure = failure == null ? told : failure;
            end(failure);
        }
    }

    /** As in OkHttp, the read timeout runs only while a read waits. */
    private byte[] next(long nanos) throws IOException {
        long began = System.nanoTime();
        Patience ofTheSource = within(nanos);
        return call.read(readTimeoutMs == 0 ? ofTheSource : () -> {
            long leftMs = readTimeoutMs - Math.min(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began), sentForMs.getAsLong());
            if (leftMs <= 0) {
                String reason = "the response's body made no progress for " + readTimeoutMs + " ms";
                throw new LarkwireException(new RequestException.OutcomeUnknown(Cause.TIMEOUT, reason, null));
            }
            return Math.min(leftMs, ofTheSource.waitMs());
        });
    }

    /** Returns false at the body's end. */
    private boolean take(byte[] chunk) {
        if (chunk == null) {
            if (isNeededWhole && bodyBytes <= MAX_KEPT_BYTES) {
                listener.cameWhole(copy.snapshot());
            }
            return false;
        }
        bodyBytes += chunk.length;
        unread.write(chunk);
        if (isNeededWhole && bodyBytes <= MAX_KEPT_BYTES) {
            copy.write(chunk);
        }
        return true;
    }

    @Override
    public Timeout timeout() {
        return timeout;
    }

    @Override
    public void close() {
        // A read on another thread must not take this for the body's end.
        failure = failure == null ? new IOException("closed") : failure;
        boolean isIdle = reading.tryLock();
        try {
            if (isIdle && isNeededWhole && ended.compareAndSet(false, true)) {
                listener.ended(bodyBytes, null);
                drain();
            }
        } finally {
            if (isIdle) {
                reading.unlock();
            }
        }
        end(null);
    }

    private void drain() {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(DRAIN_MS);
        try (BlockingCall drained = call) {
            while (bodyBytes <= MAX_KEPT_BYTES && take(drained.read(within(deadline - System.nanoTime())))) {
                unread.clear();
            }
        } catch (IOException unfinished) {
            // A repeat of its request is then refused.
        }
    }

    private void end(IOException failed) {
        if (ended.compareAndSet(false, true)) {
            try (BlockingCall finished = call) {
                listener.ended(bodyBytes, failed);
            }
        }
    }
}
