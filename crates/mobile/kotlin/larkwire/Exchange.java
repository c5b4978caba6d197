package larkwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import okhttp3.Headers;
import okhttp3.HttpUrl;
import okhttp3.Interceptor.Chain;
import okhttp3.MediaType;
import okhttp3.Protocol;
import okhttp3.RequestBody;
import okhttp3.ResponseBody;
import okio.Buffer;
import okio.ByteString;
import okio.Okio;
import okio.Source;

/** One request over Larkwire. */
final class Exchange {
    /** A request with this header is sent as with {@code Request.noIndexing}. */
    static final String NO_INDEXING = "larkwire-no-indexing";
    private static final Pattern NOT_SENT =
            Pattern.compile("(?i)host|connection|keep-alive|proxy-connection|transfer-encoding|" + Places.HEADER + "|" + NO_INDEXING);
    private static final Pattern LENGTH = Pattern.compile("[0-9]{1,18}");
    private static final Header NOT_PROCESSED = new Header("larkwire-verdict", "invalid");
    /** A longer 401 is not known to be whole. */
    private static final long MAX_CHALLENGE_BYTES = 256 << 10;

    private final LarkwireInterceptor owner;
    private final EdgeConnection connection;
    private final Events events;
    private final Writes writes;
    private final Cancellation cancellation;
    private boolean wasKeyed;
    private Challenge challenge;
    /** These are set when the request is admitted. */
    private Write write;
    private Writes.Attempt attempt;
    /** These are set when it leaves. */
    private BlockingCall call;
    private long sentAt;
    /** Null unless the request's body leaves as it is written. */
    private BodySink sink;
    private boolean isDuplex;
    /** Null unless the library reads the request's body itself. */
    private FileBody file;

    Exchange(LarkwireInterceptor owner, EdgeConnection connection, Events events, Writes writes, Cancellation cancellation) {
        this.owner = owner;
        this.connection = connection;
        this.events = events;
        this.writes = writes;
        this.cancellation = cancellation;
    }

    static String authority(HttpUrl url) {
        String host = url.host().contains(":") ? "[" + url.host() + "]" : url.host();
        return url.port() == 443 ? host : host + ":" + url.port();
    }

    /** The part of its URL that is sent. */
    static String urlOf(okhttp3.Request request) {
        return request.url().newBuilder().username("").password("").fragment(null).build().toString();
    }

    /** A response of the interceptor's own, for OkHttp to follow up. */
    static okhttp3.Response standIn(okhttp3.Request request, int status, Headers headers, byte[] body) {
        okhttp3.Response.Builder head = new okhttp3.Response.Builder().request(request).protocol(Protocol.QUIC);
        return withBody(head.code(status).message("").headers(headers).build(), body.length, new Buffer().write(body)).build();
    }

    /** The 401 behind a failure with the cause UNAUTHORIZED. */
    okhttp3.Response unauthorized(okhttp3.Request request) {
        byte[] body = challenge == null ? new byte[0] : challenge.getBody();
        Headers.Builder headers = challenge == null ? new Headers.Builder() : headers(challenge.getHeaders()).newBuilder();
        if (body.length == 0) {
            headers.removeAll("Content-Encoding").removeAll("Content-Length");
        }
        return standIn(request, 401, headers.build(), body);
    }

    static Headers headers(List<Header> received) {
        Headers.Builder headers = new Headers.Builder();
        for (Header header : received) {
            // OkHttp itself reads every value as UTF-8.
            String value = header.isLatin1() ? new String(header.getValue().getBytes(ISO_8859_1), UTF_8) : header.getValue();
            headers.addUnsafeNonAscii(header.getName(), value);
        }
        return headers.build();
    }

    /** What OkHttp may make of its response, which has this status. */
    FollowUp followUp(int status) {
        if (attempt == null) {
            return FollowUp.ANY;
        }
        // A key cannot follow: its handle would then be for a URL that the app has never seen.
        if (attempt.isPayment() || wasKeyed && Writes.keepsMethod(status)) {
            return FollowUp.NONE;
        }
        return attempt.isLast() ? FollowUp.REDIRECT : FollowUp.ANY;
    }

    /** With a null {@code key} it stays as it is. */
    static okhttp3.Request withKey(okhttp3.Request request, String key) {
        if (key == null || key.equals(request.header(Marks.KEY))) {
            return request;
        }
        Headers headers = request.headers().newBuilder().removeAll(Marks.KEY).addUnsafeNonAscii(Marks.KEY, key).build();
        return request.newBuilder().headers(headers).build();
    }

