package larkwire;

import java.io.IOException;
import java.util.Objects;
import larkwire.LarkwireInterceptor.Kind;
import okhttp3.RequestBody;
import okio.ByteString;

/** One request of an OkHttp call, with what tells it from the call's others. */
final class Outgoing {
    static final String KEY = "Idempotency-Key";
    private static final ByteString OF_NOTHING = ByteString.EMPTY.sha256();

    final okhttp3.Request request;
    /** The app's own object, from before the network interceptors. */
    private final RequestBody body;
    /** Of the body as sent. Null if Larkwire does not send it. */
    private final ByteString digest;
    final boolean isRead;
    /** A 307 or 308 has led to it, so its path is not its sender's. */
    boolean isRedirected;

    Outgoing(okhttp3.Request request, RequestBody body, ByteString digest) {
        this.request = request;
        this.body = body;
        this.digest = digest;
        isRead = LarkwireKt.isRead(request.method());
    }

    Outgoing withoutPaymentMarks() {
        Kind kind = is(Kind.REPEATABLE) ? Kind.REPEATABLE : null;
        okhttp3.Request.Builder bare = request.newBuilder().removeHeader(KEY).tag(Handle.class, null);
        if (request.tag() instanceof Handle || request.tag() == Kind.PAYMENT) {
            bare.tag(null);
        }
        return as(bare.tag(Kind.class, kind));
    }

    /** Whether {@code other} has a payment's tag that this lacks. */
    boolean lacksTagOf(Outgoing other) {
        return !isRead && handle() == null && (other.handle() != null || !other.isRead && other.is(Kind.PAYMENT) && !is(Kind.PAYMENT));
    }

    Outgoing withTagsOf(Outgoing other) {
        okhttp3.Request.Builder tagged = request.newBuilder().tag(Handle.class, other.handle());
        return as(tagged.tag(Kind.class, other.tag(Kind.class)));
    }

    Outgoing withHandle(Handle handle) {
        return as(request.newBuilder().tag(Handle.class, handle));
    }

    private Outgoing as(okhttp3.Request.Builder changed) {
        Outgoing copy = new Outgoing(changed.build(), body, digest);
        copy.isRedirected = isRedirected;
        return copy;
    }

    boolean isLeftToOkHttp() {
        return digest == null;
    }

    boolean is(Kind kind) {
        return tag(Kind.class) == kind;
    }

    /** A redirect's GET inherits a payment's tags, and has no use for them. */
    Handle handle() {
        return isRead ? null : tag(Handle.class);
    }

    /** The key that the app has given it, or null. */
    String key() {
        return isRead ? null : handle() != null ? handle().key() : request.header(KEY);
    }

    boolean isMarkedAsPayment() {
        return key() != null || !isRead && is(Kind.PAYMENT);
    }

    boolean mayRunTwice() {
        return isRead || is(Kind.REPEATABLE) && handle() == null;
    }

    boolean hasPathOf(Outgoing other) {
        return request.method().equals(other.request.method()) && path().equals(other.path());
    }

    boolean hasBytesOf(Outgoing other) {
        return digest != null && digest.equals(other.digest);
    }

    boolean equalsAsSent(Outgoing other) {
        return hasPathOf(other) && hasBytesOf(other) && request.url().equals(other.request.url());
    }

    /** Unrelated requests often have no body, so that is no likeness. */
    boolean sharesBodyWith(Outgoing other) {
        boolean isEmpty = OF_NOTHING.equals(digest) || OF_NOTHING.equals(other.digest);
        return !isEmpty && (hasBodyObjectOf(other) || hasBytesOf(other));
    }

    /** Whether an interceptor that gave {@code other} a new base URL, or else a new body, could have made this. */
    boolean resembles(Outgoing other) {
        return hasBodyObjectOf(other) || sharesBodyWith(other) || endsWithPathOf(other);
    }

    /** The same, by more than an empty body or the root. Those are enough to hold a request back, but not to give it a key. */
    boolean mayTakeKeyOf(Outgoing other) {
        return !isEmpty() && sharesBodyWith(other) || namesPathOf(other);
    }

    /** Any path with a final slash ends with the root. */
    boolean namesPathOf(Outgoing other) {
        return other.path().equals("/") ? hasPathOf(other) : endsWithPathOf(other);
    }

    boolean endsWithPathOf(Outgoing other) {
        return request.method().equals(other.request.method()) && path().endsWith(other.path());
    }

    /** {@code newBuilder()} copies tags and headers, also into a request that is about something else. */
    boolean hasMarksOf(Outgoing other) {
        return isMarkedAsPayment() && other.isMarkedAsPayment() && Objects.equals(key(), other.key());
    }

    /** Whether it may be {@code other} with its body left as it was. Unrelated requests can share an empty one. */
    boolean hasBodyObjectOf(Outgoing other) {
        boolean isOneBody = body == other.body && (body != null || !isRead && request.method().equals(other.request.method()));
        return isOneBody && (is(Kind.REPEATABLE) == other.is(Kind.REPEATABLE) || !isEmpty());
    }

    private boolean isEmpty() {
        try {
            return body == null || OF_NOTHING.equals(digest) || body.contentLength() == 0;
        } catch (IOException unknown) {
            return false;
        }
    }

    /** OkHttp files the argument of {@code tag(Object)} under Object. */
    private <T> T tag(Class<T> type) {
        T typed = request.tag(type);
        return typed == null && type.isInstance(request.tag()) ? type.cast(request.tag()) : typed;
    }

    private String path() {
        return request.url().encodedPath();
    }
}
