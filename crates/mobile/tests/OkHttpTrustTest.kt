// No request goes to a server that the app's own OkHttp client would refuse.
import java.io.IOException
import java.net.BindException
import java.net.DatagramPacket
import java.net.DatagramSocket
import java.net.InetAddress
import java.net.InetSocketAddress
import java.net.ServerSocket
import java.net.Socket
import java.net.SocketTimeoutException
import java.net.UnknownHostException
import java.security.cert.CertStore
import java.security.cert.CertificateException
import java.security.cert.CertificateFactory
import java.security.cert.CollectionCertStoreParameters
import java.security.cert.PKIXBuilderParameters
import java.security.cert.TrustAnchor
import java.security.cert.X509CertSelector
import java.security.cert.X509Certificate
import java.util.concurrent.TimeUnit
import java.util.concurrent.atomic.AtomicBoolean
import javax.net.ssl.CertPathTrustManagerParameters
import javax.net.ssl.SSLContext
import javax.net.ssl.SSLEngine
import javax.net.ssl.SSLPeerUnverifiedException
import javax.net.ssl.SSLSocket
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509ExtendedTrustManager
import javax.net.ssl.X509TrustManager
import kotlin.concurrent.thread
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlinx.coroutines.delay
import kotlinx.coroutines.runBlocking
import larkwire.Client
import larkwire.LarkwireInterceptor
import larkwire.RequestException
import okhttp3.*

private val standard = trustIn(config.rootPem!!)

fun own(isSatisfied: Boolean) = object : X509TrustManager by standard {
    override fun checkServerTrusted(chain: Array<X509Certificate>, type: String) {
        standard.checkServerTrusted(chain, type)
        if (!isSatisfied) throw CertificateException("not the pinned key")
    }
}

private fun checkingRevocation(): X509TrustManager {
    val list = CertificateFactory.getInstance("X.509").generateCRL(System.getenv("CRL_PEM").byteInputStream())
    val rules = PKIXBuilderParameters(setOf(TrustAnchor(standard.acceptedIssuers[0], null)), X509CertSelector())
    rules.addCertStore(CertStore.getInstance("Collection", CollectionCertStoreParameters(listOf(list))))
    val factory = TrustManagerFactory.getInstance("PKIX").apply { init(CertPathTrustManagerParameters(rules)) }
    return factory.trustManagers[0] as X509TrustManager
}

private fun stated(manager: X509TrustManager, settings: Settings = {}) = plain { LarkwireInterceptor.trust(this, manager).settings() }

/** As Android has it, with the JVM's own check refusing too, so that plain OkHttp does the same here. */
class RefusingHost : X509TrustManager by standard {
    override fun checkServerTrusted(chain: Array<X509Certificate>, type: String) {
        if (Thread.currentThread().name != "larkwire trust") throw CertificateException("not for this host")
    }

    fun checkServerTrusted(chain: Array<X509Certificate>, type: String, host: String): List<X509Certificate> =
        if (host == get("/").build().url().host()) throw CertificateException("not for this host") else chain.toList()
}

private class RefusingSocket : X509ExtendedTrustManager(), X509TrustManager by standard {
    override fun checkServerTrusted(chain: Array<X509Certificate>, type: String, socket: Socket?) {
        if ((socket as SSLSocket?)?.handshakeSession != null) throw CertificateException("not on this socket")
    }

    override fun checkServerTrusted(chain: Array<X509Certificate>, type: String, engine: SSLEngine?) {}
    override fun checkClientTrusted(chain: Array<X509Certificate>, type: String, socket: Socket?) {}
    override fun checkClientTrusted(chain: Array<X509Certificate>, type: String, engine: SSLEngine?) {}
}

private fun onePort(): Pair<DatagramSocket, ServerSocket> {
    while (true) {
        val listener = ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"))
        try {
            return DatagramSocket(listener.localSocketAddress) to listener
        } catch (_: BindException) {
            listener.close()
        }
    }
}

/** Passes one client's UDP to the edge. TCP on its port goes only to `listener`. */
fun withoutTcp(
    isPaused: () -> Boolean = { false },
    isDeaf: () -> Boolean = { false },
    to: String = config.edges[0],
    block: (edge: String, listener: ServerSocket) -> Unit,
) {
    val (socket, listener) = onePort()
    val far = InetSocketAddress("127.0.0.1", to.substringAfter(':').toInt())
    thread(isDaemon = true) {
        val sockets = HashMap<java.net.SocketAddress, DatagramSocket>()
        fun DatagramSocket.each(pass: (DatagramPacket) -> Unit) = runCatching {
            while (true) pass(DatagramPacket(ByteArray(65536), 65536).also(::receive))
        }
        socket.each { packet ->
            val near = packet.socketAddress
            val onward = sockets.getOrPut(near) {
                DatagramSocket(0, far.address).apply { thread(isDaemon = true) { each { if (!isDeaf()) socket.send(it.apply { socketAddress = near }) } } }
            }
            if (!isPaused()) onward.send(packet.apply { socketAddress = far })
        }
        sockets.values.forEach(DatagramSocket::close)
    }
    socket.use { listener.use { block("127.0.0.1:${socket.localPort}", listener) } }
}

