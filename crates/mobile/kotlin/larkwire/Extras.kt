// Kotlin conveniences over the generated bindings. Copy this folder into the app beside them.
package larkwire

import java.io.IOException
import java.io.InterruptedIOException
import java.lang.ref.WeakReference
import java.net.Proxy
import java.net.ProxySelector
import java.net.URI
import java.security.KeyStore
import java.util.concurrent.ScheduledThreadPoolExecutor
import java.util.function.BooleanSupplier
import java.util.function.LongSupplier
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.io.encoding.Base64
import kotlin.time.Duration.Companion.nanoseconds
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Job
import kotlinx.coroutines.SupervisorJob
import kotlinx.coroutines.TimeoutCancellationException
import kotlinx.coroutines.asCoroutineDispatcher
import kotlinx.coroutines.async
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import kotlinx.coroutines.withTimeoutOrNull

private fun platformTrust(): X509TrustManager {
    val factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm())
    factory.init(null as KeyStore?)
    return factory.trustManagers.filterIsInstance<X509TrustManager>().first()
}

/** The certificates that the platform's default trust manager accepts, for [Config.rootPem]. */
fun platformRoots(): String = platformTrust().acceptedIssuers.joinToString("") {
    "-----BEGIN CERTIFICATE-----\n${Base64.Pem.encode(it.encoded)}\n-----END CERTIFICATE-----\n"
}

/** Tells the library where the system has a proxy. */
internal object SystemProxy : ProxyLookup {
    init {
        setProxyLookup(this)
    }

    fun installed(bypass: Boolean) = bypass

    override fun hasProxy(origin: String) = names(ProxySelector.getDefault(), origin)

    @JvmStatic
    @JvmName("names")
    fun names(selector: ProxySelector?, origin: String): Boolean {
        // Like OkHttp, it goes direct to a host that `URI` cannot read.
        val uri = runCatching { URI(origin) }.getOrNull()?.takeIf { it.host != null } ?: return false
        return (selector?.select(uri)?.firstOrNull() ?: Proxy.NO_PROXY).type() != Proxy.Type.DIRECT
    }
}

/** The response's body, as it comes. If the collector stops early, the request is cancelled. */
fun Call.body(): Flow<ByteArray> = flow {
    try {
        var offset = 0L
        while (true) {
            val chunk = read(offset) ?: break
            offset += chunk.size
            emit(chunk)
        }
    } finally {
        cancel()
    }
}

/** Writes each of [pieces] to a call from [Client.open], and finishes it. If they fail or are cancelled, so is the request. */
suspend fun Call.writeAll(pieces: Flow<ByteArray>) {
    try {
        pieces.collect { write(it) }
        finish()
    } catch (failure: Throwable) {
        cancel()
        throw failure
    }
}

/** Whether the client is offline: now, and at each change. */
fun Client.offline(): Flow<Boolean> = flow {
    var state = isOffline()
    while (true) {
        emit(state)
        state = !state
        untilOffline(state)
    }
}

/** How OkHttp and Retrofit see a failed request. [outcome] says whether it may have run. */
class LarkwireException(val outcome: RequestException) : IOException(outcome.toString(), outcome)

internal const val CANCEL_POLL_MS = 50L

/** Waits for [step] on a thread that cannot suspend. */
private fun <T> blocking(step: suspend CoroutineScope.() -> T): T = try {
    runBlocking(block = step)
} catch (outcome: RequestException) {
    throw LarkwireException(outcome)
} catch (_: InterruptedException) {
    Thread.currentThread().interrupt()
    throw LarkwireException(RequestException.Cancelled())
}

@Throws(IOException::class)
internal fun awaitPeer(client: Client, request: Request, isLive: Boolean, isCancelled: BooleanSupplier): Peer? =
    unlessCancelled(isCancelled) { if (isLive) client.livePeer(request) else client.peer(request) }

@Throws(IOException::class)
internal fun awaitEarlyPeer(client: Client, request: Request, isCancelled: BooleanSupplier): Peer? =
    unlessCancelled(isCancelled) { client.earlyPeer(request) }

@Throws(IOException::class)
internal fun reach(client: Client, isCancelled: BooleanSupplier) = unlessCancelled(isCancelled) { client.reach() }

@Throws(IOException::class)
internal fun forgetPeer(client: Client, request: Request, stale: Peer, isCancelled: BooleanSupplier) =
    unlessCancelled(isCancelled) { client.forgetPeer(request, stale) }

