// The interceptor beside plain OkHttp, which reaches the same edge over TCP. test.sh runs it on each OkHttp.
import java.io.IOException
import java.net.InetAddress
import java.net.InetSocketAddress
import java.net.Proxy
import java.net.ServerSocket
import java.nio.file.Files
import java.security.KeyStore
import java.security.cert.CertificateFactory
import java.util.UUID
import java.util.concurrent.CopyOnWriteArrayList
import java.util.concurrent.TimeUnit
import javax.net.ssl.SSLContext
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.concurrent.thread
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import kotlin.test.assertNull
import kotlin.test.assertTrue
import larkwire.Cause
import larkwire.Client
import larkwire.Handle
import larkwire.LarkwireException
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import larkwire.platformRoots
import okhttp3.*

typealias Settings = OkHttpClient.Builder.() -> Unit

val edge = "https://${config.edges[0]}"
val shared = LarkwireInterceptor(client)
val isOkHttp3 = RequestBody::class.java.methods.none { it.name == "isOneShot" }

fun trustIn(pem: String): X509TrustManager {
    val store = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    store.setCertificateEntry("root", CertificateFactory.getInstance("X.509").generateCertificate(pem.byteInputStream()))
    val factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm()).apply { init(store) }
    return factory.trustManagers[0] as X509TrustManager
}

fun OkHttpClient.Builder.trust(manager: X509TrustManager) =
    sslSocketFactory(SSLContext.getInstance("TLS").apply { init(null, arrayOf(manager), null) }.socketFactory, manager)

fun plain(settings: Settings = {}) = OkHttpClient.Builder().trust(trustIn(config.rootPem!!)).apply(settings).build()

fun ours(interceptor: Interceptor = shared, settings: Settings = {}) =
    plain { addInterceptor(interceptor).settings() }

fun get(path: String) = Request.Builder().url(edge + path)

fun post(path: String, body: String = "12.50") = get(path).post(RequestBody.create(null, body))

fun pay(path: String, body: String = "12.50") = post(path, body).marked(Kind.PAYMENT)

/** What the failure says of the request that has failed. [fetch] checks that an app learns the same from `outcomeOf`. */
val LarkwireException.own get() = LarkwireException::class.java.getMethod("reported").invoke(this) as RequestException

fun OkHttpClient.fetch(request: Request.Builder): String {
    val call = newCall(request.build())
    try {
        return call.execute().use { "${it.code()} ${it.body()!!.string()}" }
    } catch (failure: LarkwireException) {
        assertEquals(failure.own, failure.outcomeOf(call))
        throw failure
    }
}

fun outcomeOf(block: () -> Unit) = assertFailsWith<LarkwireException>(block = block).own

/** The status that comes with the unknown outcome that [block] must end with. */
fun statusInDoubt(block: () -> Unit) =
    assertFailsWith<LarkwireException>(block = block).also { assertIs<RequestException.OutcomeUnknown>(it.own) }.status

/** Both clients must give [expected]: a result, or the name of an exception. */
suspend fun same(
    behaviour: String,
    expected: String,
    settings: Settings = {},
    isTaken: Boolean = true,
    steps: OkHttpClient.(name: String) -> String,
) = test("as in plain OkHttp, $behaviour") {
    for (isOurs in listOf(false, true)) {
        val calls = mutableListOf<Call>()
        val watched: Settings = { settings().also { addInterceptor { calls += it.call(); it.proceed(it.request()) } } }
        val http = if (isOurs) ours(settings = watched) else plain(watched)
        val result = try {
            http.steps(UUID.randomUUID().toString())
        } catch (failure: IOException) {
            failure.javaClass.simpleName
        }
        assertEquals(expected, result, "with the interceptor: $isOurs")
        assertEquals(isOurs && isTaken, shared.metrics(calls.first()) != null, "taken by Larkwire")
    }
}

class Jar : CookieJar {
    private var cookies = emptyList<Cookie>()

