// What follows a 401 or a 307, neither of which proves that a write with no ledger has not run.
import java.net.InetAddress
import java.net.ServerSocket
import java.util.UUID
import java.util.concurrent.TimeUnit
import kotlin.test.assertEquals
import kotlin.test.assertIs
import kotlinx.coroutines.runBlocking
import larkwire.Client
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

    val refresh = refreshing { post("/open/token/valid", "refresh").build() }
    val keying = Interceptor { it.proceed(it.request().newBuilder().header("Idempotency-Key", "${UUID.randomUUID()}").build()) }
    val firstToken = Interceptor { it.proceed(post("/open/first/token/valid", "hello").build()).close().run { it.proceed(it.request()) } }
    val refreshes = mapOf<String, Settings>(
        "has its route's key" to { addInterceptor(refreshing { post("/token/valid", "refresh").build() }) },
        "has a drawn key" to { addInterceptor(refresh).addInterceptor(keying) },
        "is the call's second" to { addInterceptor(firstToken).addInterceptor(refresh) },
    )
    for ((token, settings) in refreshes) {
        test("a payment is sent again after a 401 and a token request that $token") { name ->
            assertEquals("200 paid 12.50" to 1, ours(settings = settings).fetch(post("/guarded/$name")) to count(name))
        }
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
    test("a retry after a 307 and a 401 runs once") { name ->
        assertEquals("200 paid 12.50" to 1, ours { addInterceptor(refresh) }.fetch(post("/open/moved-to/$name?/open/guarded/$name")) to count(name))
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
