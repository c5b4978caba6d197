// Times an app's first call through OkHttp, with and without Larkwire, on a path of 120 ms with no loss.
package timing

import java.net.*
import java.security.KeyStore
import java.security.cert.CertificateFactory
import java.util.concurrent.Executors
import java.util.concurrent.TimeUnit
import javax.net.ssl.SSLContext
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.concurrent.thread
import kotlin.system.measureTimeMillis
import larkwire.*
import okhttp3.OkHttpClient

private const val ONE_WAY_MS = 60L
private val loopback = InetAddress.getByName("127.0.0.1")
private val wire = Executors.newSingleThreadScheduledExecutor { thread(start = false, isDaemon = true, block = it::run) }

private fun later(arrive: () -> Unit) = wire.schedule(arrive, ONE_WAY_MS, TimeUnit.MILLISECONDS)

private fun untilClosed(step: () -> Unit) = thread(isDaemon = true) { runCatching { while (true) step() } }

private fun DatagramSocket.next() = DatagramPacket(ByteArray(2048), 2048).also(::receive)

/** Returns a port that leads to `edge` over UDP and TCP. */
private fun relay(edge: InetSocketAddress): Int {
    val listener = ServerSocket(0, 50, loopback)
    val socket = try {
        DatagramSocket(listener.localSocketAddress)
    } catch (_: BindException) {
        return listener.use { relay(edge) }
    }
    val flows = HashMap<SocketAddress, DatagramSocket>()
    untilClosed {
        val packet = socket.next()
        val phone = packet.socketAddress
        val onward = flows.getOrPut(phone) {
            DatagramSocket(0, loopback).apply { untilClosed { next().let { later { socket.send(it.apply { socketAddress = phone }) } } } }
        }
        later { onward.send(packet.apply { socketAddress = edge }) }
    }
    untilClosed {
        val near = listener.accept()
        val far = Socket(edge.address, edge.port)
        // It stands for TCP's own handshake.
        Thread.sleep(2 * ONE_WAY_MS)
        for ((from, to) in listOf(near to far, far to near)) {
            to.tcpNoDelay = true
            untilClosed {
                val bytes = ByteArray(65536).let { it.copyOf(from.getInputStream().read(it)) }
                later { to.getOutputStream().write(bytes) }
            }
        }
    }
    return listener.localPort
}

fun rootManager(): X509TrustManager {
    val root = CertificateFactory.getInstance("X.509").generateCertificate(System.getenv("ROOT_PEM").byteInputStream())
    val store = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }.apply { setCertificateEntry("root", root) }
    return TrustManagerFactory.getInstance("PKIX").apply { init(store) }.trustManagers[0] as X509TrustManager
}

fun timeLaunches() {
    val edge = "127.0.0.1:" + relay(InetSocketAddress(loopback, System.getenv("EDGE").substringAfter(':').toInt()))
    val manager = rootManager()
    fun OkHttpClient.Builder.ownFactory() =
        sslSocketFactory(SSLContext.getInstance("TLS").apply { init(null, arrayOf(manager), null) }.socketFactory, manager)
    fun OkHttpClient.Builder.larkwire() =
        also { LarkwireInterceptor.install(it, Client(Config(edges = listOf(edge), rootPem = System.getenv("ROOT_PEM"))), edge) }
    val apps = mapOf<String, OkHttpClient.Builder.() -> OkHttpClient.Builder>(
        "plain OkHttp" to { ownFactory() },
        "Larkwire with the app's socket factory" to { ownFactory().larkwire() },
        "Larkwire with the app's trust manager" to { LarkwireInterceptor.trust(this, manager).larkwire() },
    )
    val request = okhttp3.Request.Builder().url("https://$edge/bytes/100").build()
    val rounds = List(21) {
        apps.mapValues { (_, app) ->
            val http = OkHttpClient.Builder().app().build()
            measureTimeMillis { check(http.newCall(request).execute().body()!!.bytes().size == 100) }
        }
    }
    for (name in apps.keys) {
        val waits = rounds.map { it.getValue(name) }
        println("A launch through $name: median ${waits.sorted()[waits.size / 2]} ms, the first ${waits[0]}, the worst other ${waits.drop(1).max()}")
    }
}
