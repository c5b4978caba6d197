// A call ends with its own answer, or with a failure that is true of it.
import java.io.IOException
import java.util.concurrent.CompletableFuture
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import larkwire.Client
import larkwire.Handle
import larkwire.LarkwireException
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import okhttp3.*

private class SessionOver : IOException()

/** A client in which these stand before Larkwire's. */
fun behind(vararg earlier: Interceptor) = plain { earlier.forEach(::addInterceptor); addInterceptor(shared) }

private fun assertOutOfOrder(block: () -> Unit) =
    assertContains(assertIs<RequestException.NotProcessed>(outcomeOf(block)).reason, "interceptor first")

suspend fun endingsThroughOkHttp() {
    test("a payment's 303 goes to the app, also when it is resumed") { name ->
        val handle = prepared("/see-busy/$name")
        for (payment in listOf(post("/see-busy/$name").tag(handle), post("/see-busy/$name").resuming(handle))) {
            assertEquals("303 /busy/$name", ours().newCall(payment.build()).execute().use { "${it.code()} ${it.header("Location")}" })
        }
        assertEquals(1, count(name))
    }
    test("an interceptor may fetch a payment's receipt, but no other response belies the payment's") { name ->
        fun then(path: String) = ours(settings = again { get("$path/$name").build() })
        assertEquals("200 1", then("/count").fetch(pay("/see-other/$name")))
        assertNotNull(doubtOf { then("/busy").fetch(pay("/see-other/$name")) })
        assertNotNull(doubtOf { then("/count").fetch(pay("/fail/$name")) })
    }
    test("a write with other headers never gets the answer of the first") { name ->
        val http = ours(settings = again { it.newBuilder().header("Authorization", "second account").build() })
        for ((action, status) in listOf("pay" to 200, "fail" to 500)) {
            val failure = assertFailsWith<LarkwireException> { http.fetch(post("/open/$action/$name")) }
            assertContains(assertIs<RequestException.OutcomeUnknown>(failure.outcome).reason, "was not sent")
            assertEquals(status, failure.status)
        }
        assertEquals(2, count(name))
    }
    test("a 408 or 503 that OkHttp would retry reaches the app as it came, whoever has sent the write") { name ->
        for (settings in listOf({}, onlyHttp1)) for ((action, expected) in listOf("pay-and-time-out" to "408 null", "pay-and-stall" to "503 0")) {
            val response = ours(settings = settings).newCall(post("/open/$action/$name").build()).execute()
            assertEquals(expected, response.use { "${it.code()} ${it.header("Retry-After")}" })
        }
        assertEquals(4, count(name))
    }
    same("an authenticator's exception ends a write", "SessionOver", { authenticator { _, _ -> throw SessionOver() } }) {
        fetch(post("/open/guarded/$it"))
    }

    test("a fresh payment that is declined after a new token gets that refusal, and a resumed one its status") { name ->
        val http = ours(settings = freshToken)
        val handle = prepared("/declining/$name")
        assertEquals("402 declined", http.fetch(post("/declining/$name").tag(handle)))
        val failure = assertFailsWith<LarkwireException> { http.fetch(post("/declining/$name").resuming(handle)) }
        assertIs<RequestException.OutcomeUnknown>(failure.outcome)
        assertEquals(402, failure.status)
        assertNotNull(doubtOf { http.fetch(post("/declining/$name").tag(handle)) })
    }
    test("a handle that was refused and has then paid is in doubt at its next refusal") { name ->
        val payment = post("/guarded/$name").tag(prepared("/guarded/$name"))
        assertEquals("200 paid 12.50", ours(settings = freshToken).fetch(payment))
        assertNotNull(doubtOf { ours().fetch(payment.build().saying("21.50").newBuilder()) })
    }
    test("a token request that is REPEATABLE goes beside a payment, at any host") { name ->
        for (host in listOf(URL, edge)) {
            val token = post("/", "refresh").url("$host/open/token/valid").marked(Kind.REPEATABLE).build()
            val handle = client.prepare(larkwire.Request("$URL/guarded/$name", "POST"))
            for (payment in listOf(api("/guarded/$name").marked(Kind.PAYMENT), api("/guarded/$name").tag(handle), api("/guarded/$name").resuming(handle))) {
                assertEquals("200 paid 12.50", installed(client) { addInterceptor(refreshing { token }) }.fetch(payment))
            }
        }
        assertEquals(4, count(name))
    }
    test("interceptors that tag, move and seal every request do not make such a request of the payment") { name ->
        val parts = listOf(
            rewriting { it.newBuilder().marked(Kind.REPEATABLE).build() },
            rewriting { it.newBuilder().url("$edge/open/pay/$name").build() },
            rewriting { it.withContent(String::reversed) },
        )
        for (first in parts) for (second in parts - first) for (inApp in 0..3) {
            val order = listOf(first, second) + (parts - first - second)
            val http = ours { order.take(inApp).forEach(::addInterceptor); order.drop(inApp).forEach(::addNetworkInterceptor) }
            assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(pay("/pay/$name")) })
        }
        assertEquals(0, count(name))
    }
    val unsizing = rewriting { it.newBuilder().post(bodyOf(-1, it.body()!!::writeTo)).build() }
    val atItsUrl = refreshing { it.saying("refresh").newBuilder().header("Authorization", "fresh").marked(Kind.REPEATABLE).build() }
    val anyTokenIsFresh = rewriting { if (it.header("Authorization") == null) it else it.newBuilder().header("Authorization", "fresh").build() }
    for (kind in listOf(null, Kind.REPEATABLE)) {
        val settings: Settings = { addInterceptor(atItsUrl).addInterceptor(anyTokenIsFresh).addInterceptor(unsizing) }
        same("a shorter token request goes to the write's own URL (tag: $kind)", "200 18", settings) {
            fetch(post("/open/guarded-upload/$it", "mutation { rate } ").tag(Kind::class.java, kind))
        }
    }

    test("a payment is refused unless Larkwire's interceptor is first") { name ->
        val http = behind(rewriting { it })
        assertOutOfOrder { http.fetch(pay("/pay/$name")) }
        val resumed = post("/pay/$name").resuming(prepared("/pay/$name"))
        assertNotNull(doubtOf { http.fetch(resumed) })
        assertEquals("200 0" to "200 paid 12.50", behind(rebuilding).fetch(get("/count/$name")) to http.fetch(post("/open/pay/$name")))
    }
    test("so is a write that may have lost its handle before it") { name ->
        val handle = prepared("/open/pay/$name")
        val outbox = rewriting { it.newBuilder().tag(Handle::class.java, handle).build() }
        assertOutOfOrder { behind(outbox, rebuilding).fetch(post("/open/pay/$name")) }
        assertEquals(0, count(name))
    }
    val untrusted = ours(LarkwireInterceptor(Client(config.copy(pins = listOf(WRONG_PIN)))))
    test("no call that such an interceptor makes denies a payment that has yet to reach Larkwire") { name ->
        val resumed = post("/pay/$name").resuming(prepared("/pay/$name"))
        for (inner in listOf(post("/open/token/valid"), pay("/pay/other-$name"))) {
            doubtOf { behind(Interceptor { untrusted.newCall(inner.build()).execute() }).fetch(resumed) }
        }
    }
    test("known bug F999, expected to show: one that it makes on another thread does") { name ->
        val onAnotherThread = Interceptor {
            CompletableFuture.supplyAsync { runCatching { untrusted.newCall(post("/open/token/valid").build()).execute() } }.get().getOrThrow()
        }
        val resumed = post("/pay/$name").resuming(prepared("/pay/$name"))
        assertIs<RequestException.NotProcessed>(outcomeOf { behind(onAnotherThread).fetch(resumed) })
    }
}
