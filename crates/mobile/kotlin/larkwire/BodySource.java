package larkwire;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import okhttp3.Headers;
import okio.Buffer;
import okio.ByteString;
import okio.Source;
import okio.Timeout;

/** A response's body. Any thread may close it, also during a read. */
final class BodySource implements Source {
    static final long MAX_KEPT_BYTES = 256 << 10;
    /** How long closing waits for the rest of a body that is needed whole. OkHttp waits as long over HTTP/1.1. */
    private static final long DRAIN_MS = 100;
    /** Only its response's end shows that an upload has arrived. Until then it is taken to move as on GPRS. */
    private static final long SLOWEST_BYTES_PER_MS = 2;
    /** A closed body of unknown length that falls this far behind that pace is still being written, and is ended. */
    private static final long LAG_MS = 2000;

    private final BlockingCall call;
    private final Cancellation cancellation;
    private final Listener listener;
    private final Timeout timeout = new Timeout();
    private final ReentrantLock reading = new ReentrantLock();
    private final Buffer unread = new Buffer();
    private final Buffer copy = new Buffer();
    private final AtomicBoolean ended = new AtomicBoolean();
    private final boolean isNeededWhole;
    private final long uploadBytes;
    /** As its head states it, or -1. */
    private final long length;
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

    /** A body that {@code isNeededWhole} is read on after it has been closed, while {@code uploadBytes} may be moving. */
    BodySource(BlockingCall call, Cancellation cancellation, Listener listener, boolean isNeededWhole, long uploadBytes,
            long length) {
        this.call = call;
        this.cancellation = cancellation;
        this.listener = listener;
        this.isNeededWhole = isNeededWhole;
        this.uploadBytes = uploadBytes;
        this.length = length;
    }

    /** Null until the body has been read to its end. */
    Headers trailers() throws IOException {
        if (trailers == null && failure != null) {
            throw failure;
        }
        return trailers;
    }

    /**
     * If all of the stated length comes with the head, waits for the body's end, which only the upload can hold up.
     * A body that is slow or cut is left to its reader.
     */
    void readAhead() throws IOException {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(DRAIN_MS);
        while (bodyBytes < length) {
            byte[] chunk = call.poll(deadline - System.nanoTime());
            if (chunk == null) {
                return;
            }
            take(chunk);
        }
        try {
            while (take(call.read())) {}
        } catch (IOException failed) {
            end(failed);
            throw failed;
        }
    }

    @Override
    public long read(Buffer sink, long limit) throws IOException {
        reading.lock();
        try {
            if (failure == null && unread.exhausted() && !ended.get()) {
                long patience = timeout.timeoutNanos() == 0 ? Long.MAX_VALUE : timeout.timeoutNanos();
                fetch(timeout.hasDeadline() ? Math.min(patience, timeout.deadlineNanoTime() - System.nanoTime()) : patience);
            }
            if (failure != null) {
                throw failure;
            }
            return unread.read(sink, limit);
        } finally {
            reading.unlock();
        }
    }

    /** Gets the next chunk or the body's end, or else sets the failure. */
    private void fetch(long nanos) {
        try {
            if (!take(call.read(cancellation.isLate() ? 0 : nanos))) {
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
                drainInBackground();
            }
        } finally {
            if (isIdle) {
                reading.unlock();
            }
        }
        end(null);
    }

    private void drainInBackground() {
        long closedAt = System.nanoTime();
        long bytesBefore = bodyBytes;
        long deadline = closedAt + TimeUnit.MILLISECONDS.toNanos(DRAIN_MS + uploadBytes / SLOWEST_BYTES_PER_MS);
        Thread draining = new Thread(() -> {
            try (BlockingCall drained = call) {
                while (bodyBytes <= MAX_KEPT_BYTES && take(drained.read(deadline - System.nanoTime()))) {
                    unread.clear();
                    long dueMs = LAG_MS + (bodyBytes - bytesBefore) / SLOWEST_BYTES_PER_MS;
                    if (length < 0 && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - closedAt) > dueMs) {
                        return;
                    }
                }
            } catch (IOException unfinished) {
                // Nobody is left to tell.
            }
        }, "larkwire drain");
        draining.setDaemon(true);
        draining.start();
        try {
            draining.join(DRAIN_MS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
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
