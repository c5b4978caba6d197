// Kotlin conveniences over the generated bindings. Copy this folder into the app beside them.
package larkwire

import java.io.IOException
import java.net.Proxy
import java.net.ProxySelector
import java.net.URI
import java.security.KeyStore
import java.util.function.BooleanSupplier
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.io.encoding.Base64
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking

@JvmName("platformTrust")
internal fun platformTrust(): X509TrustManager {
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

/** How OkHttp and Retrofit see a failed request. [outcome] says whether it may have run. */
class LarkwireException(val outcome: RequestException) : IOException(outcome.toString(), outcome)

/** A [Call] for Java, which cannot call suspending functions. */
class BlockingCall(private val call: Call, private val isCancelled: BooleanSupplier) : AutoCloseable {
    private var offset = 0L

    @Throws(IOException::class)
    fun head(): Head = await { call.head() }

    /** The next part of the body, or null at its end. */
    @Throws(IOException::class)
    fun read(): ByteArray? = await { call.read(offset) }?.also { offset += it.size }

    fun metrics(): Metrics? = call.metrics()

    override fun close() = call.close()

    private fun <T> await(step: suspend () -> T): T = try {
        runBlocking {
            // OkHttp gives an interceptor no callback for cancellation.
            val watcher = launch {
                while (!isCancelled.asBoolean) delay(CANCEL_POLL_MS)
                call.cancel()
            }
            try {
                step()
            } finally {
                watcher.cancel()
            }
        }
    } catch (outcome: RequestException) {
        throw LarkwireException(outcome)
    } catch (_: InterruptedException) {
        Thread.currentThread().interrupt()
        call.cancel()
        throw LarkwireException(RequestException.Cancelled())
    }

    private companion object {
        const val CANCEL_POLL_MS = 50L
    }
}
