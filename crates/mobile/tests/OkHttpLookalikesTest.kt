// Requests that may be a payment in another form, and payments that end up at another URL.
import java.util.UUID
import java.util.concurrent.CyclicBarrier
import java.util.concurrent.FutureTask
import java.util.concurrent.TimeUnit
import kotlin.test.assertEquals
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import kotlin.test.assertNull
import kotlinx.coroutines.runBlocking
import larkwire.Cause
import larkwire.Handle
import larkwire.LarkwireInterceptor.Kind
import larkwire.PaymentStatus
import larkwire.RequestException
import okhttp3.*
import okio.Buffer
import okio.BufferedSink
import okio.GzipSink

private fun Request.rewritten(path: String, body: String) = saying(body).newBuilder().url(edge + path).build()

private fun first(request: (Request) -> Request): Settings = {
    addInterceptor { it.proceed(request(it.request())).close().run { it.proceed(it.request()) } }
}

private fun changing(change: Request.Builder.(content: Buffer) -> Request.Builder) = Interceptor { chain ->
    chain.proceed(chain.request().newBuilder().change(Buffer().also(chain.request().body()!!::writeTo)).build())
}

private fun fiveBytes(write: (BufferedSink) -> Unit) = object : RequestBody() {
    override fun contentType(): MediaType? = null

    override fun contentLength() = 5L

    override fun writeTo(sink: BufferedSink) = write(sink)
}

