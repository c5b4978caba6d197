// The example app and gRPC against tests/city.py. Run it with `test.sh ride`.
package ride

import java.net.URL
import java.security.KeyStore
import java.security.cert.CertificateFactory
import java.util.UUID
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.system.exitProcess
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.delay
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import larkwire.Config
import larkwire.LarkwireInterceptor
import okhttp3.OkHttpClient

private val root: String = System.getenv("ROOT_PEM")

fun configFor(edges: List<String>) = Config(edges = edges, rootPem = root)

fun trustingBuilder(): OkHttpClient.Builder {
    val store = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    store.setCertificateEntry("root", CertificateFactory.getInstance("X.509").generateCertificate(root.byteInputStream()))
    val manager = TrustManagerFactory.getInstance("PKIX").apply { init(store) }.trustManagers[0] as X509TrustManager
    return LarkwireInterceptor.trust(OkHttpClient.Builder(), manager)
}

/** Asks the backend itself, past all edges and links. */
suspend fun backend(path: String) = withContext(Dispatchers.IO) { URL(System.getenv("BACKEND") + path).readText() }

suspend fun records(name: String) = backend("/records/$name").lines().filter(String::isNotEmpty)

suspend fun until(hasHappened: suspend () -> Boolean) {
    while (!hasHappened()) delay(50)
}

/** A step rests on those before it, so the first failure ends the run. Its time limit only ends a hang. */
suspend fun step(behaviour: String, body: suspend CoroutineScope.(name: String) -> Unit) {
    val began = System.nanoTime()
    val failure = runCatching { withTimeout(150_000) { body(UUID.randomUUID().toString()) } }.exceptionOrNull()
    println("${if (failure == null) "ok" else "FAILED"}: $behaviour (${(System.nanoTime() - began) / 1_000_000} ms)")
    if (failure != null) {
        failure.printStackTrace()
        exitProcess(1)
    }
}

fun main(suites: Array<String>): Unit = runBlocking {
    if ("grpc" in suites) grpcCalls()
    if ("ride" in suites) wholeRide()
    exitProcess(0)
}
