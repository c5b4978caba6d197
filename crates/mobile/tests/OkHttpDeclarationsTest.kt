// Only the app's own request declares a payment, and no other write leaves its call.
import java.io.IOException
import java.util.concurrent.CyclicBarrier
import java.util.concurrent.FutureTask
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import kotlin.test.assertNull
import kotlinx.coroutines.runBlocking
import larkwire.Cause
import larkwire.Client
import larkwire.Handle
import larkwire.LarkwireException
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.PaymentStatus
import larkwire.RequestException
import okhttp3.*
import okio.Buffer
import okio.BufferedSink

fun rewriting(change: (Request) -> Request) = Interceptor { it.proceed(change(it.request())) }

fun Request.withContent(change: (String) -> String): Request {
    val content = Buffer().also { body()?.writeTo(it) }.readUtf8()
    return newBuilder().method(method(), RequestBody.create(null, change(content))).build()
}

val rebuilding = rewriting { Request.Builder().url(it.url()).headers(it.headers()).method(it.method(), it.body()).build() }

private fun written(length: Long, write: (BufferedSink) -> Unit) = object : RequestBody() {
    override fun contentType(): MediaType? = null

    override fun contentLength() = length

    override fun writeTo(sink: BufferedSink) = write(sink)
}

private fun assertRefused(advice: String, block: () -> Unit) {
    val outcome = assertIs<RequestException.NotProcessed>(outcomeOf(block))
    assertEquals(Cause.INVALID_REQUEST, outcome.kind)
    assertContains(outcome.reason, advice)
}

/** The interceptor after Larkwire's, and as a network interceptor. */
private fun everywhere(interceptor: Interceptor) = listOf(ours { addInterceptor(interceptor) }, ours { addNetworkInterceptor(interceptor) })