    override fun saveFromResponse(url: HttpUrl, cookies: List<Cookie>) = run { this.cookies = cookies }

    override fun loadForRequest(url: HttpUrl) = cookies.filter { it.matches(url) }
}

private fun pinned(pin: String): Settings = { certificatePinner(CertificatePinner.Builder().add("127.0.0.1", pin).build()) }

val freshToken: Settings = {
    authenticator { _, response -> response.request().newBuilder().header("Authorization", "fresh").build() }
}

suspend fun besidePlainOkHttp() {
    val agent = plain().fetch(get("/header/user-agent"))
    println("With $agent")
    same("the user agent is sent", agent) { fetch(get("/header/user-agent")) }
    same("a URL's fragment and user are not sent", "200 0") { fetch(Request.Builder().url("https://me:x@${config.edges[0]}/count/$it#top")) }
    same("a cookie login works", "200 ", { cookieJar(Jar()) }) { fetch(post("/open/login/$it")) }
    same("the authenticator answers a 401", "200 paid 12.50", freshToken) { fetch(post("/open/guarded/$it")) }
    same("redirects can be turned off", "303 ", { followRedirects(false) }) { fetch(post("/open/see-other/$it")) }
    same("a redirect loop ends", "ProtocolException") { fetch(get("/loop/$it")) }
    val cached: Settings = { cache(Cache(Files.createTempDirectory("cache").toFile(), 1 shl 20)) }
    same("the cache answers", "200 1, 200 1", cached) { "${fetch(get("/cached/$it"))}, ${fetch(get("/cached/$it"))}" }
    same("the cache revalidates", "304 first", cached) {
        fetch(get("/tagged/$it"))
        newCall(get("/tagged/$it").build()).execute().run { "${networkResponse()!!.code()} ${body()!!.string()}" }
    }
    val stamping = Interceptor {
        it.proceed(it.request().newBuilder().header("X-Id", it.connection()!!.route().address().url().host()).build())
    }
    same("a network interceptor runs", "200 127.0.0.1", { addNetworkInterceptor(stamping) }) { fetch(get("/header/x-id")) }
    same("the call timeout ends a body", "true", { callTimeout(3, TimeUnit.SECONDS) }) {
        val body = newCall(get("/events/$it").build()).execute().body()!!
        runCatching { body.string() }.isFailure.toString()
    }

    same("a wrong pin fails", "SSLPeerUnverifiedException", pinned(WRONG_PIN), isTaken = false) { fetch(get("/count/$it")) }
    same("a pin that Larkwire lacks is left to OkHttp", "200 0", pinned(PIN), isTaken = false) { fetch(get("/count/$it")) }
    same("a hostname verifier is asked", "SSLPeerUnverifiedException", { hostnameVerifier { _, _ -> false } }, isTaken = false) {
        fetch(get("/count/$it"))
    }
    val otherRoot = platformRoots()
    same("a narrower trust store is kept", "SSLHandshakeException", { trust(trustIn(otherRoot)) }, isTaken = false) {
        fetch(get("/count/$it"))
    }
    same("HTTP/1.1 can be insisted on", "http/1.1", { protocols(listOf(Protocol.HTTP_1_1)) }, isTaken = false) {
        newCall(get("/count/$it").build()).execute().use { response -> response.protocol().toString() }
    }
    ServerSocket(0, 0, InetAddress.getLoopbackAddress()).use { server ->
        val proxy = Proxy(Proxy.Type.HTTP, server.localSocketAddress)
        same("a proxy is used", "CONNECT", { proxy(proxy).retryOnConnectionFailure(false) }, isTaken = false) { name ->
            var method = ""
            val serving = thread { server.accept().use { method = it.getInputStream().bufferedReader().readLine().take(7) } }
            assertFailsWith<IOException> { fetch(get("/count/$name")) }
            serving.join()
            method
        }
    }
    test("a pin that Larkwire has too is honoured by it") { name ->
        val interceptor = LarkwireInterceptor(Client(config.copy(pins = listOf(PIN))))
        assertEquals(Protocol.QUIC, ours(interceptor, pinned(PIN)).newCall(get("/count/$name").build()).execute().use { it.protocol() })
        assertFailsWith<IOException> { ours(interceptor, pinned(WRONG_PIN)).fetch(get("/count/$name")) }
    }
    test("as a network interceptor it fails loudly") { name ->
        val failure = assertFailsWith<IOException> { plain { addNetworkInterceptor(shared) }.fetch(get("/count/$name")) }
        assertTrue("addInterceptor" in failure.message!!)
    }
}