suspend fun lookalikesThroughOkHttp() {
    val keying = Interceptor { it.proceed(it.request().newBuilder().header("Idempotency-Key", "${UUID.randomUUID()}").build()) }
    for (route in listOf("", "/open")) for (drawsKeys in listOf(false, true)) {
        val withKeys: Settings = { if (drawsKeys) addInterceptor(keying) }
        test("a success is not repeated with another path and body ($route, drawn keys: $drawsKeys)") { name ->
            val http = ours { again { it.rewritten("$route/v2/pay/$name", "12.50 at 2") }(); withKeys() }
            doubtOf { http.fetch(post("$route/v1/pay/$name")) }
            assertEquals(1, count(name))
        }
        test("nor is one that is rewritten on each pass ($route, drawn keys: $drawsKeys)") { name ->
            var pass = 0
            val sealing = Interceptor { it.proceed(it.request().rewritten("$route/${++pass}/pay/$name", "sealed $pass")) }
            doubtOf { ours { again { it }(); addInterceptor(sealing); withKeys() }.fetch(post("/rpc")) }
            assertEquals(1, count(name))
        }
    }
    test("a payment that may be the app's stops the app's, and does not lend it its handle") { name ->
        for ((path, own) in listOf("/v2/pay/a-$name" to "/v1/pay/a-$name", "/pay/b-$name" to "/pay/b-$name")) {
            assertNull(doubtOf { ours(settings = first { it.rewritten(path, "refresh") }).fetch(post(own).marked(Kind.PAYMENT)) })
            assertEquals(1, count(own.substringAfterLast('/')))
        }
    }
    test("an interceptor's own write is not answered with the response to its last") { name ->
        for (route in listOf("", "/open")) {
            val twice = Interceptor { chain ->
                repeat(2) { chain.proceed(post("$route/pay/$name").build()).body()!!.string() }
                chain.proceed(chain.request())
            }
            doubtOf { ours { addInterceptor(twice) }.fetch(get("/count/$name")) }
        }
        assertEquals(2, count(name))
    }
    test("a token request with no key may go before a payment") { name ->
        assertEquals("200 paid 12.50", ours(settings = first { post("/open/token/valid", "refresh").build() }).fetch(post("/pay/$name")))
    }

    test("a token request that is built afresh for the payment's own path does not get its handle") { name ->
        val handle = prepared("/pay/$name")
        val outcome = outcomeOf { ours(settings = first { post("/pay/$name", "refresh").build() }).fetch(post("/pay/$name").tag(handle)) }
        assertEquals(Cause.INVALID_REQUEST, assertIs<RequestException.NotProcessed>(outcome).kind)
        assertIs<PaymentStatus.Absent>(client.status(handle, larkwire.Request("$edge/pay/$name")))
    }
    for (mark in listOf("handle", "key")) {
        test("a payment with a $mark runs once through an interceptor that signs its body") { name ->
            var nonce = 0
            val signing = changing { post(RequestBody.create(null, "${it.readUtf8()} signed")).header("X-Signature", "${++nonce}") }
            val salting = changing { post(RequestBody.create(null, "${it.readUtf8()} at ${++nonce}")) }
            suspend fun payment(path: String) = if (mark == "key") post(path).header("Idempotency-Key", "$name$path") else post(path).tag(prepared(path))

            val call = ours { again { it }(); addInterceptor(signing) }.newCall(payment("/pay/$name").build())
            assertEquals("paid 12.50 signed", call.execute().body()!!.string())
            assertEquals("200 paid 12.50 signed", ours { addInterceptor(signing) }.fetch(post("/pay/$name").resuming(shared.handle(call))))

            // The ledger would take a body that differs for another payment's.
            val salted = payment("/pay/salted-$name")
            val handle = assertNotNull(doubtOf { ours { again { it }(); addInterceptor(salting) }.fetch(salted) })
            assertIs<PaymentStatus.Answered>(client.status(handle, larkwire.Request("$edge/pay/salted-$name")))
            assertEquals(1 to 1, count(name) to count("salted-$name"))
        }
    }
    val copying = changing { post(RequestBody.create(null, it.readByteArray())) }
    val zipping = changing { content ->
        val zipped = Buffer().also { GzipSink(it).use { sink -> sink.write(content, content.size()) } }
        header("Content-Encoding", "gzip").post(RequestBody.create(null, zipped.readByteArray()))
    }
    val sealing = changing { header("Content-Length", "6").post(RequestBody.create(null, "sealed")) }
    test("a payment keeps its key if its body is copied, zipped, or changed by a network interceptor") { name ->
        for (settings in listOf<Settings>({ addInterceptor(copying) }, { addInterceptor(zipping) }, { addNetworkInterceptor(sealing) })) {
            val payment = post("/pay/$name").tag(Handle::class.java, prepared("/pay/$name"))
            repeat(2) { assertEquals(200, ours(settings = settings).newCall(payment.build()).execute().use { it.code() }) }
        }
        assertEquals(3, count(name))
    }

    val rebuilding = Interceptor { chain ->
        chain.proceed(chain.request().run { Request.Builder().url(url()).headers(headers()).method(method(), body()).build() })
    }
    val places = mapOf<String, Settings>(
        "an interceptor" to { addInterceptor(rebuilding) },
        "a network interceptor" to { addNetworkInterceptor(rebuilding) },
    )
    for ((place, settings) in places) {
        test("a payment keeps its tags through $place that builds it afresh") { name ->
            val handle = prepared("/pay/$name")
            repeat(2) { assertEquals("200 paid 12.50", ours(settings = settings).fetch(post("/pay/$name").resuming(handle))) }
            assertEquals(1, count(name))
            assertNotNull(doubtOf { ours(settings = settings).fetch(post("/open/crash/$name").marked(Kind.PAYMENT)) })
        }
    }
    test("a payment that is built afresh past knowing gets no new key") { name ->
        doubtOf { ours { addInterceptor(rebuilding).addInterceptor(copying) }.fetch(post("/pay/$name").resuming(runBlocking { prepared("/pay/$name") })) }
        val payment = post("/v1/pay/$name").resuming(prepared("/v1/pay/$name"))
        for (path in listOf("/v1/pay/$name", "/v2/pay/$name", "/open/pay/$name")) {
            doubtOf { ours { addInterceptor { it.proceed(post(path, "sealed").build()) } }.fetch(payment) }
        }
        assertEquals(0, count(name))
    }
    val nothing = RequestBody.create(null, "")
    test("a token request with no body is not a payment with none") { name ->
        val payment = get("/pay/$name").post(nothing)
        assertEquals("200 paid ", ours(settings = first { post("/open/token/valid", "").build() }).fetch(payment))
        val sharing = first { get("/open/token/valid").post(nothing).marked(Kind.REPEATABLE).build() }
        assertEquals("200 paid ", ours(settings = sharing).fetch(payment))
        assertEquals("200 paid ", ours(settings = sharing).fetch(payment.tag(Handle::class.java, prepared("/pay/$name"))))
    }
    test("a write with no body runs once, and keeps its handle, at a path that an interceptor gives it") { name ->
        fun Request.moved() = newBuilder().url(url().toString().replace("/v1/", "/v2/")).build()
        doubtOf { ours(settings = first { it.moved() }).fetch(get("/open/v1/pay/$name").post(nothing)) }
        assertEquals(1, count(name))
        assertNotNull(doubtOf { ours { addInterceptor { it.proceed(it.request().moved()) } }.fetch(get("/v1/crash/$name").post(nothing)) })
    }
    test("a token request does not get the key of a payment to the root") {
        val handle = prepared("/")
        val outcome = outcomeOf { ours(settings = first { it.rewritten("/open/token/", "refresh") }).fetch(post("/").tag(handle)) }
        assertIs<RequestException.NotProcessed>(outcome)
        assertIs<PaymentStatus.Absent>(client.status(handle, larkwire.Request("$edge/")))
    }
    test("a token request that is REPEATABLE may have a key of its own") { name ->
        val http = ours { first { post("/open/token/valid", "refresh").marked(Kind.REPEATABLE).build() }(); addInterceptor(keying) }
        assertEquals("200 paid 12.50", http.fetch(post("/pay/$name")))
        assertEquals("200 paid 12.50", http.fetch(post("/pay/$name").resuming(prepared("/pay/$name"))))
    }
    test("a handle that an interceptor puts on outlasts a later one that builds the request afresh") { name ->
        val handle = prepared("/pay/$name")
        val outbox = Interceptor { it.proceed(it.request().newBuilder().resuming(handle).build()) }
        fun http(last: Interceptor) = plain { addInterceptor(outbox).addInterceptor(shared).addInterceptor(last) }
        repeat(2) { assertEquals("200 paid 12.50", http(rebuilding).fetch(post("/pay/$name"))) }
        doubtOf { http(Interceptor { it.proceed(post("/v2/pay/$name", "sealed").build()) }).fetch(post("/pay/$name")) }
        assertEquals(1, count(name))
    }
    test("a write to the root keeps its handle under a new base path and body") { name ->
        val sealing = Interceptor { it.proceed(it.request().rewritten("/$name/crash/", "sealed")) }
        assertNotNull(doubtOf { ours { addInterceptor(sealing) }.fetch(post("/")) })
    }
    test("a token request that shares a payment's empty body does not become the payment") { name ->
        for (token in listOf("/open/token/valid", "/token/valid")) {
            val http = ours(settings = first { get(token).post(nothing).build() })
            assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(get("/pay/$name").post(nothing).marked(Kind.PAYMENT)) })
            assertNull(doubtOf { http.fetch(get("/pay/$name").post(nothing)) })
        }
        val failing = ours(settings = first { get("/crash/$name").post(nothing).build() })
        assertIs<RequestException.NotProcessed>(outcomeOf { failing.fetch(get("/pay/$name").post(nothing).marked(Kind.PAYMENT)) })
        assertEquals(0, count(name))
    }
    test("a payment with an empty body has its handle at a second path") { name ->
        for (route in listOf("", "/open")) {
            val http = ours(settings = again { it.newBuilder().url("$edge$route/crash/$name").build() })
            assertNotNull(doubtOf { http.fetch(get("/guarded/$name").post(nothing).marked(Kind.PAYMENT)) })
        }
    }
    test("a resumed payment with an empty body is not sent without its key after a 401") { name ->
        val payment = get("/guarded/$name").post(nothing).resuming(prepared("/guarded/$name"))
        doubtOf { ours(settings = again { it.newBuilder().url("$edge/open/pay/$name").build() }).fetch(payment) }
        assertEquals(0, count(name))
    }
    test("DELETEs with no body and keys of their own each run") { name ->
        fun delete(path: String) = get("$path/$name").method("DELETE", null).header("Idempotency-Key", "$name$path")
        assertEquals("200 paid ", ours(settings = again { delete("/b/pay").build() }).fetch(delete("/a/pay")))
        assertEquals(2, count(name))
    }
    test("the app's request keeps an interceptor's key if others tag it as REPEATABLE and change its path and body") { name ->
        val http = plain {
            addInterceptor { it.proceed(it.request().newBuilder().header("Idempotency-Key", name).build()) }.addInterceptor(shared)
            addInterceptor { it.proceed(it.request().newBuilder().url("$edge/pay/$name").marked(Kind.REPEATABLE).build()) }
            addInterceptor(sealing)
        }
        val order = post("/old/orders").header("Authorization", "fresh")
        repeat(2) { assertEquals("200 paid sealed" to 1, http.fetch(order) to count(name)) }
    }
    test("the app's request keeps an interceptor's key if another tags it as REPEATABLE and a third changes its body") { name ->
        for ((route, key) in listOf("" to "a-$name", "/open" to "b-$name")) {
            val http = plain {
                addInterceptor { it.proceed(it.request().newBuilder().header("Idempotency-Key", key).build()) }.addInterceptor(shared)
                addInterceptor { it.proceed(it.request().newBuilder().marked(Kind.REPEATABLE).build()) }.addInterceptor(sealing)
            }
            val order = post("$route/pay/$key").header("Authorization", "fresh")
            repeat(2) { assertEquals("200 paid sealed" to 1, http.fetch(order) to count(key)) }
        }
    }
    test("a payment whose empty body a network interceptor fills is not sent without its key at a second path") { name ->
        for (route in listOf("", "/open")) {
            val http = ours { again { it.newBuilder().url("$edge$route/pay/$name").build() }(); addNetworkInterceptor(sealing) }
            outcomeOf { http.fetch(get("/guarded/$name").post(nothing).header("Idempotency-Key", "$name$route")) }
        }
        assertEquals(0, count(name))
    }
    for (order in listOf("first", "last")) {
        test("the app's write does not get the handle of a payment that an interceptor sends before it (Larkwire's is $order)") { name ->
            val queued = post("/pay/queued-$name", "9.00").resuming(prepared("/pay/queued-$name"))
            val outbox = Interceptor { chain ->
                runCatching { chain.proceed(queued.build()).close() }
                chain.proceed(chain.request())
            }
            val http = plain { addInterceptor(outbox).interceptors().add(if (order == "first") 0 else 1, shared) }
            outcomeOf { http.fetch(post("/pay/$name")) }
            assertEquals("200 paid 9.00", ours().fetch(queued))
            assertEquals(1 to 0, count("queued-$name") to count(name))
        }
    }
    test("a DELETE with no body object runs once at a path that an interceptor gives it") { name ->
        fun delete(version: String) = get("/open/$version/pay/$name").method("DELETE", null)
        doubtOf { ours(settings = first { delete("v2").build() }).fetch(delete("v1")) }
        assertEquals(1, count(name))
    }
    for ((place, order) in listOf("first", "second", "last").withIndex()) {
        fun behindOutbox(handle: Handle, later: Settings) = plain {
            addInterceptor { it.proceed(it.request().newBuilder().resuming(handle).build()) }.later()
            interceptors().add(if (order == "last") interceptors().size else place, shared)
        }
        test("a token request does not keep a handle that an interceptor has put on (Larkwire's is $order)") { name ->
            val handle = prepared("/pay/$name")
            doubtOf { behindOutbox(handle, first { it.rewritten("/open/token/valid", "refresh") }).fetch(post("/pay/$name")) }
            val token = first { it.rewritten("/open/token/valid", "refresh").newBuilder().marked(Kind.REPEATABLE).build() }
            assertEquals("200 paid 12.50", behindOutbox(handle, token).fetch(post("/pay/$name")))
        }
        test("beside a handle that an interceptor has put on, no other write gets a key from its route (Larkwire's is $order)") { name ->
            val older = again { post("/pay/older-$name", "cents=1250").build() }
            doubtOf { behindOutbox(runBlocking { prepared("/guarded/$name") }, older).fetch(post("/guarded/$name")) }
            assertEquals(0, count("older-$name"))
        }
        test("an interceptor's handle stays through a new path and then a new body (Larkwire's is $order)") { name ->
            val moving = Interceptor { it.proceed(it.request().newBuilder().url("$edge/v2/pay/$name").build()) }
            val http = behindOutbox(prepared("/v2/pay/$name")) {
                addInterceptor(moving).run { if (order == "last") addNetworkInterceptor(sealing) else addInterceptor(sealing) }
            }
            repeat(2) { assertEquals("200 paid sealed" to 1, http.fetch(post("/v1/pay/$name")) to count(name)) }
        }
    }
    test("a failure has the handle that has run, of those that an interceptor prepares on each pass") { name ->
        var last: Handle? = null
        val preparing = Interceptor {
            last = runBlocking { prepared("/guarded-crash/$name") }
            it.proceed(it.request().newBuilder().tag(Handle::class.java, last).build())
        }
        val http = ours { again { it.newBuilder().header("Authorization", "fresh").build() }(); addInterceptor(preparing) }
        assertEquals(doubtOf { http.fetch(post("/guarded-crash/$name")) }?.key(), last!!.key())
    }
    test("two passes at once charge once") { name ->
        val together = CyclicBarrier(2)
        val hedging = Interceptor { chain ->
            val passes = List(2) { FutureTask { chain.proceed(chain.request()).apply { peekBody(99) } } }
            passes.onEach { Thread(it).start() }.map { it.get() }.last()
        }
        val http = plain { addInterceptor(shared).addInterceptor(hedging).addInterceptor { together.await().run { it.proceed(it.request()) } } }
        repeat(200) { assertEquals("200 paid 12.50", http.fetch(post("/pay/$name").marked(Kind.PAYMENT))) }
        assertEquals(200, count(name))
    }
    test("a payment from a stream keeps its key through a wrapper") { name ->
        fun payment(): Request.Builder {
            val stream = Buffer().writeUtf8("12.50")
            return get("/pay/$name").header("Idempotency-Key", name).post(fiveBytes { it.writeAll(stream) })
        }
        val wrapping = Interceptor { it.proceed(it.request().newBuilder().post(fiveBytes(it.request().body()!!::writeTo)).build()) }
        assertEquals("200 paid 12.50", ours { addInterceptor(wrapping) }.fetch(payment()))
    }

    // OkHttp 3 follows no POST's 307.
    if (isOkHttp3) return
    test("a token request that is redirected does not get the handle of a payment with the same empty body") { name ->
        val token = first { get("/open/moved-to/$name?/open/token/valid").post(nothing).marked(Kind.REPEATABLE).build() }
        assertEquals("200 paid ", ours(settings = token).fetch(get("/pay/$name").post(nothing).tag(prepared("/pay/$name"))))
    }
    test("a redirected POST with an empty body has its handle after a retry with another query") { name ->
        val http = ours(settings = again { it.newBuilder().url("${it.url()}&try=2").build() })
        assertNotNull(doubtOf { http.fetch(get("/open/moved-to/$name?/crash/$name").post(nothing)) })
        assertEquals(1, count(name))
    }
    for (host in listOf(edge, "https://backup.test")) {
        test("a POST that was redirected into a payment at $host can be resumed") { name ->
            val request = { post("/open/moved-to/$name?$host/held/$name") }
            val handle = assertNotNull(doubtOf { ours { readTimeout(3, TimeUnit.SECONDS) }.fetch(request()) })
            release(name)
            val call = ours { addInterceptor(copying) }.newCall(request().resuming(handle).build())
            assertEquals("paid 12.50", call.execute().body()!!.string())
            assertEquals("200 paid 12.50", ours(settings = again { it }).fetch(request().resuming(shared.handle(call))))
            assertEquals(1, count(name))
        }
    }
}
