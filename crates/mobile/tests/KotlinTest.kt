// The Kotlin binding and the OkHttp interceptor against a live edge. Run it with test.sh.
import java.io.IOException
import java.util.UUID
import kotlin.concurrent.thread
import kotlin.system.exitProcess
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNull
import kotlin.test.assertTrue
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.async
import kotlinx.coroutines.awaitAll
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.fold
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import kotlinx.coroutines.withTimeoutOrNull
import larkwire.*
import okhttp3.OkHttpClient
import okhttp3.RequestBody

const val URL = "https://api.test"
val PIN: String = System.getenv("PIN")
val WRONG_PIN = "sha256/${"A".repeat(43)}="
val config = Config(edges = listOf(System.getenv("EDGE")), rootPem = System.getenv("ROOT_PEM"))

/** Tests know its answers by their protocol, and on a busy machine TCP can rightly win the first dial. */
val client = Client(config.copy(tcpFallback = false))
val okHttp: OkHttpClient = OkHttpClient.Builder().trust(trustIn(config.rootPem!!)).addInterceptor(LarkwireInterceptor(client)).build()
private var failures = 0

suspend fun test(behaviour: String, body: suspend (name: String) -> Unit) {
    val failure = runCatching { withTimeout(60_000) { body(UUID.randomUUID().toString()) } }.exceptionOrNull()
    println("${if (failure == null) "ok" else "FAILED"}: $behaviour")
    failure?.printStackTrace()?.also { failures++ }
}

suspend fun count(name: String) = client.send(Request("$URL/count/$name")).body.decodeToString().toInt()

suspend fun untilCount(name: String): Int {
    while (count(name) == 0) delay(20)
    return count(name)
}

/** Lets the backend answer a POST to /held. */
suspend fun release(name: String) = client.send(Request("$URL/release/$name"))

fun request(path: String): okhttp3.Request.Builder = okhttp3.Request.Builder().url(URL + path)

fun payment(path: String): okhttp3.Request.Builder =
    request(path).post(RequestBody.create(null, "12.50")).marked(LarkwireInterceptor.Kind.PAYMENT)

fun okhttp3.Request.Builder.text(): String = okHttp.newCall(build()).execute().body()!!.string()

private val suites = listOf(
    ::beforeAnyPayment,
    ::binding,
    ::subscriptions,
    ::outbox,
    ::interceptor,
    ::besidePlainOkHttp,
    ::paymentsThroughOkHttp,
    ::eventsThroughOkHttp,
    ::repeatsThroughOkHttp,
    ::turnsThroughOkHttp,
    ::trustThroughOkHttp,
    ::hostsThroughOkHttp,
    ::bodiesThroughOkHttp,
    ::answersThroughOkHttp,
    ::uploadsThroughOkHttp,
    ::declarationsThroughOkHttp,
    ::followUpsThroughOkHttp,
    ::installationInOkHttp,
    ::exitsToOkHttp,
    ::endingsThroughOkHttp,
    ::outcomesThroughOkHttp,
    ::modes,
    ::noIndexing,
    ::transfers,
    ::limitsThroughOkHttp,
    ::streams,
    ::latestValuesThroughOkHttp,
    ::urgencyThroughOkHttp,
    ::progressThroughOkHttp,
    ::startsThroughOkHttp,
    ::stacksThroughOkHttp,
    ::paymentSample,
    ::renewalThroughOkHttp,
)

/** SUITES is a pattern for the names of those to run. */
fun main(): Unit = runBlocking {
    val wanted = Regex(System.getenv("SUITES").orEmpty())
    suites.filter { wanted.containsMatchIn(it.name) }.forEach { it() }
    // OkHttp 3's threads would keep the process for a minute.
    exitProcess(if (failures == 0) 0 else 1)
}

