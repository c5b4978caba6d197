package larkwire;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import okhttp3.Headers;
import okhttp3.ResponseBody;
import okio.Buffer;
import okio.Okio;
import okio.Timeout;

/**
 * The answer of a write with no key, copied as the app's interceptors read it, so that their exact repeat can have it again.
 *
 * <p>Only a failure is given again. A second success would say that the write has been done twice.
 */
final class FailedAnswer implements Trailers.Body {
    private static final long MAX_BYTES = 256 << 10;
    /** How long {@link #close} waits for the rest of a failure. It outlasts a few lost packets. */
    private static final long REST_SECONDS = 5;
    /** OkHttp's own limit on follow-ups. An interceptor that tries until it succeeds would never end. */
    private static final int MAX_REPEATS = 20;
    private static final String GRPC_STATUS = "grpc-status";

    private final okhttp3.Call call;
    private final okhttp3.Response response;
    private final Lock reading = new ReentrantLock();
    /** Null once it is too long, or is no longer wanted. */
    private volatile Buffer copy = new Buffer();
    /** Null until the body has been read to its end. */
    private volatile Headers trailers;
    /** Why it never will be. gRPC clients ask for the trailers after a failed read, and expect an IOException. */
    private volatile IOException failure;
    private int repeats;

    FailedAnswer(okhttp3.Call call, okhttp3.Response response) {
        this.call = call;
        this.response = response;
    }

    /** gRPC fails with a 200, and may say so only in its trailers. */
    static boolean mayBe(okhttp3.Response response) {
        return response.code() >= 400 || response.header("Content-Type", "").startsWith("application/grpc");
    }

    /** The response, for the interceptors to read. */
    okhttp3.Response first() throws IOException {
        if (response.body().contentLength() == 0) {
            // An empty body need not be read or closed.
            readRest();
        }
        return with(this, response.newBuilder());
    }

    /** The response once more, or null unless it was whole and a failure. */
    okhttp3.Response again() throws IOException {
        Buffer whole = copy;
        if (whole == null || trailers == null || !hasFailed() || ++repeats > MAX_REPEATS) {
            return null;
        }
        // As with a response from OkHttp's cache, nothing has come from the network.
        return with(new Replay(whole.clone(), trailers), response.newBuilder().networkResponse(null));
    }

    /** No interceptor can repeat the write any more. */
    void forget() {
        copy = null;
    }

    private okhttp3.Response with(Trailers.Body body, okhttp3.Response.Builder head) throws IOException {
        head.body(ResponseBody.create(response.body().contentType(), response.body().contentLength(), Okio.buffer(body)));
        Trailers.attach(head, call, body);
        return head.build();
    }

    private boolean hasFailed() {
        String grpcStatus = response.header(GRPC_STATUS, trailers == null ? null : trailers.get(GRPC_STATUS));
        return response.code() >= 400 || grpcStatus != null && !grpcStatus.equals("0");
    }

    @Override
    public long read(Buffer sink, long limit) throws IOException {
        reading.lock();
        try {
            long count = response.body().source().read(sink, limit);
            Buffer kept = copy;
            if (count < 0) {
                trailers = trailersAtEnd();
            } else if (kept != null && kept.size() + count <= MAX_BYTES) {
                // A shared segment would hold 8 KiB for each small read.
                sink.copyTo(kept.outputStream(), sink.size() - count, count);
            } else {
                forget();
            }
            return count;
        } catch (IOException failed) {
            failure = failed;
            throw failed;
        } finally {
            reading.unlock();
        }
    }

    /** A network interceptor may have replaced the body, or the whole response, with one that has none. */
    private Headers trailersAtEnd() {
        try {
            return response.trailers();
        } catch (IOException | RuntimeException absent) {
            // Each OkHttp says so with another exception.
            return Headers.of();
        }
    }

    @Override
    public Headers trailers() throws IOException {
        if (trailers == null && failure != null) {
            throw failure;
        }
        return trailers;
    }

    @Override
    public Timeout timeout() {
        return response.body().source().timeout();
    }

    /** An interceptor that retries closes a failure unread. A close during another thread's read is to end that read. */
    @Override
    public void close() {
        if (hasFailed() && reading.tryLock()) {
            try {
                readRest();
            } finally {
                reading.unlock();
            }
        }
        failure = failure == null ? new IOException("closed") : failure;
        response.close();
    }

    private void readRest() {
        if (copy == null || trailers != null) {
            return;
        }
        timeout().deadline(REST_SECONDS, TimeUnit.SECONDS);
        try {
            while (copy != null && trailers == null) {
                read(new Buffer(), MAX_BYTES);
            }
        } catch (IOException cutShort) {
            forget();
        }
    }

    private static final class Replay extends okio.ForwardingSource implements Trailers.Body {
        private final Headers trailers;

        Replay(Buffer content, Headers trailers) {
            super(content);
            this.trailers = trailers;
        }

        @Override
        public Headers trailers() {
            return trailers;
        }
    }
}
