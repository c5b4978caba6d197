package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.TimeUnit;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import okio.Buffer;
import okio.BufferedSink;
import okio.ForwardingSink;
import okio.Okio;

/**
 * Stands in for a request's body that is one-shot, or of unknown length.
 *
 * <p>Such a body can often be written just once, and need not say so. So a copy answers a retry, and if its request fails it
 * is read on for a moment. If it has not ended by then, it bars a retry.
 * One that is too long for that is written again only if its length is known by then.
 */
final class Upload extends RequestBody {
    /** Enough for a file or for memory. A live source, such as a recording, has to hear of the failure. */
    private static final long READ_ON_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RequestBody body;
    private final Cancellation cancellation;
    private final Buffer copy = new Buffer();
    private Reading reading = Reading.NOT_BEGUN;
    /** How much the first reading has given. */
    private long length;

    private enum Reading { NOT_BEGUN, UNFINISHED, FINISHED }

    Upload(RequestBody body, Cancellation cancellation) {
        this.body = body;
        this.cancellation = cancellation;
    }

    static boolean isNeededFor(RequestBody body) throws IOException {
        return body != null && !Eligibility.isDuplex(body) && (body.contentLength() < 0 || isOneShot(body));
    }

    /** The body that {@code body} stands in for, or else itself. */
    static RequestBody sourceOf(RequestBody body) {
        return body instanceof Upload ? ((Upload) body).body : body;
    }

    static boolean isOneShot(RequestBody body) {
        return body != null && Boolean.TRUE.equals(Internals.call(body, RequestBody.class, "isOneShot", null));
    }

    boolean standsFor(RequestBody other) {
        return body == other;
    }

    /** Fails if the body's source may have lost its start. Another such body may be a new wrapper of it. */
    void checkNotCutShort() throws ProtocolException {
        if (reading == Reading.UNFINISHED) {
            throw new ProtocolException("an earlier try has read only the start of an upload that is one-shot or of unknown"
                    + " length, which this one may lack. Send it in a new call");
        }
    }

    @Override
    public MediaType contentType() {
        return body.contentType();
    }

    @Override
    public long contentLength() throws IOException {
        return body.contentLength();
    }

    /** It overrides that of OkHttp 4 and 5. */
    public boolean isOneShot() {
        return isOneShot(body);
    }

    @Override
    public void writeTo(BufferedSink sink) throws IOException {
        checkNotCutShort();
        if (reading == Reading.NOT_BEGUN) {
            reading = Reading.UNFINISHED;
            new Pass(sink).run();
        } else if (length <= Intake.MAX_WHOLE_BYTES) {
            sink.writeAll(copy.clone());
        } else if (isOneShot()) {
            throw new ProtocolException("the request's one-shot body has already been written");
        } else {
            new Pass(sink).run();
        }
    }

    /** One writing of the body. */
    private final class Pass extends ForwardingSink {
        private long written;
        /** The sink's. It is thrown once there is no more to copy, and again if the body catches it. */
        private IOException failure;
        private long failedAt;

        Pass(BufferedSink sink) {
            super(sink);
        }

        void run() throws IOException {
            BufferedSink buffered = Okio.buffer(this);
            body.writeTo(buffered);
            buffered.close();
            checkWanted();
            if (reading == Reading.UNFINISHED) {
                reading = Reading.FINISHED;
                length = written;
            }
            if (failure != null) {
                throw failure;
            }
            if (written != length) {
                throw new ProtocolException("the request's body had " + length + " bytes, and now has " + written);
            }
        }

        private boolean isCopying() {
            return reading == Reading.UNFINISHED && written <= Intake.MAX_WHOLE_BYTES;
        }

        private void checkWanted() throws IOException {
            if (failure != null && (!isCopying() || cancellation.isDue() || System.nanoTime() - failedAt > READ_ON_NANOS)) {
                throw failure;
            }
        }

        @Override
        public void write(Buffer source, long count) throws IOException {
            Buffer piece = new Buffer();
            piece.write(source, count);
            written += count;
            if (isCopying()) {
                // A shared segment would hold 8 KiB for each small write.
                piece.copyTo(copy.outputStream());
            } else {
                copy.clear();
            }
            unlessFailed(() -> super.write(piece, count));
        }

        @Override
        public void flush() throws IOException {
            unlessFailed(super::flush);
        }

        private void unlessFailed(Step step) throws IOException {
            try {
                if (failure == null) {
                    step.run();
                }
            } catch (IOException failed) {
                failure = failed;
                failedAt = System.nanoTime();
            }
            checkWanted();
        }

        /** The sink is its caller's to close. */
        @Override
        public void close() {}
    }

    private interface Step {
        void run() throws IOException;
    }
}
