package larkwire;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import okhttp3.RequestBody;
import okio.Buffer;
import okio.Okio;
import okio.Sink;
import okio.Timeout;

/** A request's body that leaves as it is written. A write waits for room, and closing it says that the body is whole. */
final class BodySink implements Sink {
    private static final long PIECE_BYTES = 64 << 10;

    private final BlockingCall call;
    private final LongConsumer whenClosed;
    private final Timeout timeout = new Timeout();
    /** What must happen before the body is whole: its close, and the return of a duplex body's {@code writeTo}. */
    private final AtomicInteger stepsToEnd = new AtomicInteger(1);
    private long bodyBytes;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private volatile boolean hasFailed;
    private volatile boolean hasTimedOut;

    BodySink(BlockingCall call, long writeTimeoutMs, LongConsumer whenClosed) {
        this.call = call;
        this.whenClosed = whenClosed;
        timeout.timeout(writeTimeoutMs, TimeUnit.MILLISECONDS);
    }

    /** A duplex body keeps the sink, and writes to it whenever it likes. One that fails may close it on the way out. */
    void handTo(RequestBody duplex) throws IOException {
        stepsToEnd.incrementAndGet();
        duplex.writeTo(Okio.buffer(this));
        stepTowardsEnd();
    }

    /** Whether a write has found the call at its end. */
    boolean hasFailed() {
        return hasFailed;
    }

    boolean hasTimedOut() {
        return hasTimedOut;
    }

    @Override
    public void write(Buffer source, long count) throws IOException {
        for (long left = count; left > 0; left -= PIECE_BYTES) {
            send(source.readByteArray(Math.min(left, PIECE_BYTES)));
        }
        bodyBytes += count;
    }

    private void send(byte[] piece) throws IOException {
        LarkwireException refusal;
        try {
            refusal = call.write(piece, timeout);
        } catch (InterruptedIOException late) {
            hasTimedOut = true;
            throw late;
        }
        if (refusal != null) {
            hasFailed = true;
            throw refusal;
        }
    }

    /** Each write has already left. */
    @Override
    public void flush() {}

    @Override
    public Timeout timeout() {
        return timeout;
    }

    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            stepTowardsEnd();
        }
    }

    private void stepTowardsEnd() {
        if (stepsToEnd.decrementAndGet() == 0) {
            call.finish();
            whenClosed.accept(bodyBytes);
        }
    }
}
