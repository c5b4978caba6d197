package larkwire;

import okhttp3.Headers;
import okhttp3.HttpUrl;
import okhttp3.RequestBody;
import okio.ByteString;

/** A write as it is about to leave. */
final class Write {
    private final String method;
    private final HttpUrl url;
    private final Headers headers;
    /** From before the network interceptors, which often wrap it anew on each pass. */
    private final RequestBody body;
    /** Of the body's bytes. Null until all of them have been seen. */
    private volatile ByteString digest;
    private final boolean isByLarkwire;

    private Write(okhttp3.Request request, RequestBody body, ByteString digest, boolean isByLarkwire) {
        method = request.method();
        url = request.url();
        headers = request.headers();
        this.body = body;
        this.digest = digest;
        this.isByLarkwire = isByLarkwire;
    }

    /** A body that leaves as it is written has no {@code content}. */
    static Write byLarkwire(okhttp3.Request request, RequestBody body, ByteString content) {
        return new Write(request, body, content == null ? null : content.sha256(), true);
    }

    static Write byOkHttp(okhttp3.Request request, RequestBody body, ByteString content) {
        return new Write(request, body, content == null ? null : content.sha256(), false);
    }

    /** Its body has left as it was written, to its end. */
    void hasEnded(ByteString sha256) {
        digest = sha256;
    }

    boolean isByLarkwire() {
        return isByLarkwire;
    }

    boolean hasSafeMethod() {
        return Marks.isSafe(method);
    }

    boolean has(RequestBody other) {
        return body == other;
    }

    boolean hasTargetOf(okhttp3.Request request) {
        return method.equals(request.method()) && url.equals(request.url());
    }

    /** Whether that is certain. An {@link Upload} holds the same one-shot body to its first bytes. */
    boolean hasBytesOf(Write other) {
        return digest != null && other.digest != null ? digest.equals(other.digest) : body == other.body && Upload.isOneShot(body);
    }

    /** Whether a server could not tell the two apart. */
    boolean isExactly(Write other) {
        return repeats(other) && headers.equals(other.headers);
    }

    /** Whatever its headers say. */
    boolean repeats(Write other) {
        boolean hasItsBody = digest != null && other.digest != null ? digest.equals(other.digest) : body == other.body;
        return hasItsBody && method.equals(other.method) && url.equals(other.url);
    }
}
