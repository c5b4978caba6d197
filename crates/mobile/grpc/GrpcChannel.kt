// Lets the stubs of grpc-java and grpc-kotlin use an OkHttpClient, and so Larkwire. Copy this file into the app.
// It needs OkHttp 4 or 5, and grpc-stub. Square's Wire takes an OkHttpClient by itself.
package larkwire.grpc

import com.google.common.util.concurrent.MoreExecutors
import io.grpc.CallOptions
import io.grpc.Channel
import io.grpc.ClientCall
import io.grpc.Context
import io.grpc.Contexts
import io.grpc.Metadata
import io.grpc.MethodDescriptor
import io.grpc.Status
import io.grpc.StatusRuntimeException
import java.io.IOException
import java.net.URLDecoder
import java.util.concurrent.Executors
import java.util.concurrent.ScheduledThreadPoolExecutor
import java.util.concurrent.ThreadFactory
import java.util.concurrent.TimeUnit
import java.util.concurrent.locks.ReentrantLock
import kotlin.concurrent.withLock
import okhttp3.Call
import okhttp3.Callback
import okhttp3.Headers
import okhttp3.HttpUrl.Companion.toHttpUrl
import okhttp3.MediaType.Companion.toMediaType
import okhttp3.Request
import okhttp3.RequestBody
import okhttp3.RequestBody.Companion.toRequestBody
import okhttp3.Response
import okio.Buffer
import okio.BufferedSink
import okio.BufferedSource
import okio.ByteString.Companion.decodeBase64
import okio.ByteString.Companion.toByteString

/**
 * A channel whose calls are those of [calls], with its interceptors and timeouts. It neither retries nor compresses.
 *
 * A failure of the network is `UNAVAILABLE`, and its cause says whether the call may have run.
 */
class GrpcChannel(private val calls: Call.Factory, baseUrl: String) : Channel() {
    private val base = baseUrl.toHttpUrl()

    override fun authority(): String = base.toUri().rawAuthority

    override fun <S, R> newCall(method: MethodDescriptor<S, R>, options: CallOptions): ClientCall<S, R> {
        require(options.credentials == null) { "GrpcChannel takes no CallCredentials: add the header in an OkHttp interceptor" }
        val url = base.newBuilder().addPathSegments(method.fullMethodName).build()
        return GrpcCall(calls, Request.Builder().url(url).tag(options.getOption(TAG)), method, options)
    }

    companion object {
        /** The request's tag, such as a payment's handle: `stub.withOption(GrpcChannel.TAG, handle)`. */
        @JvmField
        val TAG: CallOptions.Key<Any> = CallOptions.Key.create("okhttp-tag")
    }
}

private val GRPC = "application/grpc".toMediaType()

/** grpc-java's own defaults. */
private const val READY_BELOW_BYTES = 32 shl 10
private const val MAX_INBOUND_BYTES = 4 shl 20

/** A stream whose writer ignores `isReady` fails once this much waits. */
private const val MAX_WAITING_BYTES = 8 shl 20

private const val TAKEN_BODY = "a stream's messages can be read only once: interceptors must leave a body alone where isDuplex() is true"

private val daemons = ThreadFactory { Thread(it, "larkwire grpc").apply { isDaemon = true } }
private val workers = Executors.newCachedThreadPool(daemons)
private val deadlines = ScheduledThreadPoolExecutor(1, daemons).apply { removeOnCancelPolicy = true }

