// Kotlin conveniences over the generated bindings. Copy this folder into the app beside them.
package larkwire

import com.sun.jna.CallbackThreadInitializer
import com.sun.jna.Native
import java.io.IOException
import java.net.Proxy
import java.net.ProxySelector
import java.net.URI
import java.security.KeyStore
import java.util.function.BooleanSupplier
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.io.encoding.Base64
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.async
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.firstOrNull
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.runBlocking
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

/** JNA would otherwise attach the waking thread to the JVM, and detach it, each time that it resumes a coroutine. */
private fun keepWakersAttached() =
    Native.setCallbackThreadInitializer(uniffiRustFutureContinuationCallbackImpl, CallbackThreadInitializer(true, false, "larkwire wake"))

/** Tells the library where the system has a proxy. It is set up with the first [Client]. */
internal object SystemProxy : ProxyLookup {
    init {
        setProxyLookup(this)
        keepWakersAttached()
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

/**
 * Writes each of [pieces] to a call from [Client.open] or [Client.upload], and finishes it. If they fail or are cancelled, so is
 * the request. It returns early if the server has answered and takes no more, and the response then says why.
 */
suspend fun Call.writeAll(pieces: Flow<ByteArray>) {
    try {
        val refused = pieces.firstOrNull { !offer(it) }
        // A flow may see the cancellation and end as if it were whole.
        currentCoroutineContext().ensureActive()
        if (refused == null) finish()
    } catch (failure: Throwable) {
        cancel()
        throw failure
    }
}

/** Each record, as its request ends. */
fun Records.asFlow(): Flow<RequestRecord> = flow {
    while (true) emit(nextRecord() ?: break)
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
internal fun connectedPeer(client: Client, request: Request): Peer? = try {
    client.connectedPeer(request)
} catch (outcome: RequestException) {
    throw LarkwireException(outcome)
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

/** Waits for a [step] that is about to end. An interrupt is kept for later. */
internal fun <T> uninterruptibly(step: suspend () -> T): T {
    var wasInterrupted = false
    while (true) {
        try {
            return runBlocking { step() }.also { if (wasInterrupted) Thread.currentThread().interrupt() }
        } catch (_: InterruptedException) {
            wasInterrupted = true
        }
    }
}
