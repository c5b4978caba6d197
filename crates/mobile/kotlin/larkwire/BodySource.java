package larkwire;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import okhttp3.Headers;
import okio.Buffer;
import okio.Timeout;

/** A response's body. Any thread may close it, also during a read. */
final class BodySource implements Trailers.Body {
    private final BlockingCall call;
    private final Cancellation cancellation;
    private final Listener listener;
    private final Timeout timeout = new Timeout();
    private final ReentrantLock reading = new ReentrantLock();
    private final Buffer unread = new Buffer();
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile IOException failure;
    private volatile Headers trailers;
    private volatile long bodyBytes;

    interface Listener {
        /** Returns what the reader is told. */
        IOException failed(IOException failure);

        void ended(long bodyBytes, IOException failure);
    }

    BodySource(BlockingCall call, Cancellation cancellation, Listener listener) {
        this.call = call;
        this.cancellation = cancellation;
        this.listener = listener;
    }

    /** Null until the body has been read to its end. */
    @Override
    public Headers trailers() throws IOException {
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
                fetch();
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
    private void fetch() {
        try {
            byte[] chunk = call.read(timeout);
            if (chunk == null) {
                trailers = Exchange.headers(call.trailers());
                end(null);
            } else {
                bodyBytes += chunk.length;
                unread.write(chunk);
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

    @Override
    public Timeout timeout() {
        return timeout;
    }

    @Override
    public void close() {
        // A read on another thread must not take this for the body's end.
        failure = failure == null ? new IOException("closed") : failure;
        end(null);
    }

    private void end(IOException failed) {
        if (ended.compareAndSet(false, true)) {
            try (BlockingCall finished = call) {
                listener.ended(bodyBytes, failed);
            }
        }
    }
}
