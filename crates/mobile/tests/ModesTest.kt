// An app turns Larkwire off and on while it runs.
import java.security.cert.X509Certificate
import javax.net.ssl.X509TrustManager
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import kotlin.test.assertNull
import kotlinx.coroutines.delay
import larkwire.*
import okhttp3.OkHttpClient
import okhttp3.RequestBody

private class Switched(own: Config = config) {
    val larkwire = Client(own)
    private val builder = OkHttpClient.Builder().trust(trustIn(config.rootPem!!))
    private val interceptor = LarkwireInterceptor.install(builder, larkwire, config.edges[0])
    private val http = builder.build()

    /** The response's body, and Larkwire's figures unless OkHttp has sent it. */
    fun send(path: String, change: okhttp3.Request.Builder.() -> Unit = {}): Pair<String, Metrics?> {
        val call = http.newCall(okhttp3.Request.Builder().url("https://${config.edges[0]}$path").apply(change).build())
        return call.execute().body()!!.string() to interceptor.metrics(call)
    }
}

suspend fun modes() {
    val fare = RequestBody.create(null, "12.50")
    test("when off, OkHttp sends reads and writes") { name ->
        val app = Switched()
        app.larkwire.setMode(Mode.OFF)
        assertEquals("0" to null, app.send("/count/$name"))
        assertEquals("paid 12.50" to null, app.send("/open/pay/$name") { post(fare) })
        app.larkwire.setMode(Mode.LARKWIRE)
        assertNotNull(app.send("/count/$name").second)
    }
    test("latest values keep rising numbers across every switch") {
        val app = Switched()
        val numbers = listOf(Mode.OFF, Mode.LARKWIRE, Mode.OFF, Mode.OFF).map { mode ->
            app.larkwire.setMode(mode)
            app.send("/open/header/larkwire-order") { put(fare).header("larkwire-latest", "position") }.first.toLong()
        }
        assertEquals(numbers.distinct().sorted(), numbers)
    }
    test("a payment runs once across every switch") { name ->
        val app = Switched()
        val handle = app.larkwire.prepare(Request("https://${config.edges[0]}/pay/$name", "POST"))
        for (mode in listOf(Mode.LARKWIRE, Mode.OFF, Mode.TCP_ONLY)) {
            app.larkwire.setMode(mode)
            val (receipt, metrics) = app.send("/pay/$name") { post(fare).tag(Handle::class.java, handle) }
            assertEquals("paid 12.50", receipt)
            if (mode != Mode.LARKWIRE) assertEquals(2, metrics!!.httpVersion)
        }
        assertEquals(1, count(name))
    }
    test("when off, what OkHttp cannot keep safe goes over TCP") { name ->
        val pinned = Switched(config.copy(pins = listOf(PIN))).apply { larkwire.setMode(Mode.OFF) }
        assertEquals(2, pinned.send("/count/$name").second!!.httpVersion)
        val app = Switched().apply { larkwire.setMode(Mode.OFF) }
        assertEquals(2, app.send("/count/$name") { header("larkwire-no-indexing", "?1") }.second!!.httpVersion)
        assertNull(app.send("/count/$name").second)
    }
    test("when off, only the hosts that the edges serve are held to the app's roots") { name ->
        val larkwire = Client(config).apply { setMode(Mode.OFF) }
        val stranger = System.getenv("STRANGER")
        val anyone = object : X509TrustManager by trustIn(config.rootPem!!) {
            override fun checkServerTrusted(chain: Array<X509Certificate>, type: String) {}
        }
        val loopback = object : okhttp3.Dns { override fun lookup(hostname: String) = okhttp3.Dns.SYSTEM.lookup("127.0.0.1") }
        val http = ours(LarkwireInterceptor(larkwire)) { trust(anyone).dns(loopback) }
        fun at(host: String) = get("/").url("https://$host:${stranger.substringAfter(':')}/count/$name")
        assertEquals("200 0", http.fetch(at("other.test")))
        assertEquals(Cause.TLS, assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(at("api.test")) }).kind)
    }
    test("when off, a write takes no HTTP/1.1 connection that has been idle") { name ->
        val larkwire = Client(config).apply { setMode(Mode.OFF) }
        val used = mutableListOf<okhttp3.Connection>()
        val http = ours(LarkwireInterceptor(larkwire) { true }) {
            protocols(listOf(okhttp3.Protocol.HTTP_1_1)).addNetworkInterceptor { used += it.connection()!!; it.proceed(it.request()) }
        }
        http.fetch(get("/count/$name"))
        delay(1100)
        http.fetch(get("/count/$name"))
        delay(1100)
        assertEquals("200 paid 12.50", http.fetch(post("/open/pay/$name")))
        assertEquals(listOf(true, true, false), used.map { it === used[0] })
    }
    test("a client with no TCP cannot be turned off") {
        assertFailsWith<InvalidInput> { client.setMode(Mode.OFF) }
    }
}