private class GrpcCall<S, R>(
    private val calls: Call.Factory,
    private val request: Request.Builder,
    private val method: MethodDescriptor<S, R>,
    private val options: CallOptions,
) : ClientCall<S, R>(), Callback {
    private val isUnary = method.type == MethodDescriptor.MethodType.UNARY
    private val parent = Context.current()
    private val events = MoreExecutors.newSequentialExecutor(parent.fixedContextExecutor(options.executor ?: workers))
    private val writes = MoreExecutors.newSequentialExecutor(workers)
    private lateinit var listener: Listener<R>
    private var context: Context.CancellableContext? = null

    /** Only [events] use it. It replaces a status that is already on its way, since the listener has missed a message. */
    private var listenerFailure: Status? = null

    /** It guards all that follows. */
    private val lock = ReentrantLock()
    private val changed = lock.newCondition()
    private val outbox = Buffer()

    /** Those of the outbox, and those that are being written. */
    private var waitingBytes = 0L
    private var wantedMessages = 0L
    private var sink: BufferedSink? = null
    private var hasHadSink = false
    private var call: Call? = null
    private var isHalfClosed = false
    private var isClosed = false

    override fun start(listener: Listener<R>, headers: Metadata) {
        this.listener = listener
        request.headers(headers.toHeaders()).header("te", "trailers").header("accept-encoding", "identity")
        val own = options.deadline?.let { parent.withDeadline(it, deadlines) } ?: parent.withCancellation()
        context = own
        own.addListener({ close(Contexts.statusFromCancelled(it)!!) }, MoreExecutors.directExecutor())
        if (!method.type.clientSendsOneMessage()) {
            tell { onReady() }
            enqueue(Duplex())
        }
    }

    override fun isReady() = lock.withLock { !isClosed && !isHalfClosed && waitingBytes < READY_BELOW_BYTES }

    override fun sendMessage(message: S) {
        val bytes = method.streamRequest(message).use { it.readBytes() }
        lock.withLock {
            check(!isHalfClosed) { "the call was half-closed" }
            if (bytes.size > (options.maxOutboundMessageSize ?: Int.MAX_VALUE)) {
                close(Status.RESOURCE_EXHAUSTED.withDescription("a message of ${bytes.size} bytes is over maxOutboundMessageSize"))
            } else if (waitingBytes > MAX_WAITING_BYTES) {
                close(Status.RESOURCE_EXHAUSTED.withDescription("over 8 MiB of messages wait to be sent: send only while isReady"))
            }
            if (isClosed) return
            outbox.writeByte(0).writeInt(bytes.size).write(bytes)
            waitingBytes += 5 + bytes.size
            if (sink != null) writes.execute(::flush)
        }
    }

    /** A single message goes as a whole body, which can be a payment, and can move to another edge. */
    override fun halfClose() = lock.withLock {
        check(!isHalfClosed) { "the call was half-closed" }
        isHalfClosed = true
        if (method.type.clientSendsOneMessage()) enqueue(outbox.readByteString().toRequestBody(GRPC)) else writes.execute(::flush)
    }

    override fun request(messages: Int) = lock.withLock {
        wantedMessages += messages
        changed.signal()
    }

    override fun cancel(message: String?, cause: Throwable?) {
        if (context != null) close(Status.CANCELLED.withDescription(message).withCause(cause))
    }

    private fun enqueue(body: RequestBody): Unit = lock.withLock {
        if (isClosed) return
        context?.deadline?.let { request.header("grpc-timeout", timeout(it.timeRemaining(TimeUnit.MILLISECONDS) + 1)) }
        val made = calls.newCall(request.post(body).build())
        call = made
        // A stream would keep one of the dispatcher's few places. But the order of latest values is that of its queue.
        if (isUnary || made.request().header("larkwire-latest") != null) made.enqueue(this) else workers.execute { execute(made) }
    }

    private fun execute(call: Call) = try {
        onResponse(call, call.execute())
    } catch (failure: IOException) {
        onFailure(call, failure)
    } catch (failure: Throwable) {
        close(Status.INTERNAL.withDescription("an interceptor has thrown").withCause(failure))
    }

    private inner class Duplex : RequestBody() {
        override fun contentType() = GRPC

        override fun isDuplex() = true

        override fun isOneShot() = true

        override fun writeTo(sink: BufferedSink) {
            lock.withLock {
                if (hasHadSink) {
                    // Cancelling first keeps an interceptor that swallows this from sending an empty stream as the whole.
                    close(Status.INTERNAL.withDescription(TAKEN_BODY))
                    throw IOException(TAKEN_BODY)
                }
                hasHadSink = true
                this@GrpcCall.sink = sink
            }
            writes.execute(::flush)
        }
    }

    private fun flush() {
        val batch = Buffer()
        val (open, isLast) = lock.withLock {
            val open = sink ?: return
            batch.writeAll(outbox)
            if (isHalfClosed) sink = null
            if (isClosed) return
            open to isHalfClosed
        }
        try {
            val written = open.writeAll(batch)
            if (isLast) open.close() else open.flush()
            lock.withLock {
                val wasReady = isReady
                waitingBytes -= written
                if (!wasReady && isReady) tell { onReady() }
            }
        } catch (_: IOException) {
            // The response, or its failure, gives the status.
            lock.withLock { sink = null }
        }
    }

    override fun onFailure(call: Call, e: IOException) = close(Status.UNAVAILABLE.withDescription(e.message).withCause(e))

    override fun onResponse(call: Call, response: Response) {
        try {
            response.use(::read)
        } catch (failure: IOException) {
            onFailure(call, failure)
        } catch (failure: StatusRuntimeException) {
            close(failure.status)
        } catch (failure: RuntimeException) {
            close(Status.INTERNAL.withDescription("the response cannot be read").withCause(failure))
        }
    }

    private fun read(response: Response) {
        val sent = response.networkResponse?.request?.body
        if (!method.type.clientSendsOneMessage() && sent?.isDuplex() == false) return close(Status.INTERNAL.withDescription(TAKEN_BODY))
        if (response.header("grpc-status") != null) return close(response.headers.toStatus(), response.headers.toMetadata())
        if (response.code != 200 || !response.header("content-type").orEmpty().startsWith(GRPC.toString())) {
            return close(statusOf(response.code).withDescription("HTTP ${response.code}, and no gRPC"), response.headers.toMetadata())
        }
        tell { onHeaders(response.headers.toMetadata()) }
        val source = response.body!!.source()
        while (!source.exhausted()) {
            val message = readMessage(source)
            lock.withLock {
                while (wantedMessages == 0L && !isClosed) changed.awaitUninterruptibly()
                if (isClosed) return
                wantedMessages--
            }
            tell { onMessage(message) }
        }
        val trailers = response.trailers()
        // A whole call is not to look cancelled to OkHttp's event listener.
        lock.withLock { if (method.type.clientSendsOneMessage()) call = null }
        close(trailers.toStatus(), trailers.toMetadata())
    }

    private fun readMessage(source: BufferedSource): R {
        val isCompressed = source.readByte().toInt() != 0
        val length = source.readInt().toUInt().toLong()
        if (isCompressed) throw Status.INTERNAL.withDescription("the server has compressed a message unasked").asRuntimeException()
        if (length > (options.maxInboundMessageSize ?: MAX_INBOUND_BYTES)) {
            throw Status.RESOURCE_EXHAUSTED.withDescription("a message of $length bytes is over maxInboundMessageSize").asRuntimeException()
        }
        return method.parseResponse(source.readByteArray(length).inputStream())
    }

    private fun tell(event: Listener<R>.() -> Unit): Unit = lock.withLock {
        if (isClosed) return
        events.execute {
            try {
                if (listenerFailure == null) listener.event()
            } catch (failure: Throwable) {
                listenerFailure = Status.CANCELLED.withDescription("the listener has thrown").withCause(failure)
                close(Status.CANCELLED)
            }
        }
    }

    private fun close(status: Status, trailers: Metadata = Metadata()) {
        // A server whose copy of the deadline passes may only reset the stream.
        val isLate = status.code in setOf(Status.Code.UNAVAILABLE, Status.Code.CANCELLED) && context?.deadline?.isExpired == true
        lock.withLock {
            if (isClosed) return
            isClosed = true
            outbox.clear()
            changed.signal()
            call?.cancel()
        }
        context?.cancel(null)
        val outcome = if (isLate) Status.DEADLINE_EXCEEDED.withCause(status.cause) else status
        events.execute { listener.onClose(listenerFailure ?: outcome, trailers) }
    }
}