/** An app's interceptor that sends a request again, whatever became of it. */
private fun retrying(change: (Request) -> Request = { it }): Settings = {
    addInterceptor { chain ->
        runCatching { chain.proceed(chain.request()).close() }
        chain.proceed(change(chain.request()))
    }
}

suspend fun paymentsThroughOkHttp() {
    val closedPort = ServerSocket(0, 0, InetAddress.getLoopbackAddress()).use { it.localPort }
    val withoutEdges = LarkwireInterceptor(Client(config.copy(edges = emptyList())))
    val onlyTheEdge = LarkwireInterceptor(client) { it.port() != closedPort }
    for (isKeyed in listOf(true, false)) {
        fun write(path: String, body: String = "12.50") = if (isKeyed) pay(path, body) else post("/open$path", body)
        test("a payment that ran is never reported as not processed (keyed: $isKeyed)") { name ->
            for (interceptor in listOf(withoutEdges, onlyTheEdge)) {
                val http = ours(interceptor) { readTimeout(3, TimeUnit.SECONDS) }
                val sentOn = write("/send-on/$name", "https://127.0.0.1:$closedPort/")
                if (isKeyed) assertEquals("303 ", http.fetch(sentOn)) else assertNull(doubtOf { http.fetch(sentOn) })
                val following = http.newBuilder().followRedirects(false).addInterceptor { chain ->
                    val receipt = chain.proceed(chain.request()).use { it.header("Location")!! }
                    chain.proceed(Request.Builder().url(receipt).build())
                }
                val outcome = outcomeOf { following.build().fetch(sentOn) }
                assertEquals(isKeyed, assertIs<RequestException.OutcomeUnknown>(outcome).handle != null)
            }
        }
        for ((action, expected) in listOf("pay" to "200 paid 12.50", "fail" to "500 failed", "see-other" to "303 ")) {
            test("a retry interceptor gets the ledger's answer to $action, or else the same failure or a refusal with its status (keyed: $isKeyed)") { name ->
                val retried = { ours(settings = retrying()).fetch(write("/$action/$name")) }
                if (isKeyed || action == "fail") assertEquals(expected, retried()) else assertEquals(expected.take(3).toInt(), statusInDoubt { retried() })
                assertEquals(1, count(name))
            }
        }
        test("a retry after a crash runs nothing, even if it is changed (keyed: $isKeyed)") { name ->
            val changed = retrying { it.newBuilder().url("${it.url()}?attempt=2").build() }
            for (settings in listOf(retrying(), changed)) {
                assertIs<RequestException.OutcomeUnknown>(outcomeOf { ours(settings = settings).fetch(write("/crash/$name")) })
            }
            assertEquals(2, count(name))
        }
        test("a payment runs once after a 401 (keyed: $isKeyed)") { name ->
            assertEquals("401 ", ours(settings = retrying()).fetch(write("/guarded/$name")))
            assertEquals("200 paid 12.50", ours(settings = freshToken).fetch(write("/guarded/$name")))
            assertEquals(1, count(name))
        }
    }
    test("a keyless POST's 307 is followed or not as in plain OkHttp, and runs it at most once") { name ->
        val expected = plain().fetch(post("/open/moved/plain-$name"))
        assertEquals(expected, ours().fetch(post("/open/moved/$name")))
        assertEquals(count("plain-$name"), count(name))
    }
    test("an interceptor that draws a key on each pass charges once") { name ->
        assertEquals("200 paid 12.50", ours { retrying()(); addInterceptor(keying) }.fetch(post("/open/pay/$name")))
        assertEquals(1, count(name))
    }
    test("a retry interceptor after Larkwire's charges once") { name ->
        assertEquals("200 paid 12.50", ours().newBuilder().apply(retrying()).build().fetch(pay("/pay/$name")))
        assertEquals(1, count(name))
    }
    test("tags make a POST a payment, or repeatable") { name ->
        val outcome = outcomeOf { ours().fetch(post("/open/crash/crash-$name").tag(Kind::class.java, Kind.PAYMENT)) }
        assertNotNull(assertIs<RequestException.OutcomeUnknown>(outcome).handle)
        ours(settings = retrying()).fetch(post("/open/fail/$name").tag(Kind::class.java, Kind.REPEATABLE))
        assertEquals(2, count(name))
    }
    test("a stored payment asks the authenticator, stays in doubt without one, and is never left to OkHttp") { name ->
        val stored = client.prepare(larkwire.Request("$edge/guarded/$name", "POST")).stored()
        val payment = post("/guarded/$name").tag(Handle::class.java, Handle.parse(stored))
        assertEquals(Cause.UNAUTHORIZED, assertIs<RequestException.OutcomeUnknown>(outcomeOf { ours().fetch(payment) }).kind)
        assertFailsWith<IOException> { ours { freshToken(); pinned(PIN)() }.fetch(payment) }
        assertEquals(0, count(name))
        assertEquals("200 paid 12.50", ours(settings = freshToken).fetch(payment))
    }
}