suspend fun trustThroughOkHttp() {
    val strictFactory = SSLContext.getInstance("TLS").apply { init(null, arrayOf(own(false)), null) }.socketFactory
    val transparency = Interceptor { chain ->
        if (chain.connection()!!.socket() is SSLSocket) {
            val leaf = chain.connection()!!.handshake()!!.peerCertificates()[0] as X509Certificate
            if (leaf.subjectX500Principal.name == "CN=edge") throw SSLPeerUnverifiedException("it is in no log")
        }
        chain.proceed(chain.request())
    }
    val refusing = mapOf(
        "a trust manager of its own" to plain { trust(own(false)) },
        "a socket factory that is stricter than its trust manager" to plain { sslSocketFactory(strictFactory, standard) },
        "the JVM's own trust store" to OkHttpClient(),
        "a revocation list" to plain { trust(checkingRevocation()) },
        "an interceptor that checks certificates" to plain { addNetworkInterceptor(transparency) },
        "a stated trust manager" to stated(own(false)),
        "a stated revocation list" to stated(checkingRevocation()),
        "a stated trust manager with a rule for the host" to stated(RefusingHost()),
        "a stated trust manager that looks at the socket" to stated(RefusingSocket()),
        "a stated trust manager and then a stricter factory" to stated(standard) { sslSocketFactory(strictFactory, standard) },
        "a stated trust manager and an interceptor that checks certificates" to stated(standard) { addNetworkInterceptor(transparency) },
        "the JVM's trust store and an installed interceptor" to OkHttpClient.Builder().also { LarkwireInterceptor.install(it, client, "other.test") }.build(),
    )
    for ((check, theirs) in refusing) {
        test("as in plain OkHttp, an app with $check refuses the edge") { name ->
            val failures = listOf(theirs, theirs.newBuilder().addInterceptor(shared).build()).map {
                assertFailsWith<IOException> { it.fetch(post("/open/pay/$name")) }.javaClass
            }
            assertEquals(failures[0] to 0, failures[1] to count(name))
        }
    }
    same("a trust manager of the app's own can accept the edge", "CN=edge", { trust(own(true)) }) {
        val leaf = newCall(get("/count/$it").build()).execute().apply { close() }.handshake()!!.peerCertificates()[0]
        (leaf as X509Certificate).subjectX500Principal.name
    }
    test("a stated trust manager accepts the edge with no handshake over TCP") { name ->
        for (manager in listOf(standard, own(true))) withoutTcp { edge, listener ->
            var seen = ""
            val http = stated(manager) {
                addInterceptor(LarkwireInterceptor(Client(config.copy(edges = listOf(edge), tcpFallback = false))))
                addNetworkInterceptor { chain ->
                    val socket = chain.connection()!!.socket() as SSLSocket
                    seen = "${socket.inetAddress.hostAddress}:${socket.port} ${socket.session.peerPrincipal} ${socket.session.localCertificates}"
                    chain.proceed(chain.request())
                }
            }
            assertEquals("200 paid 12.50", http.fetch(pay("/pay/$name")))
            assertEquals("$edge CN=edge null", seen)
            assertFailsWith<SocketTimeoutException> { listener.apply { soTimeout = 1 }.accept() }
        }
    }
    test("a paused edge does not hold up the first call") { name ->
        val isPaused = AtomicBoolean()
        withoutTcp(isPaused::get) { first, _ ->
            val larkwire = Client(config.copy(edges = listOf(first)))
            runBlocking { larkwire.connect() }
            larkwire.setEdges(listOf(first) + config.edges)
            isPaused.set(true)
            val http = ours(LarkwireInterceptor(larkwire)) { readTimeout(60, TimeUnit.SECONDS).callTimeout(20, TimeUnit.SECONDS) }
            assertEquals("200 paid 12.50", http.fetch(post("/pay/$name").marked(LarkwireInterceptor.Kind.PAYMENT)))
        }
    }
    test("an edge with no TCP is used only if the trust manager accepts it") { name ->
        withoutTcp { edge, listener ->
            listener.close()
            val interceptor = LarkwireInterceptor(Client(config.copy(edges = listOf(edge))))
            val payment = post("/pay/$name").tag(LarkwireInterceptor.Kind::class.java, LarkwireInterceptor.Kind.PAYMENT)
            assertFailsWith<IOException> { ours(interceptor) { trust(own(false)) }.fetch(payment) }
            assertEquals(!isOkHttp3, runCatching { ours(interceptor) { trust(own(true)) }.fetch(payment) }.isSuccess)
        }
        assertEquals(if (isOkHttp3) 0 else 1, count(name))
    }
}