/** The value has at most eight digits. */
private fun timeout(millis: Long) = if (millis < 100_000_000) "${maxOf(millis, 1)}m" else "${minOf(millis / 1000, 99_999_999)}S"

/** gRPC's own table, for a response that has no status of its own. */
private fun statusOf(http: Int) = when (http) {
    400 -> Status.INTERNAL
    401 -> Status.UNAUTHENTICATED
    403 -> Status.PERMISSION_DENIED
    404 -> Status.UNIMPLEMENTED
    429, 502, 503, 504 -> Status.UNAVAILABLE
    else -> Status.UNKNOWN
}

private fun Headers.toStatus(): Status {
    val code = get("grpc-status")?.toIntOrNull() ?: return Status.UNKNOWN.withDescription("the response has no grpc-status")
    val message = get("grpc-message")?.let { runCatching { URLDecoder.decode(it.replace("+", "%2B"), "UTF-8") }.getOrDefault(it) }
    return Status.fromCodeValue(code).withDescription(message)
}

private fun textKey(name: String) = Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER)

private fun binaryKey(name: String) = Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER)

private fun Metadata.toHeaders() = Headers.Builder().also { headers ->
    for (name in keys()) {
        if (name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
            getAll(binaryKey(name))?.forEach { headers.add(name, it.toByteString().base64().trimEnd('=')) }
        } else {
            getAll(textKey(name))?.forEach { headers.add(name, it) }
        }
    }
}.build()

private val METADATA_NAME = Regex("(?!grpc-status$|grpc-message$)[0-9a-z_.-]+")

private fun Headers.toMetadata() = Metadata().also { metadata ->
    for ((name, value) in this) {
        if (!METADATA_NAME.matches(name)) continue
        if (name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
            value.split(',').mapNotNull { it.decodeBase64() }.forEach { metadata.put(binaryKey(name), it.toByteArray()) }
        } else {
            metadata.put(textKey(name), value)
        }
    }
}
