package larkwire

import java.io.IOException
import java.io.InterruptedIOException
import java.util.Collections
import java.util.WeakHashMap
import java.util.concurrent.TimeUnit
import java.util.concurrent.locks.LockSupport
import java.util.concurrent.locks.ReentrantLock
import java.util.function.BooleanSupplier
import kotlin.concurrent.thread
import kotlin.concurrent.withLock
import okio.Timeout

/** A thread that waits in the library sees an interrupt this late at most. */
private const val INTERRUPT_POLL_MS = 250L
private const val PROGRESS_POLL_MS = 50L
private const val NO_LIMIT = Long.MAX_VALUE

/** How long a read or a write may wait. */
private fun Timeout.limitMs(): Long {
    val limit = if (timeoutNanos() == 0L) NO_LIMIT else timeoutNanos()
    val nanos = if (hasDeadline()) minOf(limit, deadlineNanoTime() - System.nanoTime()) else limit
    return if (nanos <= 0) 0 else TimeUnit.NANOSECONDS.toMillis(nanos) + 1
}

/**
 * A [Call] for Java, which cannot call suspending functions. Any thread may close it.
 *
 * Its timeouts add up the library's waits that brought nothing, so the time that the app spends suspended is not counted.
 * The [listener] is told of the upload whenever the call's thread waits for it, and so needs no thread of its own.
 */
class BlockingCall(
    private val call: Call,
    private val shape: BodyShape,
    readTimeoutMs: Long,
    private val listener: UploadListener?,
    private val isCancelled: BooleanSupplier,
) : AutoCloseable {
    private val readLimitMs = if (readTimeoutMs == 0L) NO_LIMIT else readTimeoutMs
    private var offset = 0L
    private var told = 0L

    /** Until the request's body has ended, a server may rightly be quiet. */
    @Volatile
    private var isWriting = shape != BodyShape.WHOLE

    @Volatile
    private var end: ResponseEnd? = null

    init {
        Watcher.add(this)
    }

    @Throws(IOException::class)
    fun head(): ResponseStart {
        // The library keeps the deadline of a request that it was given whole.
        val quietLimitMs = if (shape == BodyShape.WHOLE) NO_LIMIT else readLimitMs
        return await(NO_LIMIT, quietLimitMs, tellsProgress = true, call::headWithin)
    }

    /** The next part of the body, or null at its end. */
    @Throws(IOException::class)
    fun read(timeout: Timeout): ByteArray? {
        if (end != null) return null
        val piece = await(timeout.limitMs(), readLimitMs, tellsProgress = false) { call.readWithin(offset, it) }
        end = piece.end
        offset += piece.bytes?.size ?: 0
        return piece.bytes
    }

    /** Null once the bytes are taken, or else why the request takes no more. Its response can then still be read. */
    @Throws(IOException::class)
    fun write(bytes: ByteArray, timeout: Timeout): LarkwireException? = await(timeout.limitMs(), NO_LIMIT, tellsProgress = true) { waitMs ->
        try {
            if (call.writeWithin(bytes, waitMs)) return null
            null
        } catch (refusal: RequestException) {
            isWriting = false
            LarkwireException(refusal)
        }
    }

    /** A writer may cancel its call and then close its sink, before the watcher has looked. */
    fun finish() {
        if (isCancelled.asBoolean) cancel() else ifOpen { call.finish() }
        isWriting = false
    }

    fun setUrgency(urgency: Int) {
        ifOpen { call.setUrgency(urgency) }
    }

    fun tellProgress() {
        if (listener == null) return
        val uploaded = uploaded()
        if (uploaded > told) {
            told = uploaded
            listener.onUploaded(uploaded)
        }
    }

    /** There are none until [read] has given null. */
    fun trailers(): List<Header> = end?.trailers.orEmpty()

    /** The handle that the request was sent with, if any, once [head] has returned or failed. */
    fun handle(): Handle? = uninterruptibly { call.paymentHandle() }

    fun challenge(): Challenge? = call.challenge()

    fun refusalStatus(): Int? = call.refusalStatus()

    fun metrics(): Metrics? = end?.metrics ?: call.metrics()

    @Synchronized
    override fun close() {
        Watcher.remove(this)
        if (end == null) cancel()
        call.close()
    }

    fun cancel() {
        ifOpen { call.cancel() }
    }

    private inline fun <T> ifOpen(step: () -> T): T? = synchronized(this) { if (call.uniffiIsDestroyed) null else step() }

    private fun uploaded(): Long = ifOpen { call.uploaded() } ?: 0

    /** [quietLimitMs] runs while the request's body has ended and stands still. A failure cancels the request. */
    private inline fun <T : Any> await(limitMs: Long, quietLimitMs: Long, tellsProgress: Boolean, step: (waitMs: Long) -> T?): T {
        val pollMs = if (tellsProgress && listener != null) PROGRESS_POLL_MS else INTERRUPT_POLL_MS
        var leftMs = limitMs
        var quietLeftMs = quietLimitMs
        var uploadedBefore = 0L
        try {
            while (!Thread.currentThread().isInterrupted && !isCancelled.asBoolean) {
                if (tellsProgress) tellProgress()
                if (leftMs <= 0) throw InterruptedIOException("timeout")
                if (quietLeftMs <= 0) {
                    throw RequestException.OutcomeUnknown(Cause.TIMEOUT, "the response made no progress for $quietLimitMs ms", null)
                }
                val wasWriting = isWriting
                val waitMs = minOf(leftMs, quietLeftMs, pollMs)
                step(waitMs)?.let { return it }
                val uploaded = uploaded()
                leftMs -= waitMs
                quietLeftMs = if (wasWriting || uploaded > uploadedBefore) quietLimitMs else quietLeftMs - waitMs
                uploadedBefore = uploaded
            }
            throw RequestException.Cancelled()
        } catch (failure: Exception) {
            cancel()
            if (call.uniffiIsDestroyed) throw LarkwireException(RequestException.Cancelled())
            throw if (failure is RequestException) LarkwireException(failure) else failure
        }
    }

    /**
     * OkHttp gives an interceptor no callback for cancellation, so one thread looks at all open calls, while there are any.
     * It is not a shared pool's, since an app may block all of that in the very calls that are to end.
     */
    private object Watcher {
        /** A call that the app has lost is not kept. */
        private val open: MutableSet<BlockingCall> = Collections.newSetFromMap(WeakHashMap())
        private val lock = ReentrantLock()
        private val hasCalls = lock.newCondition()

        init {
            thread(name = "larkwire cancel", isDaemon = true) {
                while (true) {
                    cancelThoseDue()
                    LockSupport.parkNanos(CANCEL_POLL_MS * 1_000_000)
                }
            }
        }

        fun add(call: BlockingCall) = lock.withLock {
            open += call
            hasCalls.signal()
        }

        fun remove(call: BlockingCall) = lock.withLock { open -= call }

        private fun cancelThoseDue() {
            val calls = lock.withLock {
                if (open.isEmpty()) hasCalls.awaitUninterruptibly()
                ArrayList(open)
            }
            for (call in calls.filter { it.isCancelled.asBoolean }) {
                call.cancel()
                remove(call)
            }
        }
    }
}
