// One call that sets up a builder, and its fallback host.
import java.io.IOException
import java.util.concurrent.CountDownLatch
import java.util.concurrent.TimeUnit
import java.util.concurrent.atomic.AtomicBoolean
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertFalse
import kotlin.test.assertIs
import kotlin.test.assertTrue
import kotlinx.coroutines.async
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.runBlocking
import larkwire.Cause
import larkwire.Client
import larkwire.InvalidInput
import larkwire.LarkwireInterceptor
import larkwire.RequestException
import larkwire.offline
import okhttp3.*

/** The backend itself, which is not behind the edge. */
private val origin: String = System.getenv("NO_LEDGER")

fun installed(phone: Client, fallback: String? = origin, settings: Settings = {}) =
    plain(settings).newBuilder().also { LarkwireInterceptor.install(it, phone, "api.test", fallback) }.build()

fun api(path: String) = post("/").url(URL + path)

/** Only an edge says whom it forwards for. */
private fun OkHttpClient.isAtFallback() = fetch(request("/header/x-forwarded-for")) == "200 "

/** A client whose only edge is silent while the flag is set. */
fun cutOff(block: suspend (Client, AtomicBoolean) -> Unit) {
    val isCut = AtomicBoolean(true)
    withoutTcp(isCut::get) { edge, _ -> runBlocking { block(Client(config.copy(edges = listOf(edge), tcpFallback = false)), isCut) } }
}

