package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import okhttp3.RequestBody;
import okio.Buffer;
import okio.BufferedSink;
import okio.ByteString;
import okio.HashingSink;
import okio.Okio;
import okio.Sink;
import okio.Timeout;

/** Takes a request's body on the caller's thread. It holds one that ends within a limit, and passes a longer one on as it comes. */
final class Intake implements Sink {
    /** The most that is held of a body whose bytes are needed before it leaves, or again. */
    static final long MAX_WHOLE_BYTES = 8 << 20;
    /** Any other body that is longer goes at the link's pace, so that an app that counts its writes shows true progress. */
    static final long SMALL_BYTES = 32 << 10;

    private final long limit;
    private final Cancellation cancellation;
    private final Overflow overflow;
    private final Buffer held = new Buffer();
    private long declared;
    private long written;
    /** Null while the body is held. */
    private Sink onward;
    private HashingSink hashing;
    /** A body may catch it, and return as if it had ended. */
    private Exception failure;

    interface Overflow {
        /** Where a longer body goes. Only a whole one closes it. */
        Sink open() throws IOException;
    }

    Intake(long limit, Cancellation cancellation, Overflow overflow) {
        this.limit = limit;
        this.cancellation = cancellation;
        this.overflow = overflow;
    }

    static ByteString readPayment(RequestBody body, Cancellation cancellation) throws IOException {
        return body == null ? ByteString.EMPTY : new Intake(MAX_WHOLE_BYTES, cancellation, () -> {
            throw new LarkwireException(new RequestException.NotProcessed(Cause.TOO_LARGE, "a payment's body is over 8 MiB"));
        }).take(body, new Lengths(), true);
    }

    /** The bytes of {@code body}, or null if they have been passed on. An {@link Upload} stands behind one that {@code isCopied}. */
    ByteString take(RequestBody body, Lengths earlier, boolean isCopied) throws IOException {
        declared = body.contentLength();
        BufferedSink sink = Okio.buffer(this);
        Lengths lengths = declared < 0 ? earlier : new Lengths();
        lengths.checkStart();
        boolean isWhole = false;
        try {
            body.writeTo(sink);
            sink.close();
            checkNoFailure();
            isWhole = true;
        } finally {
            lengths.note(written, !isWhole && !isCopied);
        }
        lengths.checkEnd(written);
        if (declared >= 0 && written != declared) {
            throw wrongLength();
        }
        if (onward == null) {
            return held.readByteString();
        }
        passOn();
        onward.close();
        return null;
    }

    /** Of a body that was passed on, or null if it is too long for a repeat of it to be held and compared. */
    ByteString sha256() {
        return isComparable() ? hashing.hash() : null;
    }

    private boolean isComparable() {
        return Math.max(declared, written) <= MAX_WHOLE_BYTES;
    }

    @Override
    public void write(Buffer source, long count) throws IOException {
        checkNoFailure();
        held.write(source, count);
        written += count;
        if (declared >= 0 && written > declared) {
            throw wrongLength();
        }
        checkWanted();
        if (written > limit && held.size() >= SMALL_BYTES) {
            passOn();
        }
    }

    @Override
    public void flush() throws IOException {
        checkWanted();
        if (onward != null) {
            passOn();
        }
    }

    /** Once the body is passed on, its call sees a cancellation, and says what that means for the request. */
    private void checkWanted() throws IOException {
        checkNoFailure();
        try {
            if (onward == null) {
                cancellation.check();
            } else if (cancellation.isDue()) {
                passOn();
            }
        } catch (LarkwireException cancelled) {
            failure = cancelled;
            throw cancelled;
        }
    }

    private void passOn() throws IOException {
        checkNoFailure();
        if (held.exhausted()) {
            return;
        }
        try {
            if (onward == null) {
                onward = overflow.open();
                hashing = HashingSink.sha256(onward);
            }
            (isComparable() ? hashing : onward).write(held, held.size());
        } catch (IOException | RuntimeException failed) {
            failure = failed;
            throw failed;
        }
    }

    private void checkNoFailure() throws IOException {
        if (failure instanceof RuntimeException) {
            throw (RuntimeException) failure;
        } else if (failure != null) {
            throw (IOException) failure;
        }
    }

    private ProtocolException wrongLength() {
        ProtocolException wrong = new ProtocolException("expected " + declared + " bytes but received " + written);
        failure = wrong;
        return wrong;
    }

    @Override
    public Timeout timeout() {
        return Timeout.NONE;
    }

    /** A body that fails may close its sink on the way out, so this ends nothing. */
    @Override
    public void close() {}
}