/** It comes last, since it gives the edge a certificate that is not on the revocation list. */
suspend fun renewalThroughOkHttp() = test("payments go on after the edge's certificate has been renewed") { name ->
    val interceptor = LarkwireInterceptor(Client(config))
    val payment = post("/pay/$name").marked(LarkwireInterceptor.Kind.PAYMENT)
    assertEquals("200 paid 12.50", ours(interceptor).fetch(payment))
    fun certificate() = plain().newCall(get("/count/$name").build()).execute().use { it.handshake()!!.peerCertificates()[0] }
    val old = certificate()
    val stale = LarkwireInterceptor(Client(config).apply { connect() })
    plain().fetch(get("/renew/$name"))
    while (certificate() == old) delay(20)
    assertEquals("200 paid 12.50", ours(interceptor).fetch(payment))
    val revoking = object : X509TrustManager by standard {
        override fun checkServerTrusted(chain: Array<X509Certificate>, type: String) {
            if (chain[0] == old) throw CertificateException("it has been revoked")
        }
    }
    assertEquals("200 paid 12.50", stated(revoking) { addInterceptor(stale) }.fetch(payment))

    // An edge whose TCP shows the old certificate is refused, and that says nothing of another.
    withoutTcp { mixed, listener ->
        thread(isDaemon = true) {
            runCatching {
                while (true) {
                    val (near, far) = listener.accept() to Socket("127.0.0.1", System.getenv("NO_LEDGER").substringAfter(':').toInt())
                    for ((from, to) in listOf(near to far, far to near)) {
                        thread(isDaemon = true) { runCatching { to.use { from.getInputStream().copyTo(it.getOutputStream()) } } }
                    }
                }
            }
        }
        val larkwire = Client(config.copy(edges = listOf(mixed), tcpFallback = false))
        val http = ours(LarkwireInterceptor(larkwire))
        assertFailsWith<IOException> { http.fetch(payment) }
        larkwire.setEdges(config.edges)
        assertEquals("200 paid 12.50", http.fetch(payment))
    }
}

suspend fun hostsThroughOkHttp() {
    // The edge's certificate does not name it, and OkHttp looks it up only if the request is left to it.
    val unnamed = "https://other.test"
    val noLookups: Settings = { dns(object : Dns { override fun lookup(hostname: String) = throw UnknownHostException("left to OkHttp") }) }
    test("with no filter, a host that the edge's certificate does not name is left to OkHttp") { name ->
        assertFailsWith<UnknownHostException> { ours(settings = noLookups).fetch(post("/").url("$unnamed/open/pay/$name")) }
        val outcome = outcomeOf { ours(settings = noLookups).fetch(pay("/").url("$unnamed/pay/$name")) }
        assertContains(assertIs<RequestException.NotProcessed>(outcome).reason, "Config.edgeHosts")
        assertFailsWith<UnknownHostException> { ours(settings = noLookups).fetch(get("/").url("https://api.test/open/send-on/$name").post(RequestBody.create(null, "$unnamed/")).marked(LarkwireInterceptor.Kind.REPEATABLE)) }
        assertEquals(1, count(name))
    }
    test("the filter lists a host, and so does the client") { name ->
        val byFilter = LarkwireInterceptor(client) { it.host() == "other.test" }
        val byClient = LarkwireInterceptor(Client(config.copy(edgeHosts = listOf("other.test"))))
        for (interceptor in listOf(byFilter, byClient)) {
            assertEquals("200 paid 12.50", ours(interceptor, noLookups).fetch(pay("/").url("$unnamed/pay/$name")))
        }
    }
    test("as in plain OkHttp, a network interceptor cannot change the host") { name ->
        val moving = rewriting { it.newBuilder().url("$unnamed/count/$name").removeHeader("Host").build() }
        for (http in listOf(plain(), ours(LarkwireInterceptor(client) { true }))) {
            assertFailsWith<IllegalStateException> { http.newBuilder().addNetworkInterceptor(moving).build().fetch(get("/count/$name")) }
        }
    }
}
