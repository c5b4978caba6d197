// An app that has only what Maven resolves for the AAR. Run it with packaging/check-installed.sh.
import java.security.KeyStore
import java.security.cert.CertificateFactory
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlinx.coroutines.runBlocking
import larkwire.Client
import larkwire.Config
import larkwire.Handle
import larkwire.LarkwireInterceptor
import larkwire.Request
import okhttp3.OkHttpClient
import okhttp3.RequestBody.Companion.toRequestBody

private fun trustIn(pem: String): X509TrustManager {
    val roots = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    roots.setCertificateEntry("root", CertificateFactory.getInstance("X.509").generateCertificate(pem.byteInputStream()))
    val factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm()).apply { init(roots) }
    return factory.trustManagers.single() as X509TrustManager
}

fun main() = runBlocking {
    val config = Config(edges = listOf(System.getenv("EDGE")), rootPem = System.getenv("ROOT_PEM"))
    val client = Client(config.copy(tcpFallback = false, ticketFolder = "tickets"))
    suspend fun count() = client.send(Request("https://api.test/count/order")).body.decodeToString()
    check(count() == "0")

    val builder = OkHttpClient.Builder()
    LarkwireInterceptor.trust(builder, trustIn(config.rootPem!!))
    LarkwireInterceptor.install(builder, client, "api.test")
    val http = builder.build()
    val url = "https://api.test/pay/order"
    val handle = client.prepare(Request(url, "POST"))
    val payment = okhttp3.Request.Builder().url(url).post("12.50".toRequestBody()).tag(Handle::class.java, handle).build()
    repeat(2) { http.newCall(payment).execute().use { check(it.body!!.string() == "paid 12.50") { it } } }
    check(count() == "1")
    println("ok: a payment that was sent twice ran once")
}