private fun <T> unlessCancelled(isCancelled: BooleanSupplier, step: suspend () -> T): T = blocking {
    val result = async { step() }
    while (withTimeoutOrNull(CANCEL_POLL_MS) { result.join() } == null) {
        if (isCancelled.asBoolean) throw RequestException.Cancelled()
    }
    result.await()
}

/** A [Call] for Java, which cannot call suspending functions. Any thread may close it. */
class BlockingCall(private val call: Call, private val isCancelled: BooleanSupplier) : AutoCloseable {
    private var offset = 0L
    private val watcher: Job = watch(WeakReference(this))

    init {
        watcher.start()
    }

    @Throws(IOException::class)
    fun head(): Head = await { call.head() }

    /** The same, but it cancels the request once [isLate]. */
    @Throws(IOException::class)
    fun head(isLate: BooleanSupplier): Head = await {
        var head: Head? = null
        while (head == null) {
            if (isLate.asBoolean) throw RequestException.OutcomeUnknown(Cause.TIMEOUT, "no response came within the read timeout", null)
            head = withTimeoutOrNull(CANCEL_POLL_MS) { call.head() }
        }
        head
    }

    /** The next part of the body, or null at its end. If none comes within [nanos], the request is cancelled. */
    @JvmOverloads
    @Throws(IOException::class)
    fun read(nanos: Long = Long.MAX_VALUE): ByteArray? = within(nanos) { call.read(offset) }?.also { offset += it.size }

    /** The same, but it also fails once it has waited for [limitMs] since the request ended, which was [sentForMs] ago. */
    @Throws(IOException::class)
    fun read(nanos: Long, limitMs: Long, sentForMs: LongSupplier): ByteArray? = within(nanos) {
        var leftMs = limitMs
        while (leftMs > 0) {
            withTimeoutOrNull(leftMs) { listOf(call.read(offset)) }?.let { return@within it.single() }
            leftMs = limitMs - sentForMs.asLong
        }
        throw RequestException.OutcomeUnknown(Cause.TIMEOUT, "the response's body made no progress for $limitMs ms", null)
    }?.also { offset += it.size }

    /** If there is no room within [nanos], the request is cancelled. If the write is refused, the response can still be read. */
    @Throws(IOException::class)
    fun write(bytes: ByteArray, nanos: Long) {
        val refusal = within(nanos) {
            try {
                call.write(bytes)
                null
            } catch (refusal: RequestException) {
                refusal
            }
        }
        if (refusal != null) throw LarkwireException(refusal)
    }

    private fun <T> within(nanos: Long, step: suspend () -> T): T = try {
        await { withTimeout(nanos.nanoseconds) { step() } }
    } catch (_: TimeoutCancellationException) {
        throw InterruptedIOException("timeout")
    }

    @Synchronized
    fun finish() {
        if (!call.uniffiIsDestroyed) call.finish()
    }

    @Throws(IOException::class)
    fun trailers(): List<Header> = await { call.trailers() }

    /** The handle that the request was sent with, if any, once [head] has returned or failed. */
    fun handle(): Handle? {
        var wasInterrupted = false
        while (true) {
            try {
                return runBlocking { call.paymentHandle() }.also { if (wasInterrupted) Thread.currentThread().interrupt() }
            } catch (_: InterruptedException) {
                wasInterrupted = true
            }
        }
    }

    fun challenge(): Challenge? = call.challenge()

    fun metrics(): Metrics? = call.metrics()

    @Synchronized
    override fun close() {
        cancel()
        call.close()
    }

    @Synchronized
    private fun cancel() {
        watcher.cancel()
        if (!call.uniffiIsDestroyed) call.cancel()
    }

    private fun <T> await(step: suspend CoroutineScope.() -> T): T = try {
        blocking(step)
    } catch (failure: Exception) {
        cancel()
        throw if (call.uniffiIsDestroyed) LarkwireException(RequestException.Cancelled()) else failure
    }

    private companion object {
        /** A thread of its own, since an app may block all of a shared pool in the very calls that are to end. */
        val watchers = ScheduledThreadPoolExecutor(1) { Thread(it, "larkwire cancel").apply { isDaemon = true } }
            .apply { removeOnCancelPolicy = true }
            .let { CoroutineScope(it.asCoroutineDispatcher() + SupervisorJob()) }

        /** OkHttp gives an interceptor no callback for cancellation. A call that the app has lost is not kept. */
        fun watch(watched: WeakReference<BlockingCall>) = watchers.launch(start = CoroutineStart.LAZY) {
            do delay(CANCEL_POLL_MS) while (watched.get()?.isCancelled?.asBoolean == false)
            watched.get()?.cancel()
        }
    }
}
