package larkwire;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import okhttp3.Headers;
import okhttp3.HttpUrl;
import okhttp3.Interceptor.Chain;
import okhttp3.MediaType;
import okhttp3.Protocol;
import okhttp3.ResponseBody;
import okio.Buffer;
import okio.ByteString;
import okio.Okio;
import okio.Source;
import okio.Timeout;

/** One request over Larkwire, and the source of its response's body. */
final class Exchange implements Source {
    private static final Pattern OF_THE_CONNECTION =
            Pattern.compile("(?i)host|connection|keep-alive|proxy-connection|transfer-encoding");
    private static final Header KEY_IS_FREE = new Header("larkwire-verdict", "invalid");
    private static final long MAX_KEPT_BYTES = 256 << 10;
    /** How long closing waits for the rest of a body that is to be kept. OkHttp waits as long over HTTP/1.1. */
    private static final long DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LarkwireInterceptor owner;
    private final Chain chain;
    private final EdgeConnection connection;
    private final Events events;
    private final Buffer unread = new Buffer();
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile long deadline;
    private BlockingCall call;
    private volatile IOException failure;
    private long bodyBytes;
    /** While the response is being kept: its entry, its head, and its body so far. */
    private History.Entry keeping;
    private okhttp3.Response head;
    private final Buffer copy = new Buffer();

    /** A whole response, for an interceptor that sends its request again. */
    static final class Kept {
        final okhttp3.Response head;
        final ByteString body;

        Kept(okhttp3.Response head, ByteString body) {
            this.head = head;
            this.body = body;
        }
    }

    Exchange(LarkwireInterceptor owner, Chain chain, EdgeConnection connection, Events events, long deadline) {
        this.owner = owner;
        this.chain = chain;
        this.connection = connection;
        this.events = events;
        this.deadline = deadline;
    }

    static String authority(HttpUrl url) {
        String host = url.host().contains(":") ? "[" + url.host() + "]" : url.host();
        return url.port() == 443 ? host : host + ":" + url.port();
    }

    static okhttp3.Response unauthorized(okhttp3.Request request) {
        okhttp3.Response.Builder head = new okhttp3.Response.Builder().request(request).protocol(Protocol.QUIC);
        return withBody(head.code(401).message("").build(), 0, new Buffer());
    }

    okhttp3.Response run(History history) throws IOException {
        okhttp3.Request request = chain.request();
        Buffer content = new Buffer();
        if (request.body() != null) {
            request.body().writeTo(content);
        }
        ByteString digest = content.sha256();
        History.Entry earlier = history.repeated(request, digest);
        if (earlier != null && earlier.handle == null) {
            return replay(earlier.kept);
        }
        // A redirect's GET inherits the payment's tags.
        Handle handle = earlier != null ? earlier.handle : History.isSafe(request) ? null : request.tag(Handle.class);

        long sentAt = System.currentTimeMillis();
        events.requestSent(request, content.size());
        call = new BlockingCall(
                owner.client().start(convert(request, content.readByteArray(), handle)),
                () -> chain.call().isCanceled() || isLate());
        Head received;
        try {
            received = call.head();
        } catch (IOException failed) {
            call.close();
            RequestException outcome = ((LarkwireException) failed).getOutcome();
            if (outcome instanceof RequestException.OutcomeUnknown) {
                history.note(earlier, request, digest, 0, ((RequestException.OutcomeUnknown) outcome).getHandle());
            } else if (outcome instanceof RequestException.Cancelled) {
                history.note(earlier, request, digest, 0, handle);
            }
            events.responseFailed(failed);
            throw failed;
        }
        // A key that the edge has given back is no reason for doubt, and the next attempt can have a new one.
        boolean isFree = received.getStatus() / 100 == 4 && received.getHeaders().contains(KEY_IS_FREE);
        Handle used = isFree ? null : received.getHandle();
        History.Entry entry = history.note(earlier, request, digest, received.getStatus(), used);
        keeping = entry != null && entry.handle == null ? entry : null;
        try {
            return respond(received, sentAt);
        } catch (IOException | RuntimeException failed) {
            call.close();
            throw failed;
        }
    }

