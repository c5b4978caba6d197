package larkwire;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import okio.Buffer;
import okio.Sink;
import okio.Timeout;

/** A duplex request's body, which the app writes while it reads the response. A write waits for room. */
final class BodySink implements Sink {
    private static final long PIECE_BYTES = 64 << 10;

    private final BlockingCall call;
    private final LongConsumer whenClosed;
    private final Timeout timeout = new Timeout();
    private long bodyBytes;
    private volatile Long closedAt;
    private volatile boolean hasFailed;

    BodySink(BlockingCall call, long writeTimeoutMs, LongConsumer whenClosed) {
        this.call = call;
        this.whenClosed = whenClosed;
        timeout.timeout(writeTimeoutMs, TimeUnit.MILLISECONDS);
    }

    /** Whether a write has found the call at its end. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** The read timeout runs only once the request has ended: until then a server may rightly wait. */
    long closedForMillis() {
        return closedAt == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - closedAt);
    }

    @Override
    public void write(Buffer source, long count) throws IOException {
        for (long left = count; left > 0; left -= PIECE_BYTES) {
            try {
                call.write(source.readByteArray(Math.min(left, PIECE_BYTES)), BodySource.patience(timeout));
            } catch (LarkwireException ended) {
                hasFailed = true;
                throw ended;
            }
        }
        bodyBytes += count;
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
        if (closedAt == null) {
            closedAt = System.nanoTime();
            call.finish();
            whenClosed.accept(bodyBytes);
        }
    }
}
