package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import okio.Buffer;
import okio.BufferedSink;
import okio.ForwardingSink;
import okio.Okio;

/**
 * A request's body of unknown length, of which only the start is held in memory.
 *
 * <p>Such a body can often be written just once, and it may prove too long for Larkwire. So a thread of its own writes
 * it, and waits there until OkHttp has a connection for the rest.
 */
final class Upload extends RequestBody {
    private static final long PART_BYTES = 64 << 10;
    /** How long one that nobody has asked for is kept for a retry. Nothing tells an interceptor that none will come. */
    private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final Object END = new Object();

    private final RequestBody body;
    private final Cancellation cancellation;
    /** Buffers, and then {@link #END} or what the body threw. */
    private final BlockingQueue<Object> parts = new ArrayBlockingQueue<>(4);
    private final Buffer start = new Buffer();
    private volatile boolean isAbandoned;
    /** When its last pass ended, or null during one. */
    private Long restingSince;
    /** OkHttp or Larkwire has asked for its bytes, as OkHttp by itself would have asked the body. */
    private boolean wasAsked;
    private boolean hasEnded;
    /** The start has been let go. */
    private boolean isSpent;

    Upload(RequestBody body, Cancellation cancellation) {
        this.body = body;
        this.cancellation = cancellation;
        Thread writer = new Thread(this::write, "larkwire upload");
        writer.setDaemon(true);
        writer.start();
    }

    /** The body that {@code body} stands in for, or else itself. */
    static RequestBody sourceOf(RequestBody body) {
        return body instanceof Upload ? ((Upload) body).body : body;
    }

    static boolean isOneShot(RequestBody body) {
        return body != null && Boolean.TRUE.equals(Internals.call(body, RequestBody.class, "isOneShot", null));
    }

    boolean canStandFor(RequestBody other) {
        return body == other && !isSpent && (hasEnded || !isAbandoned);
    }

    boolean endsWithin(long limit) throws IOException {
        while (!hasEnded && start.size() <= limit) {
            takePart();
        }
        return hasEnded;
    }

    /** Its pass is over. A retry needs it, since the body may be unable to give its start again. */
    synchronized void rest() {
        restingSince = System.nanoTime();
        isAbandoned |= isSpent;
    }

    /** Fails if {@code next} may draw on the same source, which has then lost its start to this. */
    synchronized void resumeFor(RequestBody next) throws IOException {
        if (canStandFor(next)) {
            restingSince = null;
        } else if (!wasAsked && next != null && next.contentLength() < 0) {
            String reason = "the request was not sent, since an earlier try has read the start of an upload that this"
                    + " one may lack. Send it in a new call, with a new body";
            throw new LarkwireException(new RequestException.NotProcessed(Cause.INVALID_REQUEST, reason));
        }
    }

    private synchronized boolean isWanted() {
        isAbandoned |= restingSince != null && (System.nanoTime() - restingSince > REST_NANOS || cancellation.isDue());
        return !isAbandoned;
    }

    void abandon() {
        isAbandoned = true;
    }

    @Override
    public MediaType contentType() {
        return body.contentType();
    }

    /** It overrides that of OkHttp 4 and 5. */
    public boolean isOneShot() {
        return isOneShot(body);
    }

    @Override
    public void writeTo(BufferedSink sink) throws IOException {
        wasAsked = true;
        if (isSpent) {
            if (isOneShot()) {
                throw new ProtocolException("the request's one-shot body has already been written");
            }
            body.writeTo(sink);
            return;
        }
        isSpent = !hasEnded;
        sink.writeAll(isSpent ? start : start.clone());
        while (!hasEnded) {
            takePart();
            sink.writeAll(start);
            if (parts.isEmpty()) {
                sink.flush();
            }
        }
    }

    private void takePart() throws IOException {
        Object part = cancellation.await(parts::poll);
        if (part instanceof Throwable) {
            wasAsked = isSpent = true;
        }
        if (part instanceof IOException) {
            throw (IOException) part;
        } else if (part instanceof Error) {
            throw (Error) part;
        } else if (part instanceof RuntimeException) {
            throw (RuntimeException) part;
        } else if (part instanceof Throwable) {
            throw new IOException((Throwable) part);
        } else if (part == END) {
            hasEnded = true;
        } else {
            start.writeAll((Buffer) part);
        }
    }

    private void write() {
        BufferedSink sink = Okio.buffer(new ForwardingSink(Okio.blackhole()) {
            @Override
            public void write(Buffer source, long count) throws IOException {
                for (long left = count; left > 0; left -= PART_BYTES) {
                    Buffer part = new Buffer();
                    part.write(source, Math.min(left, PART_BYTES));
                    if (!offer(part)) {
                        throw new IOException("the request has ended");
                    }
                }
            }
        });
        try {
            body.writeTo(sink);
            sink.close();
            offer(END);
        } catch (Throwable failure) {
            offer(failure);
        }
    }

    private boolean offer(Object part) {
        while (isWanted()) {
            try {
                if (parts.offer(part, 1, TimeUnit.SECONDS)) {
                    return true;
                }
            } catch (InterruptedException byTheBody) {
                // Only being abandoned ends this thread, or its reader would wait for ever.
            }
        }
        return false;
    }
}