    /** An authenticator closes a 401 unread, so whether that is whole has to be seen first. */
    static okhttp3.Response noteChallenge(Writes.Attempt attempt, okhttp3.Response response) throws IOException {
        if (response.code() == 401 && attempt.mayBeChallenged() && !response.body().source().request(MAX_CHALLENGE_BYTES + 1)) {
            attempt.wasChallenged();
        }
        return response;
    }

    /** {@code appsBody} is the request's from before the network interceptors. */
    okhttp3.Response run(Chain chain, RequestBody appsBody, boolean isFollowUp) throws IOException {
        okhttp3.Request request = chain.request();
        String host = request.header("Host");
        if (host != null && !host.equalsIgnoreCase(authority(request.url()))) {
            throw Writes.refusal(request, "a network interceptor has changed its Host header. Put that host in its URL");
        }
        ResponseStart start;
        try {
            send(chain, appsBody, isFollowUp);
            start = awaitHead();
        } catch (IOException | RuntimeException | Error failed) {
            if (call != null) {
                call.close();
            }
            throw failed;
        }
        Head received = start.getHead();
        wasKeyed = received.getHandle() != null;
        if (isRefusal(received)) {
            attempt.wasRefused(received.getStatus(), received.getHandle());
        } else {
            attempt.wasAnswered(received.getStatus(), received.getHandle());
        }
        try {
            call.tellProgress();
            return noteChallenge(attempt, respond(chain, head(chain, received, start.getMetrics())));
        } catch (IOException failed) {
            call.close();
            throw writes.conclude(failed);
        } catch (RuntimeException failed) {
            call.close();
            throw failed;
        }
    }

    /** Has the request admitted, and sends it with all of a body that is not duplex. */
    private void send(Chain chain, RequestBody appsBody, boolean isFollowUp) throws IOException {
        okhttp3.Request request = chain.request();
        Marks marks = new Marks(request);
        Payment payment = writes.paymentIn(request);
        isDuplex = Eligibility.isDuplex(request.body());
        if (payment != null || request.body() == null) {
            leave(chain, appsBody, isFollowUp, payment == null ? ByteString.EMPTY : payment.contentOf(request, cancellation));
            return;
        }
        try {
            if (isDuplex) {
                leave(chain, appsBody, isFollowUp, null);
                sink.handTo(request.body());
                return;
            }
            boolean isNeededWhole = writes.compares() || writes.isKeyed() || marks.key != null;
            if (request.body() instanceof FileBody && !isNeededWhole) {
                file = (FileBody) request.body();
                leave(chain, appsBody, isFollowUp, null);
                return;
            }
            Intake intake = new Intake(isNeededWhole ? Intake.MAX_WHOLE_BYTES : Intake.SMALL_BYTES, cancellation, () -> {
                leave(chain, appsBody, isFollowUp, null);
                return sink;
            });
            boolean isCopied = Upload.isNeededFor(appsBody);
            ByteString content = intake.take(request.body(), writes.lengthsOf(request), isCopied);
            if (content == null) {
                write.hasEnded(intake.sha256());
            } else {
                leave(chain, appsBody, isFollowUp, content);
            }
        } catch (IOException | RuntimeException failed) {
            if (sink != null && sink.hasTimedOut()) {
                String reason = "the request's body made no progress within the write timeout";
                throw new LarkwireException(new RequestException.OutcomeUnknown(Cause.TIMEOUT, reason, null));
            }
            // A write fails once the call has ended, and its head or its failure says why. What else a body throws is its own.
            if (sink == null || !sink.hasFailed()) {
                throw failed;
            }
        }
    }

    /** With no {@code content}, the body is {@link #file}, or follows through {@link #sink}. */
    private void leave(Chain chain, RequestBody appsBody, boolean isFollowUp, ByteString content) throws IOException {
        okhttp3.Request request = chain.request();
        write = Write.byLarkwire(request, appsBody, content);
        attempt = writes.admit(request, write, isFollowUp);
        sentAt = System.currentTimeMillis();
        events.requestBegan(request);
        boolean isWhole = content != null || file != null;
        if (request.body() != null && isWhole) {
            events.requestBodyEnded(file != null ? file.contentLength() : content.size());
        }
        Urgency urgency = Marks.tag(request, Urgency.class);
        Request converted = convert(chain, content, urgency == null ? null : urgency.get());
        cancellation.check();
        attempt.leaves();
        BodyShape shape = isWhole ? BodyShape.WHOLE : isDuplex ? BodyShape.DUPLEX : BodyShape.UPLOAD;
        UploadListener listener = isDuplex ? null : Marks.tag(request, UploadListener.class);
        call = new BlockingCall(connection.start(converted, shape), shape, chain.readTimeoutMillis(), listener, cancellation::isDue);
        if (urgency != null) {
            urgency.govern(call, converted.getUrgency());
        }
        if (!isWhole) {
            sink = new BodySink(call, chain.writeTimeoutMillis(), events::requestBodyEnded);
        }
    }