private class Recorder : EventListener() {
    val events = CopyOnWriteArrayList<String>()
    var connection: Pair<InetSocketAddress, Protocol>? = null

    private fun note(event: String) = run { events += event }

    override fun callStart(call: Call) = note("start")

    override fun connectionAcquired(call: Call, connection: Connection) {
        this.connection = connection.route().socketAddress() to connection.protocol()
    }

    override fun requestHeadersEnd(call: Call, request: Request) = note(request.method())

    override fun requestBodyEnd(call: Call, byteCount: Long) = note("sent $byteCount")

    override fun responseHeadersEnd(call: Call, response: Response) = note("${response.code()}")

    override fun responseBodyEnd(call: Call, byteCount: Long) = note("got $byteCount")

    override fun callEnd(call: Call) = note("end")

    override fun callFailed(call: Call, ioe: IOException) = note("failed")
}

suspend fun eventsThroughOkHttp() {
    test("the event listener hears what it does from plain OkHttp") { name ->
        val (theirs, recorder) = Recorder() to Recorder()
        plain { eventListener(theirs) }.fetch(post("/open/pay/$name"))
        val call = ours { eventListener(recorder) }.newCall(post("/open/pay/$name").build())
        assertNull(shared.metrics(call))
        val response = call.execute()
        assertEquals(listOf("start", "POST", "sent 5", "200"), recorder.events)
        response.body()!!.string()
        assertEquals(theirs.events, recorder.events)
        assertEquals(theirs.connection!!.first to Protocol.QUIC, recorder.connection)
        assertEquals(listOf(1L, 5L, 10L), shared.metrics(call).run { listOf(attempts, requestBodyBytes, responseBodyBytes) })
    }
    test("a call ends once, after its last body") { name ->
        for ((request, last) in listOf(get("/cut/short") to "failed", get("/bytes/9").head() to "end", post("/open/see-other/$name") to "end")) {
            val recorder = Recorder()
            runCatching { ours { eventListener(recorder) }.fetch(request) }
            assertEquals(listOf(last), recorder.events.dropWhile { it != "end" && it != "failed" })
        }
    }
}
