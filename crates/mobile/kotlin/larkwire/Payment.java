package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import okhttp3.HttpUrl;
import okhttp3.RequestBody;
import okio.ByteString;

/** The method, URL and body that the app gave a payment. No other write of its call may pass for them. */
final class Payment {
    private static final String ADVICE = ". Fetch a token, or send any other write, in a call of its own. Or send it once the"
            + " payment has got a 4xx, as a new request with the tag REPEATABLE and no key. Give a payment its final URL and"
            + " body, signed or encrypted if need be, before newCall";

    private final okhttp3.Request own;
    /** It is not the app's only under a stored handle that has a {@link Handle#location}. */
    private final HttpUrl url;
    private ByteString content;
    /** Why its one reading has stopped. A second could give only the rest. */
    private Exception failure;
    /** The app's body states no length, and may have been used up before it was first read here. */
    private boolean mayBeSpent;

    Payment(okhttp3.Request own, Handle handle) {
        String location = handle == null ? null : handle.location(own.url().toString());
        this.own = own;
        url = location == null ? own.url() : HttpUrl.parse(location);
    }

    boolean isTargetOf(okhttp3.Request request) {
        return request.method().equals(own.method()) && (request.url().equals(url) || request.url().equals(own.url()));
    }

    /** Where {@code request} is to be redirected to, if it is the payment and that was first sent elsewhere, or null. */
    HttpUrl locationFor(okhttp3.Request request) {
        boolean isOwn = request.method().equals(own.method()) && request.url().equals(own.url());
        return isOwn && !own.url().equals(url) ? url : null;
    }

    void checkTarget(okhttp3.Request write) throws LarkwireException {
        if (!write.method().equals(own.method()) || !write.url().equals(url)) {
            throw Writes.refusal(write, "its call is a payment with another method or URL" + ADVICE);
        }
    }

    /** The payment's bytes, if {@code write} is the payment. The app's body is read once, since it may not last. */
    ByteString contentOf(okhttp3.Request write, Cancellation cancellation) throws IOException {
        checkTarget(write);
        RequestBody body = write.body();
        if (Eligibility.isDuplex(body)) {
            throw Writes.refusal(write, "a payment's body cannot be duplex. Send a stream with no key, tag or handle");
        }
        if (mayBeSpent) {
            throw Writes.refusal(write, "an interceptor has replaced a payment's body, and may have used it up" + ADVICE);
        }
        if (Upload.sourceOf(body) == own.body()) {
            return fixedBy(body, cancellation);
        }
        if (Upload.isOneShot(own.body())) {
            throw Writes.refusal(write, "an interceptor has replaced a payment's one-shot body, which cannot be read twice"
                    + " to compare them" + ADVICE);
        }
        boolean isFirstReading = content == null;
        try {
            if (fixedBy(own.body(), cancellation).equals(Intake.readPayment(body, cancellation))) {
                return content;
            }
        } catch (ProtocolException spent) {
            throw Writes.refusal(write, "an interceptor has replaced a payment's body, and the two cannot both be read ("
                    + spent.getMessage() + "). Give the payment a body that can be read again, such as one of bytes");
        }
        mayBeSpent = isFirstReading && own.body() != null && own.body().contentLength() < 0;
        throw Writes.refusal(write, "its call is a payment with another body" + ADVICE);
    }

    private ByteString fixedBy(RequestBody body, Cancellation cancellation) throws IOException {
        if (failure != null) {
            throw failure instanceof IOException ? (IOException) failure : new IOException(failure);
        }
        try {
            content = content == null ? Intake.readPayment(body, cancellation) : content;
        } catch (IOException | RuntimeException stopped) {
            failure = stopped;
            throw stopped;
        }
        return content;
    }
}
