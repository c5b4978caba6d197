package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import okio.Buffer;
import okio.BufferedSink;
import okio.ForwardingSink;
import okio.Okio;

/**
 * Stands in for a request's body of unknown length.
 *
 * <p>Such a body can often be written just once, and no length shows that a second try is short. So a copy answers for it,
 * and one that says it is one-shot and has left no whole copy fails.
 */
final class Upload extends RequestBody {
    private final RequestBody body;
    private final Buffer copy = new Buffer();
    private Copy state = Copy.UNWRITTEN;

    private enum Copy { UNWRITTEN, PARTIAL, LOST, WHOLE }

    Upload(RequestBody body) {
        this.body = body;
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
        if (state == Copy.WHOLE) {
            sink.writeAll(copy.clone());
            return;
        }
        if (state != Copy.UNWRITTEN && isOneShot()) {
            throw new ProtocolException("the request's one-shot body has already been written");
        }
        state = Copy.PARTIAL;
        copy.clear();
        BufferedSink copying = Okio.buffer(new ForwardingSink(sink) {
            @Override
            public void write(Buffer source, long count) throws IOException {
                if (state == Copy.PARTIAL && copy.size() + count <= Outbox.MAX_WHOLE_BYTES) {
                    source.copyTo(copy, 0, count);
                } else {
                    lose();
                }
                try {
                    super.write(source, count);
                } catch (IOException failure) {
                    // The body may catch this, and return as if it had ended.
                    lose();
                    throw failure;
                }
            }

            /** The sink is its caller's to close. */
            @Override
            public void close() {}
        });
        body.writeTo(copying);
        copying.close();
        if (state == Copy.PARTIAL) {
            state = Copy.WHOLE;
        }
    }

    private void lose() {
        state = Copy.LOST;
        copy.clear();
    }
}