suspend fun installationInOkHttp() {
    test("a ride's call does not wait behind 60 open ones") { name ->
        val http = installed(client)
        val ended = CountDownLatch(61)
        val callback = object : Callback {
            override fun onFailure(call: Call, e: IOException) = throw e

            override fun onResponse(call: Call, response: Response) = response.close().also { ended.countDown() }
        }
        repeat(60) { http.newCall(api("/open/held/$name").build()).enqueue(callback) }
        http.newCall(request("/release/$name").build()).enqueue(callback)
        assertTrue(ended.await(30, TimeUnit.SECONDS))
    }
    test("the interceptor goes first, so the app's own can answer a resumed payment's 401") { name ->
        val http = installed(client) { addInterceptor(refreshingInItsOwnCall) }
        val handle = client.prepare(larkwire.Request("$URL/guarded/$name", "POST"))
        assertEquals("200 paid 12.50", http.fetch(api("/guarded/$name").resuming(handle)))
        assertEquals(Protocol.HTTP_2, http.newCall(get("/count/$name").build()).execute().use { it.protocol() })
    }
    test("a host is one host") {
        for (bad in listOf("", "https://api.test", "api.test/v1", "*.api.test", "me@api.test", "api.test:port")) {
            assertFailsWith<IllegalArgumentException>(bad) { LarkwireInterceptor.install(OkHttpClient.Builder(), client, bad) }
            assertFailsWith<IllegalArgumentException>(bad) { installed(client, bad) }
        }
    }

    // OkHttp 3 uses no edge that it cannot reach over TCP.
    val returnsToEdge = !isOkHttp3
    test("while no edge can be reached, reads and writes go to the fallback host, until one can") { name ->
        cutOff { phone, isCut ->
            val http = installed(phone) { readTimeout(if (returnsToEdge) 3 else 30, TimeUnit.SECONDS).callTimeout(20, TimeUnit.SECONDS) }
            assertEquals("200 paid 12.50" to 1, http.fetch(api("/open/pay/$name")) to count(name))
            assertTrue(http.isAtFallback())
            assertTrue(phone.isOffline())
            isCut.set(false)
            phone.offline().first { !it }
            if (returnsToEdge) assertFalse(http.isAtFallback())
        }
    }
    if (returnsToEdge) for (isCutFirst in listOf(true, false)) {
        test("a cached redirect leads to the host that is in use, with the token (cached at the fallback: $isCutFirst)") { name ->
            val cache = Cache(java.nio.file.Files.createTempDirectory("cache").toFile(), 1 shl 20)
            cutOff { phone, _ ->
                for (each in if (isCutFirst) listOf(phone, client) else listOf(client, phone)) {
                    val http = installed(each) { cache(cache).callTimeout(20, TimeUnit.SECONDS) }
                    assertEquals("200 fresh", http.fetch(request("/renamed/$name").header("Authorization", "fresh")))
                }
            }
        }
    }
    test("the fallback host's cookies are judged as those of the app's own") {
        cutOff { phone, _ ->
            for ((domain, expected) in listOf("api.test" to "200 session=7", "127.0.0.1" to "200 ", "other.test" to "200 ")) {
                val http = installed(phone) { cookieJar(Jar()) }
                http.fetch(request("/domain-cookie/$domain"))
                assertEquals(expected, http.fetch(request("/header/cookie")))
            }
        }
    }
    test("the fallback host is asked for the app's own, so a cookie that it derives from that replaces an edge's") {
        cutOff { phone, _ ->
            val scopes = listOf(client, phone).map { each ->
                val jar = Jar()
                installed(each) { cookieJar(jar) }.fetch(request("/host-cookie/7"))
                jar.loadForRequest(request("/").build().url()).map { "$it" }
            }
            assertEquals(List(2) { listOf("session=api.test; domain=api.test; path=/") }, scopes)
        }
    }
    test("the fallback host's redirect to the app's own host is followed at the fallback host, with the token") {
        cutOff { phone, _ ->
            val read = request("/go/on?https:__api.test_header_authorization").header("Authorization", "fresh")
            assertEquals("200 fresh", installed(phone) { callTimeout(20, TimeUnit.SECONDS) }.fetch(read))
            val unfollowed = installed(phone) { followRedirects(false) }.newCall(read.build()).execute()
            assertEquals("$URL/header/authorization", unfollowed.use { it.header("Location") })
        }
    }
    val thirdHost = origin.replace("127.0.0.1", "backup.test")
    val detour = "/go/on?https:__${thirdHost}_go_on?https:__api.test_header_host"
    val loopback = object : Dns { override fun lookup(hostname: String) = Dns.SYSTEM.lookup("127.0.0.1") }
    test("and so is one by way of a third host") {
        cutOff { phone, _ ->
            assertEquals("200 api.test", installed(phone) { dns(loopback).callTimeout(20, TimeUnit.SECONDS) }.fetch(request(detour)))
        }
    }
    if (returnsToEdge) test("a request that a third host sends back twice waits for an edge") {
        cutOff { phone, isCut ->
            var visits = 0
            val circling = Interceptor { chain ->
                val response = chain.proceed(chain.request())
                if (chain.request().url().host() != "backup.test" || ++visits > 2) return@Interceptor response
                isCut.set(visits < 2)
                response.newBuilder().header("Location", URL + detour).build()
            }
            val http = installed(phone) {
                // A socket factory would be asked over TCP, where this edge is silent for the whole timeout.
                LarkwireInterceptor.trust(this, trustIn(config.rootPem!!))
                dns(loopback).addNetworkInterceptor(circling).connectTimeout(60, TimeUnit.SECONDS).readTimeout(60, TimeUnit.SECONDS)
            }
            assertEquals("200 api.test" to 3, http.fetch(request(detour)) to visits)
        }
    }
    test("nothing with a key or a handle goes there") { name ->
        val handle = client.prepare(larkwire.Request("$URL/pay/$name", "POST"))
        cutOff { phone, _ ->
            val brief: Settings = { readTimeout(1, TimeUnit.SECONDS) }
            val calls = listOf(
                installed(phone, settings = brief) to api("/pay/$name").marked(LarkwireInterceptor.Kind.PAYMENT),
                installed(phone, settings = brief) to api("/pay/$name").header("Idempotency-Key", name),
                installed(phone, settings = brief) to api("/pay/$name").header("Idempotency-Key", name).get(),
                installed(phone, settings = brief) to api("/pay/$name").header("Idempotency-Key", name).method("QUERY", NOTHING),
                installed(phone, settings = brief) to api("/pay/$name").tag(handle),
                installed(phone) { brief(); addInterceptor(keying) } to api("/pay/$name"),
                installed(phone) { brief(); addNetworkInterceptor(keying) } to api("/pay/$name"),
            )
            for ((http, request) in calls) assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(request) })
        }
        assertEquals(0, count(name))
    }
    test("nor does a write that an edge may have run, or a request whose edge is not trusted") { name ->
        doubtOf { installed(client, settings = again { it }).fetch(api("/open/crash/$name")) }
        val outcome = outcomeOf { installed(Client(config.copy(pins = listOf(WRONG_PIN)))).fetch(api("/open/pay/$name")) }
        assertEquals(Cause.TLS to 1, assertIs<RequestException.NotProcessed>(outcome).kind to count(name))
    }
    test("a client with pins falls back only to a host with pins") { name ->
        cutOff { unpinned, _ ->
            val phone = Client(unpinned.config().copy(pins = listOf(PIN)))
            fun pinning(host: String) = installed(phone) {
                certificatePinner(CertificatePinner.Builder().add(host, PIN).build()).readTimeout(3, TimeUnit.SECONDS)
            }
            for (host in listOf("api.test", "backup.test")) {
                assertIs<RequestException.NotProcessed>(outcomeOf { pinning(host).fetch(api("/open/pay/$name")) })
            }
            assertEquals("200 paid 12.50" to 1, pinning("127.0.0.1").fetch(api("/open/pay/$name")) to count(name))
        }
    }
    test("no request takes a connection to the fallback host that has been idle") { name ->
        cutOff { phone, _ ->
            val used = mutableSetOf<Connection>()
            // This server keeps its connections.
            val http = installed(phone, config.edges[0]) { addNetworkInterceptor { used += it.connection()!!; it.proceed(it.request()) } }
            http.fetch(request("/count/$name"))
            kotlinx.coroutines.delay(1100)
            assertEquals("200 0" to 2, http.fetch(request("/count/$name")) to used.size)
        }
    }
    test("a fallback host that the app's roots refuse is sent nothing, although OkHttp trusts it") { name ->
        cutOff { trusting, _ ->
            val http = installed(Client(trusting.config().copy(rootPem = larkwire.platformRoots()))) { readTimeout(3, TimeUnit.SECONDS) }
            assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(api("/open/pay/$name")) })
        }
        assertEquals(0, count(name))
    }
    test("a write that the fallback host may have run goes to no edge") { name ->
        cutOff { phone, isCut ->
            val reconnecting = again { it.also { isCut.set(false); runBlocking { phone.connect() } } }
            assertFailsWith<IOException> { installed(phone) { reconnecting(); readTimeout(3, TimeUnit.SECONDS) }.fetch(api("/open/crash/$name")) }
        }
        assertEquals(1, count(name))
    }
    test("OkHttp does not repeat a redirect's GET that is a write") { name ->
        cutOff { phone, _ ->
            // OkHttp retries if it has another address. This server keeps no connection, and does not say so.
            val twice = object : Dns { override fun lookup(hostname: String) = loopback.lookup(hostname) + loopback.lookup(hostname) }
            val read = request("/go/on?_open_crash_$name?%5Fmethod=POST").header("Connection", "close")
            assertFailsWith<IOException> { installed(phone, thirdHost) { dns(twice) }.fetch(read) }
        }
        assertEquals(1, count(name))
    }
    if (returnsToEdge) test("if the fallback host is out of reach too, a request waits out the tunnel") { name ->
        val closed = java.net.ServerSocket(0, 0, java.net.InetAddress.getLoopbackAddress()).use { it.localPort }
        cutOff { phone, isCut ->
            val leaving = object : EventListener() {
                override fun connectFailed(call: Call, at: java.net.InetSocketAddress, proxy: java.net.Proxy, protocol: Protocol?, e: IOException) = isCut.set(false)
            }
            val http = installed(phone, "127.0.0.1:$closed") { eventListener(leaving).readTimeout(5, TimeUnit.SECONDS) }
            assertEquals("200 paid 12.50" to 1, http.fetch(api("/open/pay/$name")) to count(name))
        }
    }
    if (returnsToEdge) test("and so does one whose redirect is in the cache") { name ->
        val closed = java.net.ServerSocket(0, 0, java.net.InetAddress.getLoopbackAddress()).use { it.localPort }
        val cache = Cache(java.nio.file.Files.createTempDirectory("cache").toFile(), 1 shl 20)
        val read = request("/renamed/$name").header("Authorization", "fresh")
        assertEquals("200 fresh", installed(client) { cache(cache) }.fetch(read))
        cutOff { phone, isCut ->
            val leaving = object : EventListener() {
                override fun connectFailed(call: Call, at: java.net.InetSocketAddress, proxy: java.net.Proxy, protocol: Protocol?, e: IOException) = isCut.set(false)
            }
            assertEquals("200 fresh", installed(phone, "127.0.0.1:$closed") { cache(cache).eventListener(leaving) }.fetch(read))
        }
    }

    test("a request waits while the client is offline, unless it has a silence limit") { name ->
        cutOff { phone, isCut ->
            val limited = Client(phone.config().copy(silenceLimitMs = 300))
            assertEquals(Cause.NETWORK, assertFailsWith<RequestException.NotProcessed> { limited.send(larkwire.Request("$URL/count/$name")) }.kind)
            coroutineScope {
                val waiting = async { phone.send(larkwire.Request("$URL/count/$name")) }
                phone.offline().first { it }
                isCut.set(false)
                assertEquals(200 to false, waiting.await().head.status to phone.offline().first { !it })
            }
        }
        assertFailsWith<InvalidInput> { Client(config.copy(silenceLimitMs = 0)) }
    }
}