    private okhttp3.Response replay(Kept kept) throws IOException {
        if (kept == null) {
            String reason = "this call has already sent the request, which has no idempotency key and may have run: "
                    + "tag it as a PAYMENT or as REPEATABLE";
            throw new LarkwireException(new RequestException.OutcomeUnknown(Cause.INVALID_REQUEST, reason, null));
        }
        okhttp3.Response again = kept.head.newBuilder().request(chain.request()).build();
        return withBody(again, kept.body.size(), new Buffer().write(kept.body));
    }

    private Request convert(okhttp3.Request request, byte[] content, Handle handle) {
        List<Header> headers = new ArrayList<>();
        for (int index = 0; index < request.headers().size(); index++) {
            if (!OF_THE_CONNECTION.matcher(request.headers().name(index)).matches()) {
                headers.add(new Header(request.headers().name(index), request.headers().value(index)));
            }
        }
        HttpUrl url = request.url().newBuilder().username("").password("").fragment(null).build();
        boolean isPayment = request.tag(LarkwireInterceptor.Kind.class) == LarkwireInterceptor.Kind.PAYMENT;
        return new Request(url.toString(), request.method(), headers, content, null,
                (long) chain.readTimeoutMillis(), handle, isPayment ? Boolean.TRUE : null);
    }

    private okhttp3.Response respond(Head received, long sentAt) throws IOException {
        int status = received.getStatus();
        if (status == 407) {
            throw new ProtocolException("got 407 with no proxy in use");
        }
        Metrics metrics = call.metrics();
        owner.record(chain.call(), metrics);
        connection.reached(metrics);
        Headers.Builder headers = new Headers.Builder();
        for (Header header : received.getHeaders()) {
            headers.addUnsafeNonAscii(header.getName(), header.getValue());
        }
        head = new okhttp3.Response.Builder()
                .request(chain.request())
                .protocol(connection.protocol())
                .handshake(connection.handshake())
                .code(status)
                .message("")
                .headers(headers.build())
                .sentRequestAtMillis(sentAt)
                .receivedResponseAtMillis(System.currentTimeMillis())
                .build();
        events.headReceived(connection, head);

        boolean hasBody = !chain.request().method().equals("HEAD") && status != 204 && status != 304;
        String stated = hasBody ? head.header("Content-Length") : "0";
        long length = stated != null && stated.matches("[0-9]{1,18}") ? Long.parseLong(stated) : -1;
        if (length == 0) {
            // An app need not close an empty body.
            fetch();
        }
        return withBody(head, length, this);
    }

    private static okhttp3.Response withBody(okhttp3.Response head, long length, Source body) {
        String type = head.header("Content-Type");
        MediaType parsed = type == null ? null : MediaType.parse(type);
        return head.newBuilder().body(ResponseBody.create(parsed, length, Okio.buffer(body))).build();
    }

    private boolean isLate() {
        return System.nanoTime() - deadline > 0;
    }

    @Override
    public long read(Buffer sink, long limit) throws IOException {
        if (failure == null && unread.exhausted() && !ended.get()) {
            try {
                // OkHttp stops its call timeout when it hands over a response that has no connection of its own.
                if (isLate()) {
                    throw new InterruptedIOException("timeout");
                }
                fetch();
            } catch (IOException failed) {
                failure = failed instanceof LarkwireException && isLate() ? new InterruptedIOException("timeout") : failed;
                end(failure);
            }
        }
        if (failure != null) {
            throw failure;
        }
        return unread.read(sink, limit);
    }

    private void fetch() throws IOException {
        byte[] chunk = call.read();
        if (chunk == null) {
            if (keeping != null) {
                keeping.kept = new Kept(head, copy.readByteString());
            }
            end(null);
            return;
        }
        bodyBytes += chunk.length;
        unread.write(chunk);
        keeping = bodyBytes <= MAX_KEPT_BYTES ? keeping : null;
        if (keeping != null) {
            copy.write(chunk);
        }
    }

    @Override
    public Timeout timeout() {
        return Timeout.NONE;
    }

    @Override
    public void close() {
        deadline = System.nanoTime() + DRAIN_NANOS;
        try {
            while (keeping != null && !ended.get() && !isLate()) {
                fetch();
            }
        } catch (IOException unfinished) {
            keeping = null;
        }
        // A read on another thread must not take this for the body's end.
        failure = failure == null ? new IOException("closed") : failure;
        end(null);
    }

    private void end(IOException failed) {
        if (ended.compareAndSet(false, true)) {
            owner.record(chain.call(), call.metrics());
            call.close();
            events.bodyEnded(connection, bodyBytes, failed);
        }
    }
}