    private ResponseStart awaitHead() throws IOException {
        try {
            ResponseStart start = call.head();
            if (isDuplex) {
                cancellation.liftTimeout();
            }
            return start;
        } catch (LarkwireException ended) {
            LarkwireException failed = new LarkwireException(ended.reported(), call.refusalStatus());
            attempt.failed(failed.reported(), call.handle(), failed.getStatus());
            challenge = call.challenge();
            events.responseFailed(failed);
            throw failed;
        } catch (RuntimeException ofTheListener) {
            attempt.failed(new RequestException.Cancelled(), call.handle(), null);
            throw ofTheListener;
        }
    }

    /** A server that is no edge can pass on the verdict of a call of its own. */
    private boolean isRefusal(Head received) {
        if (!received.getHeaders().contains(NOT_PROCESSED)) {
            return false;
        }
        return wasKeyed && received.getHandle().hasLedger() || !owner.client().edges().isEmpty();
    }

    private Request convert(Chain chain, ByteString content, Integer urgency) throws IOException {
        okhttp3.Request request = withKey(chain.request(), attempt.key);
        List<Header> headers = new ArrayList<>();
        for (int index = 0; index < request.headers().size(); index++) {
            String name = request.headers().name(index);
            if (!NOT_SENT.matcher(name).matches()) {
                headers.add(new Header(name, request.headers().value(index)));
            }
        }
        return new Request(urlOf(request), request.method(), headers, content == null ? null : content.toByteArray(), urgency,
                isDuplex ? 0L : chain.readTimeoutMillis(), attempt.handle, attempt.isPayment(), attempt.isRepeatable(),
                owner.eligibility().lists(request.url()), false, null, owner.placeOf(chain, connection.client()),
                false, request.header(NO_INDEXING) != null, MaxSilence.of(request), file == null ? null : file.path());
    }

    private okhttp3.Response head(Chain chain, Head received, Metrics metrics) throws IOException {
        if (received.getStatus() == 407) {
            throw new ProtocolException("got 407 with no proxy in use");
        }
        owner.record(chain.call(), metrics);
        connection.reached(metrics);
        return new okhttp3.Response.Builder()
                .request(chain.request())
                .protocol(connection.protocol())
                .handshake(connection.handshake())
                .code(received.getStatus())
                .message("")
                .headers(headers(received.getHeaders()))
                .sentRequestAtMillis(sentAt)
                .receivedResponseAtMillis(System.currentTimeMillis())
                .build();
    }

    private okhttp3.Response respond(Chain chain, okhttp3.Response head) throws IOException {
        events.headReceived(connection, head);
        BodySource.Listener listener = new BodySource.Listener() {
            @Override
            public IOException failed(IOException failure) {
                return writes.conclude(failure);
            }

            @Override
            public void ended(long bodyBytes, IOException failure) {
                owner.record(chain.call(), call.metrics());
                events.bodyEnded(connection, bodyBytes, failure);
            }
        };
        boolean hasBody = !chain.request().method().equals("HEAD") && head.code() != 204 && head.code() != 304;
        String stated = hasBody ? head.header("Content-Length") : "0";
        long length = stated != null && LENGTH.matcher(stated).matches() ? Long.parseLong(stated) : -1;
        BodySource body = new BodySource(call, cancellation, listener);
        if (length == 0 && !isDuplex) {
            // An app need not close an empty body.
            body.read(new Buffer(), 0);
        }
        okhttp3.Response.Builder response = withBody(head, length, body);
        Trailers.attach(response, chain.call(), body);
        return response.build();
    }

    private static okhttp3.Response.Builder withBody(okhttp3.Response head, long length, Source body) {
        String type = head.header("Content-Type");
        MediaType parsed = type == null ? null : MediaType.parse(type);
        return head.newBuilder().body(ResponseBody.create(parsed, length, Okio.buffer(body)));
    }
}
