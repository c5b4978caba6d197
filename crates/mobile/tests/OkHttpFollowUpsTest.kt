// What follows a 401 or a 307, neither of which proves that a write with no ledger has not run.
import java.net.InetAddress
import java.net.ServerSocket
import java.util.concurrent.TimeUnit
import kotlin.test.assertEquals
import kotlin.test.assertIs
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

    // OkHttp 3 follows no POST's 307.
    if (isOkHttp3) return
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