suspend fun declarationsThroughOkHttp() {
    test("a wrapper around a payment's body that can be read only once is refused, with advice, on every pass") { name ->
        for (length in listOf(5L, -1L)) for (retry in listOf<Settings>({}, again { it })) {
            val stream = Buffer().writeUtf8("12.50")
            val wrapping = rewriting { it.newBuilder().post(written(length, it.body()!!::writeTo)).build() }
            val payment = get("/pay/$name").header("Idempotency-Key", name).post(written(length) { it.writeAll(stream) })
            val outcome = outcomeOf { ours { retry(); addInterceptor(wrapping) }.fetch(payment) }
            assertContains(assertIs<RequestException.NotProcessed>(outcome).reason, "a payment")
        }
        assertEquals(0, count(name))
    }
    val marks = mapOf<String, Request.Builder.(name: String) -> Request.Builder>(
        "the tag" to { marked(Kind.PAYMENT) },
        "a key" to { header("Idempotency-Key", it) },
        "a handle" to { tag(Handle::class.java, runBlocking { prepared("/") }) },
    )
    val wrapping = rewriting { it.newBuilder().post(written(it.body()!!.contentLength(), it.body()!!::writeTo)).build() }
    for ((mark, declare) in marks) {
        test("a payment with $mark keeps it through interceptors that leave its method, URL and bytes") { name ->
            val harmless = listOf(
                rebuilding,
                wrapping,
                rewriting { it.withContent { same -> same } },
                rewriting { it.newBuilder().removeHeader("Idempotency-Key").marked(Kind.REPEATABLE).build() },
                keying,
            )
            for ((index, http) in harmless.flatMap(::everywhere).withIndex()) {
                val id = "$index-$name"
                val call = http.newBuilder().apply(again { it }).build().newCall(post("/pay/$id").declare(id).build())
                assertEquals("paid 12.50", call.execute().body()!!.string())
                assertEquals("200 paid 12.50" to 1, http.fetch(post("/pay/$id").resuming(shared.handle(call))) to count(id))
            }
        }
        test("a payment with $mark is refused if an interceptor changes its method, URL or body") { name ->
            val changes = listOf<(Request) -> Request>(
                { it.newBuilder().put(it.body()!!).build() },
                { it.newBuilder().url("$edge/v2/pay/$name").build() },
                { it.newBuilder().url("${it.url()}?signature=1").build() },
                { it.withContent { "21.50" } },
            )
            for (http in changes.map(::rewriting).flatMap(::everywhere)) {
                assertRefused("before newCall") { http.fetch(post("/pay/$name").declare(name)) }
            }
            for (http in everywhere(rewriting { it.newBuilder().header("Host", "backup.test").build() })) {
                assertRefused("Host header") { http.fetch(post("/pay/$name").declare(name)) }
            }
            assertEquals(0, count(name))
        }
        test("no token request that could be the payment leaves the call of one with $mark") { name ->
            val tokens = listOf<(Request) -> Request>(
                { post("/open/token/valid?of=$name", "refresh").build() },
                { post("/open/token/valid?of=$name", "refresh").marked(Kind.REPEATABLE).header("Idempotency-Key", name).build() },
                { get("/open/token/valid?of=$name").post(it.body()!!).marked(Kind.REPEATABLE).build() },
                { it.rewritten("/open/token/valid?of=$name", "refresh") },
                { it.saying("refresh") },
                { post("/").url("https://${System.getenv("NO_LEDGER")}/token/valid?of=$name").build() },
            )
            val tagged = listOf("/open/token/valid", "/guarded/$name").map { post("$it?of=$name", "refresh").marked(Kind.REPEATABLE).build() }
            val before = tokens.map { first(it) } + tagged.map { token -> first { token } }
            val after401 = tokens.map<_, Settings> { token -> { addInterceptor(refreshing(token)) } }
            for (settings in before + after401) {
                val http = ours(LarkwireInterceptor(client) { "https://${it.host()}:${it.port()}" == edge }, settings)
                val pay: () -> Unit = { http.fetch(post("/guarded/$name").declare(name)) }
                if (mark == "a key" && settings in after401) {
                    // The key has been refused, which says nothing of earlier calls.
                    val outcome = assertIs<RequestException.OutcomeUnknown>(outcomeOf(pay))
                    assertEquals(Cause.INVALID_REQUEST, outcome.kind)
                    assertContains(outcome.reason, "in a call of its own")
                } else {
                    assertRefused("in a call of its own", pay)
                }
            }
            assertEquals(emptyList(), recordsOf(name))
            assertEquals("200 paid 12.50", ours { addInterceptor(refreshingInItsOwnCall) }.fetch(post("/guarded/$name").declare(name)))
        }
        test("once a payment with $mark has run, a refusal of another write has its handle") { name ->
            val report = again { post("/open/pay/report-$name", "sent").marked(Kind.REPEATABLE).build() }
            val handle = assertNotNull(doubtOf { ours(settings = report).fetch(post("/pay/$name").declare(name)) })
            assertEquals("200 paid 12.50", ours().fetch(post("/pay/$name").resuming(handle)))
            assertEquals(1 to 0, count(name) to count("report-$name"))
        }
        test("a payment with $mark is never left to OkHttp") { name ->
            for (http in listOf(ours(LarkwireInterceptor(client) { false }), ours { protocols(listOf(Protocol.HTTP_1_1)) })) {
                assertRefused("never left to OkHttp") { http.fetch(post("/pay/$name").declare(name)) }
            }
            val asRead = rewriting { it.newBuilder().get().build() }
            val asWrite = rewriting { it.newBuilder().header("Content-Length", "0").post(NOTHING).build() }
            val http = ours { addInterceptor(asRead).addNetworkInterceptor(asWrite).protocols(listOf(Protocol.HTTP_1_1)) }
            assertRefused("left to OkHttp") { http.fetch(post("/open/pay/$name").declare(name)) }
            assertEquals(0, count(name))
        }
    }

    test("a route makes no payment, however often the app tries") { name ->
        repeat(2) {
            val call = ours(settings = again { it }).newCall(post("/pay/$name").build())
            assertContains(call.execute().body()!!.string(), "no_key")
            assertNull(shared.handle(call))
        }
        assertEquals(0, count(name))
    }
    test("a handle or a tag that first appears in an interceptor is refused, and is never the call's") { name ->
        val theirs = prepared("/pay/$name")
        val outbox = rewriting { it.newBuilder().tag(Handle::class.java, theirs).build() }
        val dropped = ours().newBuilder().addInterceptor(outbox).addInterceptor(rebuilding).build()
        for (http in everywhere(outbox) + dropped) {
            for (request in listOf(post("/open/pay/$name"), pay("/pay/$name"), post("/pay/$name").tag(prepared("/pay/$name")))) {
                assertRefused("before newCall") { http.fetch(request) }
            }
        }
        for (http in everywhere(rewriting { it.newBuilder().marked(Kind.PAYMENT).build() })) {
            assertRefused("before newCall") { http.fetch(post("/open/pay/$name")) }
        }
        assertEquals(0, count(name))
        assertIs<PaymentStatus.Absent>(client.status(theirs, larkwire.Request("$edge/pay/$name")))
    }
    test("the refusal of such a handle does not deny what an earlier call may have done with it") { name ->
        val stored = prepared("/pay/$name")
        for (http in everywhere(rewriting { it.newBuilder().resuming(stored).build() })) {
            assertNull(doubtOf { http.fetch(post("/pay/$name")) })
        }
        assertEquals(stored.key(), doubtOf { ours(settings = first { it.saying("refresh") }).fetch(post("/pay/$name").resuming(stored)) }?.key())
    }
    test("a queued payment that an interceptor sends first neither runs nor lends the call its handle") { name ->
        val queued = post("/pay/queued-$name", "9.00").resuming(prepared("/pay/queued-$name"))
        val outbox = Interceptor { chain ->
            runCatching { chain.proceed(queued.build()).close() }
            chain.proceed(chain.request())
        }
        val handle = doubtOf { ours { addInterceptor(outbox) }.fetch(pay("/guarded-crash/$name").header("Authorization", "fresh")) }
        assertEquals(listOf(handle!!.key()) to 0, recordsOf(name).map { it.key } to count("queued-$name"))
    }
    test("the failure of a call that an interceptor makes does not pass for the payment's") { name ->
        val cutOff = ours(LarkwireInterceptor(Client(config.copy(pins = listOf(WRONG_PIN)))))
        val innerCalls = listOf<() -> Unit>(
            { cutOff.fetch(post("/open/token/valid")) },
            { ours().fetch(pay("/crash/queued-$name")) },
            { runCatching { cutOff.fetch(post("/open/token/valid")) }.onFailure { throw IOException("no token", it) } },
        )
        val handle = prepared("/guarded/$name")
        for (inner in innerCalls) for (isFirst in listOf(true, false)) {
            val interceptor = Interceptor { chain ->
                if (!isFirst) chain.proceed(chain.request()).close()
                inner()
                chain.proceed(chain.request())
            }
            val http = ours().newBuilder().addInterceptor(interceptor).build()
            assertEquals(handle.key(), doubtOf { http.fetch(post("/guarded/$name").resuming(handle)) }?.key())
        }
    }
    test("nor does a token call's failure, where an interceptor before Larkwire's passes it on") { name ->
        val untrusted = LarkwireInterceptor(Client(config.copy(pins = listOf(WRONG_PIN))))
        val handle = prepared("/guarded/$name")
        assertEquals("200 paid 12.50", ours().fetch(post("/guarded/$name").header("Authorization", "fresh").resuming(handle)))
        val innerCalls = listOf(post("/open/token/valid"), pay("/pay/other-$name"))
        for (inner in innerCalls) for ((isFirst, isShared) in listOf(true to true, false to true, false to false)) {
            val tokens = ours(untrusted)
            val earlier = Interceptor { chain ->
                if (!isFirst) runCatching { chain.proceed(chain.request()).close() }
                FutureTask { runCatching { tokens.newCall(inner.build()).execute() } }.also { Thread(it).start() }.get().getOrThrow()
            }
            val http = behind(earlier).newBuilder().apply { if (isShared) dispatcher(tokens.dispatcher()) }.build()
            val call = http.newCall(post("/guarded/$name").resuming(Handle.parse(handle.stored())).build())
            assertIs<RequestException.OutcomeUnknown>(assertFailsWith<LarkwireException> { call.execute() }.outcomeOf(call))
            assertIs<RequestException.NotProcessed>(outcomeOf { tokens.fetch(post("/open/token/valid")) })
        }
    }
    test("a payment with the tag keeps a key that an interceptor gives it") { name ->
        val http = ours { addInterceptor(rewriting { it.newBuilder().header("Idempotency-Key", name).build() }) }
        repeat(2) { assertEquals("200 paid 12.50" to 1, http.fetch(pay("/pay/$name").header("Authorization", "fresh")) to count(name)) }
    }

    test("a payment's body is read once, so every pass has the same bytes") { name ->
        var reads = 0
        for (length in listOf(1L, -1L)) {
            val payment = get("/guarded/$name").post(written(length) { it.writeUtf8("${++reads}") }).marked(Kind.PAYMENT)
            val receipt = ours { again { it }(); freshToken() }.fetch(payment)
            assertEquals("200 paid $reads", receipt)
        }
        assertEquals(2 to 2, reads to count(name))
    }
    test("a body that a logger has used up is not sent as the payment") { name ->
        val stream = Buffer().writeUtf8("12.50")
        val http = ours { addInterceptor(rewriting { it.also { it.body()!!.writeTo(Buffer()) } }) }
        assertContains(runCatching { http.fetch(get("/pay/$name").post(written(5) { it.writeAll(stream) }).marked(Kind.PAYMENT)) }.toString(), "expected 5 bytes")
        if (!isOkHttp3) assertRefused("one-shot") { ours { addInterceptor(wrapping) }.fetch(get("/pay/$name").post(OneShot(1)).marked(Kind.PAYMENT)) }
        assertEquals(0, count(name))
    }
    test("two passes at once charge once") { name ->
        val together = CyclicBarrier(2)
        val hedging = Interceptor { chain ->
            val passes = List(2) { FutureTask { chain.proceed(chain.request()).apply { peekBody(99) } } }
            passes.onEach { Thread(it).start() }.map { it.get() }.last()
        }
        val http = plain { addInterceptor(shared).addInterceptor(hedging).addInterceptor { together.await().run { it.proceed(it.request()) } } }
        repeat(200) { assertEquals("200 paid 12.50", http.fetch(pay("/pay/$name"))) }
        assertEquals(200, count(name))
    }
}
