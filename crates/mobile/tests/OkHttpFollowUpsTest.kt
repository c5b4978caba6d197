// What follows a 401 or a 307, neither of which proves that a write with no ledger has not run.
import java.net.InetAddress
import java.net.ServerSocket
import java.util.UUID
import java.util.concurrent.TimeUnit
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertIs
import kotlinx.coroutines.runBlocking
import larkwire.Client
import larkwire.Handle
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import okhttp3.*

private val direct = LarkwireInterceptor(Client(config.copy(edges = emptyList())))

private val answeringBearer: Settings = {
    authenticator { _, response ->
        val isExpired = response.challenges().any { it.scheme() == "Bearer" } && response.body()!!.string() == "expired"
        if (isExpired) response.request().newBuilder().header("Authorization", "fresh").build() else null
    }
}

suspend fun followUpsThroughOkHttp() {
    test("a resumed payment's 401 has its challenge and its body") { name ->
        val payment = post("/challenged/$name").resuming(prepared("/challenged/$name"))
        assertEquals("200 paid 12.50", ours(settings = answeringBearer).fetch(payment))
    }
    test("a POST with a key gets a fresh token at a server with no ledger") { name ->
        val request = { post("/").url("https://${System.getenv("NO_LEDGER")}/challenged/$name") }
        for (payment in listOf(request().header("Idempotency-Key", name), request().marked(Kind.PAYMENT))) {
            assertEquals("200 paid 12.50", ours(direct, answeringBearer).fetch(payment))
        }
        assertEquals(2, count(name))
    }

    val refresh = refreshing { post("/open/token/valid", "refresh").marked(Kind.REPEATABLE).build() }
    test("a write is sent again after a 401 and a token request that is REPEATABLE") { name ->
        assertEquals("200 paid 12.50" to 1, ours { addInterceptor(refresh) }.fetch(post("/open/guarded/$name")) to count(name))
    }
    test("a 401 gives a write's place to no other") { name ->
        for (other in listOf(post("/open/v2/pay/$name"), post("/open/pay-and-refuse/$name", "cents=1250"))) {
            doubtOf { ours(settings = again { other.build() }).fetch(post("/open/pay-and-refuse/$name")) }
        }
        assertEquals(2, count(name))
    }
    test("nor its key") { name ->
        val keyed = Interceptor { it.proceed(it.request().newBuilder().header("Idempotency-Key", name).build()) }
        val inheriting = refreshing { it.rewritten("/token/valid?of=$name", "refresh") }
        // The key has been refused, which says nothing of earlier calls.
        val outcome = outcomeOf { ours { addInterceptor(keyed).addInterceptor(inheriting) }.fetch(post("/guarded/$name")) }
        assertEquals(larkwire.Cause.INVALID_REQUEST, assertIs<RequestException.OutcomeUnknown>(outcome).kind)
        assertEquals(emptyList(), recordsOf(name))
        assertEquals("200 paid 12.50", ours { addInterceptor(keyed).addInterceptor(refreshingInItsOwnCall) }.fetch(post("/guarded/$name")))
    }
    test("a 401 that is cut short gives nothing back") { name ->
        doubtOf { ours { again { it }(); freshToken() }.fetch(post("/open/cut-refusal/$name")) }
        assertEquals(1, count(name))
    }
    test("a payment that has timed out is not sent in another form after a 401") { name ->
        val olderForm = Interceptor { chain ->
            runCatching { chain.withReadTimeout(3, TimeUnit.SECONDS).proceed(chain.request()) }
            runBlocking { release(name) }
            assertEquals(401, chain.proceed(chain.request()).use { it.code() })
            chain.proceed(post("/open/pay/older-$name", "cents=1250").build())
        }
        doubtOf { ours().newBuilder().addInterceptor(olderForm).build().fetch(post("/held-refused/$name").marked(Kind.PAYMENT)) }
        assertEquals(0, count("older-$name"))
    }

    // OkHttp 3 follows no POST's 307.
    if (isOkHttp3) return
    val signing = Interceptor { chain ->
        val url = chain.request().url().newBuilder().addQueryParameter("nonce", "${UUID.randomUUID()}").build()
        chain.proceed(chain.request().newBuilder().url(url).build())
    }
    test("a 307 is followed although a network interceptor adds to each query") { name ->
        assertEquals("200 paid 12.50" to 1, ours { addNetworkInterceptor(signing) }.fetch(post("/open/moved/$name")) to count(name))
    }
    test("after a 307 the authenticator answers a 401, and the first request is never sent again") { name ->
        val request = post("/open/moved-to/$name?/open/guarded/$name")
        assertEquals("200 paid 12.50" to 1, ours(settings = freshToken).fetch(request) to count(name))
        doubtOf { ours { addInterceptor(refresh) }.fetch(post("/open/pay-and-go/first-$name?/open/guarded/$name")) }
        assertEquals(1 to 1, count("first-$name") to count(name))
    }
    test("a redirect makes no payment") { name ->
        assertContains(ours().fetch(post("/open/moved-to/$name?/pay/$name")), "400 no_key")
        doubtOf { ours(settings = again { it }).fetch(post("/open/pay-and-go/first-$name?/pay/$name")) }
        assertEquals(1 to 0, count("first-$name") to count(name))
    }
    for (host in listOf(edge, "https://backup.test")) {
        test("a handle that 0.3.0 stored for a POST that was redirected to $host is resumed there") { name ->
            val asked = "$edge/open/pay-and-go/first-$name"
            val payment = larkwire.Request("$host/pay/$name", "POST", body = "12.50".toByteArray(), addKey = true)
            val urls = listOf(asked, payment.url).joinToString("@") { url -> url.toByteArray().joinToString("") { "%02x".format(it) } }
            val handle = Handle.parse("${client.send(payment).head.handle!!.stored()}@$urls@")
            val call = ours(settings = again { it }).newCall(post("/").url(asked).tag(handle).build())
            assertEquals("paid 12.50", call.execute().body()!!.string())
            assertEquals(handle.stored(), shared.handle(call).stored())
            assertEquals(0 to 1, count("first-$name") to count(name))
        }
    }
    test("a retry with another query does not get the 307 of the first") { name ->
        val http = ours(settings = again { it.newBuilder().url("$edge/open/moved-to/$name?/open/pay/other-$name").build() })
        doubtOf { http.fetch(post("/open/moved-to/$name?/open/pay/$name")) }
        assertEquals(1 to 0, count(name) to count("other-$name"))
    }
    val closed = ServerSocket(0, 0, InetAddress.getLoopbackAddress()).use { it.localPort }
    val retries = mapOf<String, Settings>(
        "no retry" to {},
        "a retry" to again { it },
        "a signed retry" to again { it.newBuilder().url("${it.url()}?ts=2").build() },
    )
    for ((retry, settings) in retries) {
        test("a POST that ran and was sent on to nowhere is in doubt, and runs once, with $retry") { name ->
            val http = ours(direct) { settings(); readTimeout(3, TimeUnit.SECONDS) }
            assertIs<RequestException.OutcomeUnknown>(outcomeOf { http.fetch(post("/open/pay-and-go/$name?https://127.0.0.1:$closed/")) })
            assertEquals(1, count(name))
        }
    }
}
