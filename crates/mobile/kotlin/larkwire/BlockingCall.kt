package larkwire

import java.io.IOException
import java.util.Collections
import java.util.WeakHashMap
import java.util.concurrent.locks.LockSupport
import java.util.concurrent.locks.ReentrantLock
import java.util.function.BooleanSupplier
import kotlin.concurrent.thread
import kotlin.concurrent.withLock

/** A thread that waits in the library sees an interrupt this late at most. */
private const val INTERRUPT_POLL_MS = 250L

/** Is asked before each part of a wait. */
fun interface Patience {
    /** How long to wait before it is asked again. If it throws, the request is cancelled. */
    @Throws(IOException::class)
    fun waitMs(): Long
}

/** A [Call] for Java, which cannot call suspending functions. Any thread may close it. */
class BlockingCall(private val call: Call, private val isCancelled: BooleanSupplier) : AutoCloseable {
    private var offset = 0L

    @Volatile
    private var end: ResponseEnd? = null

    init {
        Watcher.add(this)
    }

    @Throws(IOException::class)
    fun head(patience: Patience): ResponseStart = await(patience, call::headWithin)

    /** The next part of the body, or null at its end. */
    @Throws(IOException::class)
    fun read(patience: Patience): ByteArray? {
        if (end != null) return null
        val piece = await(patience) { call.readWithin(offset, it) }
        end = piece.end
        offset += piece.bytes?.size ?: 0
        return piece.bytes
    }

    /** Null once the bytes are taken, or else why the request takes no more. Its response can then still be read. */
    @Throws(IOException::class)
    fun write(bytes: ByteArray, patience: Patience): LarkwireException? = await(patience) { waitMs ->
        try {
            if (call.writeWithin(bytes, waitMs)) return null
            null
        } catch (refusal: RequestException) {
            LarkwireException(refusal)
        }
    }

    /** A writer may cancel its call and then close its sink, before the watcher has looked. */
    fun finish() {
        if (isCancelled.asBoolean) cancel() else ifOpen { call.finish() }
    }

    fun setUrgency(urgency: Int) {
        ifOpen { call.setUrgency(urgency) }
    }

    fun uploaded(): Long = ifOpen { call.uploaded() } ?: 0

    /** There are none until [read] has given null. */
    fun trailers(): List<Header> = end?.trailers.orEmpty()

    /** The handle that the request was sent with, if any, once [head] has returned or failed. */
    fun handle(): Handle? = uninterruptibly { call.paymentHandle() }

    fun challenge(): Challenge? = call.challenge()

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

    private inline fun <T : Any> await(patience: Patience, step: (waitMs: Long) -> T?): T {
        try {
            while (!Thread.currentThread().isInterrupted && !isCancelled.asBoolean) {
                return step(minOf(patience.waitMs(), INTERRUPT_POLL_MS)) ?: continue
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
