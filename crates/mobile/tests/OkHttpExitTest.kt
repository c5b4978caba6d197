// Requests that OkHttp itself sends, at the fallback host or for a setting, keep the app's trust, cookies and cache.
import java.io.IOException
import java.net.InetAddress
import java.net.Proxy
import java.net.ServerSocket
import java.net.SocketTimeoutException
import java.nio.file.Files
import java.util.concurrent.TimeUnit
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.runBlocking
import larkwire.Cause
import larkwire.Client
import larkwire.LarkwireInterceptor
import larkwire.RequestException
import larkwire.offline
import larkwire.platformRoots
import okhttp3.*

val onlyHttp1: Settings = { protocols(listOf(Protocol.HTTP_1_1)) }

private fun assertMistrusted(advice: String, block: () -> Unit) {
    val outcome = assertIs<RequestException.NotProcessed>(outcomeOf(block))
    assertEquals(Cause.TLS, outcome.kind)
    assertContains(outcome.reason, advice)
}

private fun pinning(vararg pins: String): Settings = { certificatePinner(CertificatePinner.Builder().add("127.0.0.1", *pins).build()) }

suspend fun exitsToOkHttp() {
    test("no setting is a way past Config.pins") { name ->
        val mistaken = LarkwireInterceptor(Client(config.copy(pins = listOf(WRONG_PIN))))
        ServerSocket(0, 0, InetAddress.getLoopbackAddress()).use { server ->
            val proxied: Settings = { proxy(Proxy(Proxy.Type.HTTP, server.localSocketAddress)).callTimeout(5, TimeUnit.SECONDS) }
            val looser: Settings = { onlyHttp1(); pinning(PIN, WRONG_PIN)() }
            for (settings in listOf<Settings>(proxied, onlyHttp1, { hostnameVerifier { _, _ -> true } }, pinning(PIN), looser)) {
                assertMistrusted("certificatePinner") { ours(mistaken, settings).fetch(post("/open/pay/$name")) }
            }
            assertFailsWith<SocketTimeoutException> { server.apply { soTimeout = 1 }.accept() }
        }
        assertMistrusted("certificatePinner") { ours(mistaken).fetch(get("/cached/$name").header("Upgrade", "websocket")) }
        assertEquals(0, count(name))
        val right = LarkwireInterceptor(Client(config.copy(pins = listOf(PIN, WRONG_PIN))))
        assertEquals("200 0", ours(right) { onlyHttp1(); pinning(PIN)() }.fetch(get("/count/$name")))
        assertEquals("200 0", installed(Client(config.copy(pins = listOf(WRONG_PIN)))).fetch(get("/count/$name")))
    }
    test("nor past Config.rootPem") { name ->
        val stranger = LarkwireInterceptor(Client(config.copy(rootPem = platformRoots())))
        assertMistrusted("Config.rootPem") { ours(stranger, onlyHttp1).fetch(post("/open/pay/$name")) }
        val bundle = "# Ours\n${config.rootPem}\n# The platform's\n${platformRoots()}".replace("\r\n", "\n").replace("\n", "\r\n")
        assertEquals("200 0", ours(LarkwireInterceptor(Client(config.copy(rootPem = bundle))), onlyHttp1).fetch(get("/count/$name")))
    }

    test("the edges and the fallback host share one cache") { name ->
        val cache = Cache(Files.createTempDirectory("cache").toFile(), 1 shl 20)
        cutOff { phone, _ ->
            val (atEdge, atFallback) = listOf(client, phone).map { installed(it) { cache(cache) } }
            val read = request("/open/cached/$name")
            assertEquals(listOf("200 1", "200 1"), listOf(atEdge.fetch(read), atFallback.fetch(read)))
            atFallback.fetch(api("/open/cached/$name"))
            assertEquals("200 3", atEdge.fetch(read))
            atEdge.fetch(api("/open/cached/$name"))
            assertEquals(listOf("200 5", "200 5"), listOf(atFallback.fetch(read), atEdge.fetch(read)))
        }
    }
    test("and one jar of cookies") { name ->
        cutOff { phone, _ ->
            for (phones in listOf(listOf(client, phone), listOf(phone, client))) {
                val jar = Jar()
                val (first, second) = phones.map { installed(it) { cookieJar(jar) } }
                assertEquals("200 " to "200 ", first.fetch(api("/open/login/$name")) to second.fetch(request("/account/$name")))
            }
            assertEquals("200 api.test", installed(phone).fetch(request("/header/host")))
        }
    }
    // OkHttp 3 uses no edge that it cannot reach over TCP.
    if (!isOkHttp3) test("a write that got a 401 at the fallback host is the same write at an edge") { name ->
        cutOff { phone, isCut ->
            val reconnecting = Interceptor { chain ->
                val refused = chain.proceed(chain.request()).apply { close() }.request()
                assertEquals(chain.request().url(), refused.url())
                isCut.set(false)
                runBlocking { phone.offline().first { !it } }
                chain.proceed(refused.newBuilder().header("Authorization", "fresh").build())
            }
            val http = installed(phone) { addInterceptor(reconnecting).readTimeout(3, TimeUnit.SECONDS) }
            assertEquals("200 paid 12.50" to 1, http.fetch(api("/open/challenged/$name")) to count(name))
        }
    }
    test("after a 401, OkHttp itself sends the same bytes in a new body, and no others") { name ->
        fun repeating(change: (String) -> String): Settings = {
            again { it.withContent(change).newBuilder().header("Authorization", "fresh").build() }()
            callTimeout(15, TimeUnit.SECONDS)
        }
        cutOff { phone, _ ->
            val ways = listOf<(Settings) -> String>(
                { ours { it(); onlyHttp1() }.fetch(post("/open/challenged/$name")) },
                { installed(phone, settings = it).fetch(api("/open/challenged/$name").header("Connection", "close")) },
            )
            for (send in ways) {
                assertEquals("200 paid 12.50", send(repeating { it }))
                assertContains(assertFailsWith<IOException> { send(repeating { "21.50" }) }.message!!, "may only repeat its write")
            }
        }
        assertEquals(2, count(name))
    }
}