suspend fun binding() {
    test("many requests run at once") {
        val sizes = coroutineScope { List(200) { async { client.send(Request("$URL/bytes/$it")).body.size } }.awaitAll() }
        assertEquals(List(200) { it }, sizes)
    }
    test("a client uses the networks that it is handed, and counts the metered one") {
        val bound = java.util.concurrent.ConcurrentHashMap.newKeySet<String>()
        val binder = object : SocketBinder {
            override fun bind(network: String, descriptor: Int) = (network == "cellular").also { bound.add(network) }
        }
        val own = Client(config.copy(secondPath = SecondPath.ALWAYS, tcpFallback = false))
        own.setMeteredCap(20_000_000)
        own.setBulkOnBothNetworks(true)
        own.setNetworks(listOf(DeviceNetwork("wi-fi", metered = false), DeviceNetwork("cellular", metered = true)), binder)
        assertEquals(50_000, own.send(Request("$URL/bytes/50000")).body.size)
        assertTrue(own.meteredBytes() > 50_000 && bound.size == 2)
    }
    test("a coroutine without a dispatcher does not run on the network's thread") { name ->
        withContext(Dispatchers.Unconfined) {
            count(name)
            assertEquals("0", request("/count/$name").text())
        }
    }
    test("a streamed body is whole") {
        val size = client.start(Request("$URL/bytes/3000000")).use { it.body().fold(0) { sum, chunk -> sum + chunk.size } }
        assertEquals(3_000_000, size)
    }
    test("a collector that stops ends the stream at the backend") { name ->
        client.start(Request("$URL/events/$name", urgency = 1)).body().first()
        while (count(name) == 0) delay(20)
    }
    test("cancelling a coroutine ends its request at the backend") { name ->
        assertNull(withTimeoutOrNull(2000) { client.send(Request("$URL/events/$name")) })
        while (count(name) == 0) delay(20)
    }
    test("a stored payment runs once across a restart") { name ->
        val payment = Request("$URL/pay/$name", "POST", body = "12.50".toByteArray())
        val handle = client.prepare(payment)
        client.send(payment.copy(handle = handle))
        val restarted = Client(config.copy(savedState = client.saveState()))
        assertEquals("paid 12.50", restarted.send(payment.copy(handle = Handle.parse(handle.stored()))).body.decodeToString())
        assertIs<PaymentStatus.Answered>(restarted.status(handle, payment))
        assertEquals(1, count(name))
    }
    test("a pin is checked") {
        Client(config.copy(pins = listOf(WRONG_PIN, PIN))).connect()
        val mistaken = Client(config.copy(pins = listOf(WRONG_PIN)))
        assertEquals(Cause.TLS, assertFailsWith<RequestException.NotProcessed> { mistaken.connect() }.kind)
    }
    test("the system's proxy is refused unless the app bypasses it") { name ->
        System.setProperty("https.proxyHost", "127.0.0.1")
        try {
            assertEquals(Cause.PROXY, assertFailsWith<RequestException.NotProcessed> { count(name) }.kind)
            Client(config.copy(bypassProxy = true)).send(Request("$URL/count/$name"))
        } finally {
            System.clearProperty("https.proxyHost")
        }
    }
    test("a response has its metrics") {
        val metrics = client.send(Request("$URL/bytes/5000")).metrics
        assertEquals(config.edges[0] to 5000L, metrics.edge to metrics.responseBodyBytes)
        assertTrue(metrics.headMs <= metrics.finishedMs!!)
    }
    test("the platform's roots load, and do not trust a stranger") {
        val stranger = Client(config.copy(rootPem = platformRoots()))
        assertEquals(Cause.TLS, assertFailsWith<RequestException.NotProcessed> { stranger.connect() }.kind)
    }
}

suspend fun interceptor() {
    test("OkHttp gets whole responses, with their headers") {
        assertEquals("/bytes/3000000".repeat(300_000).take(3_000_000), request("/bytes/3000000").text())
        assertEquals("a,b", request("/header/x-id").addHeader("X-Id", "a").addHeader("X-Id", "b").text())
        assertEquals("", request("/bytes/10").head().text())
    }
    test("OkHttp gets responses unzipped, and redirects followed") { name ->
        assertEquals(name, request("/zipped/$name").text())
        assertEquals("1", request("/open/see-other/$name").post(NOTHING).text())
    }
    test("OkHttp never gets a short body as a success") {
        assertFailsWith<IOException> { request("/cut/short").text() }
    }
    test("an OkHttp payment in doubt gives its handle, and is not run again") { name ->
        val failure = assertFailsWith<LarkwireException> { payment("/crash/$name").text() }
        val handle = assertIs<RequestException.OutcomeUnknown>(failure.own).handle
        assertFailsWith<LarkwireException> { payment("/crash/$name").tag(Handle::class.java, handle).text() }
        assertEquals(1, count(name))
    }
    test("an OkHttp call can be cancelled from another thread") {
        val call = okHttp.newCall(request("/hang/on").build())
        thread { Thread.sleep(300).also { call.cancel() } }
        assertIs<RequestException.Cancelled>(assertFailsWith<LarkwireException> { call.execute() }.outcomeOf(call))
    }
    test("closing an OkHttp response ends its stream at the backend") { name ->
        okHttp.newCall(request("/events/$name").build()).execute().use {
            assertEquals("data: tick", it.body()!!.source().readUtf8Line())
        }
        while (count(name) == 0) delay(20)
    }
    test("what the interceptor does not take goes on to OkHttp") {
        val next = okhttp3.Interceptor { throw IOException("passed on") }
        val picky = OkHttpClient.Builder().addInterceptor(LarkwireInterceptor(client) { false }).addInterceptor(next)
        assertEquals("passed on", assertFailsWith<IOException> { picky.build().newCall(request("/").build()).execute() }.message)
    }
}
