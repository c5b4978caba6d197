// What an app's interceptors do within one call: retries, backup hosts, signatures, tokens and exceptions.
import java.io.IOException
import java.util.UUID
import java.util.concurrent.TimeUnit
import kotlin.concurrent.thread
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

private class Declined : IOException()

fun Request.Builder.marked(kind: Kind) = tag(Kind::class.java, kind)

fun Request.Builder.resuming(handle: Handle) = tag(Handle::class.java, Handle.parse(handle.stored()))

private fun Request.at(change: HttpUrl.Builder.() -> Unit) = newBuilder().url(url().newBuilder().apply(change).build()).build()

fun Request.saying(body: String) = newBuilder().post(RequestBody.create(null, body)).build()

/** The handle of the unknown outcome that [block] must end with. */
fun doubtOf(block: () -> Unit): Handle? {
    val causes = generateSequence<Throwable>(assertFailsWith<IOException>(block = block)) { it.cause }
    return assertIs<RequestException.OutcomeUnknown>(causes.firstOrNull { it is RequestException }).handle
}

suspend fun prepared(path: String) = client.prepare(larkwire.Request(edge + path, "POST"))

/** Reads the first response as far as it goes, and then sends [change] of the request. */
fun again(change: (Request) -> Request): Settings = {
    addInterceptor { chain ->
        runCatching { chain.proceed(chain.request()).use { it.body()!!.string() } }
        chain.proceed(change(chain.request()))
    }
}

/** Answers a 401 with [tokenRequest], and sends the request again if that has worked. */
fun refreshing(tokenRequest: (Request) -> Request) = Interceptor { chain ->
    val response = chain.proceed(chain.request())
    if (response.code() != 401) return@Interceptor response
    response.close()
    val token = chain.proceed(tokenRequest(chain.request()))
    if (!token.isSuccessful) return@Interceptor token
    chain.proceed(chain.request().newBuilder().header("Authorization", token.body()!!.string()).build())
}

