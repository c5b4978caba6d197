// A call ends with its own answer, or with a failure that is true of it.
import java.io.IOException
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import larkwire.Handle
import larkwire.LarkwireException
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
            assertContains(assertIs<RequestException.OutcomeUnknown>(failure.own).reason, "was not sent")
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
        assertIs<RequestException.OutcomeUnknown>(failure.own)
        assertEquals(402, failure.status)
        assertNotNull(doubtOf { http.fetch(post("/declining/$name").tag(handle)) })
    }
    test("a handle that was refused and has then paid is in doubt at its next refusal") { name ->
        val payment = post("/guarded/$name").tag(prepared("/guarded/$name"))
        assertEquals("200 paid 12.50", ours(settings = freshToken).fetch(payment))
        assertNotNull(doubtOf { ours().fetch(payment.build().saying("21.50").newBuilder()) })
    }
    test("a payment that was refused never ends with another request's success") { name ->
        for (other in listOf(post("/open/token/valid", "refresh"), get("/count/$name"))) {
            assertIs<RequestException.NotProcessed>(outcomeOf { ours(settings = again { other.build() }).fetch(pay("/guarded/$name")) })
        }
        // This one runs, so the call can no longer say that nothing has.
        val token = post("/open/token/valid", "refresh").marked(Kind.REPEATABLE).build()
        val handle = assertNotNull(doubtOf { ours(settings = again { token }).fetch(pay("/guarded/$name")) })
        assertEquals("200 paid 12.50" to 1, ours(settings = freshToken).fetch(post("/guarded/$name").resuming(handle)) to count(name))
    }
    test("a payment that is tagged, moved and sealed never leaves, whether one interceptor does that or three") { name ->
        val changes = listOf<(Request) -> Request>(
            { it.newBuilder().marked(Kind.REPEATABLE).build() },
            { it.newBuilder().url("$edge/open/pay/$name").build() },
            { it.withContent(String::reversed) },
        )
        val parts = changes.map(::rewriting)
        val orders = parts.flatMap { first -> (parts - first).map { listOf(first, it) + (parts - first - it) } }
        val atOnce = rewriting { changes.fold(it) { request, change -> change(request) } }
        for (order in orders + listOf(listOf(atOnce))) for (inApp in 0..order.size) {
            val http = ours { order.take(inApp).forEach(::addInterceptor); order.drop(inApp).forEach(::addNetworkInterceptor) }
            assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(pay("/pay/$name")) })
        }
        assertEquals(0, count(name))
    }
    test("a retry is not sent empty because an interceptor's own body is spent") { name ->
        val sealing = rewriting {
            val sealed = okio.Buffer().also(it.body()!!::writeTo)
            it.newBuilder().post(bodyOf(-1) { writeAll(sealed) }).build()
        }
        val http = ours { addInterceptor(sealing); again { it }(); addInterceptor(unsizing) }
        assertContains("${assertFailsWith<IOException> { http.fetch(post("/open/fail/$name").marked(Kind.REPEATABLE)) }}", "an earlier try")
        assertEquals(1, count(name))
    }
    test("a retry interceptor before Larkwire's runs a write with no key once") { name ->
        val http = plain { again { it }(); addInterceptor(shared) }
        for (action in listOf("pay", "fail", "see-other", "crash")) {
            assertEquals(null to 1, doubtOf { http.fetch(post("/open/$action/$action-$name")) } to count("$action-$name"))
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
    test("a write that the app itself has tagged REPEATABLE may get a header before it") { name ->
        val tracing = rewriting { it.newBuilder().header("traceparent", "7").build() }
        val tagging = rewriting { it.newBuilder().marked(Kind.REPEATABLE).build() }
        val moving = rewriting { it.newBuilder().url("$edge/open/pay/$name").build() }
        assertOutOfOrder { behind(tagging).fetch(post("/open/pay/$name")) }
        assertOutOfOrder { behind(moving).fetch(post("/open/token/valid").marked(Kind.REPEATABLE)) }
        assertEquals("200 paid 12.50", behind(tracing).fetch(post("/open/pay/$name").marked(Kind.REPEATABLE)))
        assertEquals(1, count(name))
    }
    test("and may then be moved by a later interceptor or a 307") { name ->
        val tracing = rewriting { it.newBuilder().header("traceparent", "7").build() }
        val signing = rewriting { it.newBuilder().url("${it.url()}?key=1").build() }
        val http = behind(tracing).newBuilder().addInterceptor(signing).build()
        assertEquals("200 paid 12.50", http.fetch(post("/open/pay/$name").marked(Kind.REPEATABLE)))
        // OkHttp 3 follows no POST's 307.
        if (!isOkHttp3) assertEquals("200 paid 12.50", behind(tracing).fetch(post("/open/moved/$name").marked(Kind.REPEATABLE)))
    }
}
