package larkwire;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import okhttp3.Headers;
import okhttp3.HttpUrl;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.Protocol;
import okhttp3.RequestBody;
import okhttp3.ResponseBody;
import okio.Buffer;
import okio.GzipSource;
import okio.Okio;
import okio.Source;
import okio.Timeout;

/**
 * Sends an OkHttp client's requests through Larkwire. Add it as the last application interceptor.
 *
 * <p>It follows redirects and unzips responses, as OkHttp would. OkHttp's cache, cookie jar, authenticator,
 * certificate pinner, proxy and network interceptors do not apply to the requests that it takes. To send a
 * payment with its {@link Handle}, tag the request with it.
 *
 * <p>It is in Java because that is the one source form that OkHttp 3, 4 and 5 have in common.
 */
public final class LarkwireInterceptor implements Interceptor {
    /** A request body is copied into memory, so one known to be longer is left to OkHttp. */
    private static final long MAX_BODY_BYTES = 8 << 20;
    private static final int MAX_REDIRECTS = 20;
    private static final Protocol[] PROTOCOLS = {Protocol.HTTP_1_1, Protocol.HTTP_2, Protocol.QUIC};

    private final Client client;
    private final Predicate<HttpUrl> takes;

    /** Takes every https request. */
    public LarkwireInterceptor(Client client) {
        this(client, url -> true);
    }

    /** Takes the https requests whose URL passes {@code takes}. */
    public LarkwireInterceptor(Client client, Predicate<HttpUrl> takes) {
        this.client = client;
        this.takes = takes;
    }

    @Override
    public okhttp3.Response intercept(Chain chain) throws IOException {
        okhttp3.Request request = chain.request();
        for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
            if (!isOurs(request)) {
                return chain.proceed(request);
            }
            okhttp3.Response response = exchange(chain, request);
            request = redirected(response);
            if (request == null) {
                return response;
            }
            response.close();
        }
        throw new ProtocolException("more than " + MAX_REDIRECTS + " redirects");
    }

    private boolean isOurs(okhttp3.Request request) throws IOException {
        boolean fits = request.body() == null || request.body().contentLength() <= MAX_BODY_BYTES;
        boolean isOurs = request.isHttps() && takes.test(request.url()) && request.header("Upgrade") == null && fits;
        if (!isOurs && request.tag(Handle.class) != null) {
            throw new ProtocolException("a payment with a handle is safe only through Larkwire");
        }
        return isOurs;
    }

    private okhttp3.Response exchange(Chain chain, okhttp3.Request request) throws IOException {
        boolean unzips = request.header("Accept-Encoding") == null && request.header("Range") == null;
        okhttp3.Request sent = unzips ? request.newBuilder().header("Accept-Encoding", "gzip").build() : request;
        long sentAt = System.currentTimeMillis();
        BlockingCall call =
                new BlockingCall(client.start(convert(sent, chain.readTimeoutMillis())), chain.call()::isCanceled);
        try {
            Head head = call.head();
            Headers.Builder headers = new Headers.Builder();
            for (Header header : head.getHeaders()) {
                headers.addUnsafeNonAscii(header.getName(), header.getValue());
            }
            Source body = new BodySource(call);
            boolean hasBody = !request.method().equals("HEAD") && head.getStatus() != 204 && head.getStatus() != 304;
            if (unzips && hasBody && "gzip".equalsIgnoreCase(headers.get("Content-Encoding"))) {
                body = new GzipSource(body);
                headers.removeAll("Content-Encoding").removeAll("Content-Length");
            }
            String type = headers.get("Content-Type");
            String length = hasBody ? headers.get("Content-Length") : "0";
            return new okhttp3.Response.Builder()
                    .request(request)
                    .protocol(PROTOCOLS[head.getHttpVersion() - 1])
                    .code(head.getStatus())
                    .message("")
                    .headers(headers.build())
                    .sentRequestAtMillis(sentAt)
                    .receivedResponseAtMillis(System.currentTimeMillis())
                    .body(ResponseBody.create(
                            type == null ? null : MediaType.parse(type),
                            length != null && length.matches("[0-9]{1,18}") ? Long.parseLong(length) : -1,
                            Okio.buffer(body)))
                    .build();
        } catch (IOException | RuntimeException failure) {
            call.close();
            throw failure;
        }
    }

    private static Request convert(okhttp3.Request request, long timeoutMs) throws IOException {
        List<Header> headers = new ArrayList<>();
        for (int index = 0; index < request.headers().size(); index++) {
            headers.add(new Header(request.headers().name(index), request.headers().value(index)));
        }
        Buffer content = new Buffer();
        RequestBody body = request.body();
        if (body != null) {
            body.writeTo(content);
            if (body.contentType() != null && request.header("Content-Type") == null) {
                headers.add(new Header("content-type", body.contentType().toString()));
            }
        }
        return new Request(request.url().toString(), request.method(), headers, content.readByteArray(),
                null, timeoutMs, request.tag(Handle.class), true);
    }

    /** The request that a redirect asks for, if it is one that OkHttp would follow with no body. */
    private static okhttp3.Request redirected(okhttp3.Response response) {
        okhttp3.Request request = response.request();
        String location = response.isRedirect() ? response.header("Location") : null;
        HttpUrl url = location == null ? null : request.url().resolve(location);
        boolean isRead = request.method().equals("GET") || request.method().equals("HEAD");
        if (url == null || !url.isHttps() || (!isRead && response.code() > 303)) {
            return null;
        }
        okhttp3.Request.Builder next = request.newBuilder().url(url).tag(Handle.class, null);
        if (!isRead) {
            next.get().removeHeader("Content-Type").removeHeader("Content-Length").removeHeader("Idempotency-Key");
        }
        if (!url.host().equals(request.url().host()) || url.port() != request.url().port()) {
            next.removeHeader("Authorization").removeHeader("Cookie").removeHeader("Host");
        }
        return next.build();
    }

    private static final class BodySource implements Source {
        private final BlockingCall call;
        private final Buffer unread = new Buffer();

        BodySource(BlockingCall call) {
            this.call = call;
        }

        @Override
        public long read(Buffer sink, long limit) throws IOException {
            byte[] chunk = unread.exhausted() ? call.read() : null;
            if (chunk != null) {
                unread.write(chunk);
            }
            return unread.read(sink, limit);
        }

        @Override
        public Timeout timeout() {
            return Timeout.NONE;
        }

        @Override
        public void close() {
            call.close();
        }
    }
}