suspend fun repeatsThroughOkHttp() {
    val changes = mapOf<String, (Request) -> Request>(
        "host" to { it.at { host("backup.test") } },
        "query" to { it.at { addQueryParameter("ts", "2") } },
        "path" to { it.at { encodedPath("/open/v2" + it.url().encodedPath()) } },
        "body" to { it.saying("12.50 at 2") },
    )
    val marks = mapOf<String, (String) -> Request.Builder>(
        "a tag" to { post("/open$it").marked(Kind.PAYMENT) },
        "its route's key" to { post(it) },
        "its own key" to { post("/open$it").header("Idempotency-Key", "${UUID.randomUUID()}") },
        "no key" to { post("/open$it") },
    )
    for ((part, change) in changes) {
        test("a retry with another $part never runs a POST again") { name ->
            for ((mark, build) in marks) for (action in listOf("crash", "fail", "see-busy", "cut", "pay")) {
                val id = "$name-$action-${mark.filter(Char::isLetter)}"
                val handle = doubtOf { ours(settings = again(change)).fetch(build("/$action/$id")) }
                assertEquals(1 to (mark != "no key"), count(id) to (handle != null), "$action with $mark")
            }
        }
    }
    test("a write in doubt stops a retry that has changed altogether") { name ->
        doubtOf { ours(settings = again { post("/v2/pay/$name", "12.50 at 2").build() }).fetch(post("/crash/$name")) }
        assertEquals(1, count(name))
    }
    test("two interceptors share what one call has sent") { name ->
        val backup = LarkwireInterceptor(Client(config)) { it.host() == "backup.test" }
        val main = LarkwireInterceptor(client) { it.host() != "backup.test" }
        doubtOf { ours(main) { again(changes.getValue("host"))(); addInterceptor(backup) }.fetch(post("/crash/$name")) }
        assertEquals(1, count(name))
    }
    test("a PUT is repeated only if it is tagged so") { name ->
        val put = get("/open/fail/$name").put(RequestBody.create(null, "here"))
        assertEquals("500 failed" to 1, ours(settings = again { it }).fetch(put) to count(name))
        assertEquals("500 failed" to 3, ours(settings = again { it }).fetch(put.marked(Kind.REPEATABLE)) to count(name))
    }
    test("payments with keys of their own each run") { name ->
        val outbox = Interceptor { chain ->
            repeat(2) { chain.proceed(post("/pay/$name").header("Idempotency-Key", "${UUID.randomUUID()}").build()).close() }
            chain.proceed(chain.request())
        }
        assertEquals("200 2", ours { addInterceptor(outbox) }.fetch(get("/count/$name")))
    }

    for (route in listOf("", "/open")) {
        test("a payment's 307 goes to the app, and its handle stays that of the app's request ($route)") { name ->
            val request = post("$route/moved/$name").marked(Kind.PAYMENT)
            val response = ours(settings = again { it }).newCall(request.build()).execute().apply { close() }
            assertEquals(307 to "../pay/$name", response.code() to response.header("Location"))
            assertEquals(0, count(name))
        }
    }
    test("a payment that has run is not sent on by its 307") { name ->
        assertEquals("307 ", ours().fetch(post("/open/pay-and-move/$name").marked(Kind.PAYMENT)))
        assertEquals(1, count(name))
    }
    test("a failure has the handle of the app's request, and never another's") { name ->
        val report = again { post("/crash/report-$name", "sent").marked(Kind.REPEATABLE).build() }
        assertNull(doubtOf { ours(settings = report).fetch(post("/open/pay/keyless-$name")) })
        val handle = doubtOf { ours(settings = report).fetch(post("/pay/$name")) }
        assertEquals("200 paid 12.50" to 1, ours().fetch(post("/pay/$name").resuming(handle!!)) to count(name))
    }
    test("tags count with or without their class") { name ->
        val handle = assertNotNull(doubtOf { ours().fetch(post("/open/crash/$name").tag(Kind.PAYMENT)) })
        doubtOf { ours().fetch(post("/open/crash/$name").tag(handle)) }
        assertEquals(1, count(name))
    }

    val inheriting = { request: Request -> request.saying("refresh").at { encodedPath("/open/token/valid") } }
    test("a token request that is built from a payment does not take its key") { name ->
        val http = ours { addInterceptor(refreshing(inheriting)) }
        val handle = prepared("/guarded/$name")
        assertEquals("200 paid 12.50", http.fetch(post("/guarded/$name").tag(Handle::class.java, handle)))
        assertEquals("200 paid 12.50", http.fetch(post("/guarded/$name").header("Idempotency-Key", name)))
        assertEquals(2, count(name))
    }
    test("a request that may or may not be the payment does not get its handle") { name ->
        val handle = prepared("/pay/$name")
        val early = Interceptor { it.proceed(inheriting(it.request())).close().run { it.proceed(it.request()) } }
        val outcome = outcomeOf { ours { addInterceptor(early) }.fetch(post("/pay/$name").tag(Handle::class.java, handle)) }
        assertEquals(Cause.INVALID_REQUEST, assertIs<RequestException.NotProcessed>(outcome).kind)
        assertIs<PaymentStatus.Absent>(client.status(handle, larkwire.Request("$edge/pay/$name")))
    }
    test("a resumed payment that is refused stays in doubt, whatever follows") { name ->
        val handle = prepared("/guarded/$name")
        val payment = post("/guarded/$name").resuming(handle)
        val refused = refreshing { post("/open/token/expired", "refresh").build() }
        val ownException = Interceptor { it.proceed(it.request()).close().run { throw Declined() } }
        val tokenFirst = Interceptor { it.proceed(post("/open/token/expired", "refresh").build()) }
        for (later in listOf(refused, ownException, tokenFirst)) {
            assertEquals(handle.key(), doubtOf { ours().newBuilder().addInterceptor(later).build().fetch(payment) }?.key())
        }
        assertEquals("200 paid 12.50", ours().newBuilder().addInterceptor(refreshing(inheriting)).build().fetch(payment))
    }
    test("a POST that OkHttp has sent is never reported as not processed") { name ->
        val mistrustful = LarkwireInterceptor(Client(config.copy(pins = listOf(WRONG_PIN)))) { it.host() == "backup.test" }
        val http = ours(mistrustful) { again(changes.getValue("host"))(); retryOnConnectionFailure(false).readTimeout(3, TimeUnit.SECONDS) }
        doubtOf { http.fetch(post("/open/held/$name")) }
        release(name)
    }

    val declining = Interceptor { it.proceed(it.request()).close().run { throw Declined() } }
    test("other interceptors keep their exceptions, and see Larkwire's") { name ->
        for (place in listOf<Settings>({ addInterceptor(declining) }, { addNetworkInterceptor(declining) })) {
            assertFailsWith<Declined> { ours().newBuilder().apply(place).build().fetch(post("/pay/$name")) }
        }
        var seen: Throwable? = null
        val watching = Interceptor { chain -> runCatching { chain.proceed(chain.request()) }.onFailure { seen = it }.getOrThrow() }
        doubtOf { ours().newBuilder().addInterceptor(watching).build().fetch(post("/crash/$name")) }
        assertIs<LarkwireException>(seen)
    }
    test("a call that ends with the app's own exception still has its handle") { name ->
        val call = ours { addInterceptor(declining) }.newCall(post("/pay/$name").build())
        assertFailsWith<Declined> { call.execute() }
        assertEquals("200 paid 12.50" to 1, ours().fetch(post("/pay/$name").resuming(shared.handle(call))) to count(name))
    }
    for (way in listOf("cancelled", "interrupted", "timed out")) {
        test("a payment that is $way has its handle") { name ->
            val http = ours { callTimeout(if (way == "timed out") 3L else 0L, TimeUnit.SECONDS) }
            val (call, caller) = http.newCall(post("/held/$name").build()) to Thread.currentThread()
            val stopping = thread {
                runBlocking { untilCount(name) }
                if (way == "cancelled") call.cancel() else if (way == "interrupted") caller.interrupt()
            }
            val handle = try { doubtOf { call.execute() } } finally { Thread.interrupted() }
            stopping.join()
            release(name)
            assertEquals("200 paid 12.50" to 1, ours().fetch(post("/held/$name").resuming(handle!!)) to count(name))
        }
    }
    test("a payment that is cancelled before it leaves is not sent") { name ->
        repeat(20) {
            val cancelling = Interceptor { it.call().cancel().run { it.proceed(it.request()) } }
            val outcome = outcomeOf { ours { addNetworkInterceptor(cancelling) }.fetch(post("/pay/$name")) }
            assertIs<RequestException.Cancelled>(outcome)
        }
        assertEquals(0, count(name))
    }
}
