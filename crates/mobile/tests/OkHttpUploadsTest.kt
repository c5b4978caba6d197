// An upload arrives whole, or its call fails.
import java.io.EOFException
import java.io.IOException
import java.net.InetAddress
import java.net.ProtocolException
import java.net.ServerSocket
import java.util.concurrent.TimeUnit
import java.util.concurrent.CompletableFuture
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNull
import kotlin.test.assertTrue
import larkwire.Cause
import larkwire.LarkwireInterceptor
import larkwire.RequestException
import okhttp3.*
import okio.BufferedSink

private const val SIZE = 8_000_000

/** Sends each request first to a port where OkHttp cannot connect. */
private fun firstToNowhere(change: (Request) -> Request): Settings = {
    val closed = ServerSocket(0, 0, InetAddress.getLoopbackAddress()).use { it.localPort }
    addInterceptor { chain ->
        val request = chain.request()
        runCatching { chain.proceed(change(request).newBuilder().url(request.url().newBuilder().port(closed).build()).build()) }
        chain.proceed(change(request))
    }
}

private val onlyTheEdge = LarkwireInterceptor(client) { edge.endsWith(":${it.port()}") }

fun bodyOf(length: Long, write: BufferedSink.() -> Unit) = object : RequestBody() {
    override fun contentType(): MediaType? = null

    override fun contentLength() = length

    override fun writeTo(sink: BufferedSink) = sink.write()
}

private fun BufferedSink.megabytes(count: Int) = repeat(count) { write(ByteArray(1_000_000)) }

/** The first part of a longer source. */
private class FirstPart : RequestBody() {
    private val source = okio.Buffer().writeUtf8("part1part2")

    override fun contentType(): MediaType? = null

    override fun contentLength() = 5L

    /** It overrides that of OkHttp 4 and 5. */
    fun isOneShot() = true

    override fun writeTo(sink: BufferedSink) = sink.write(source, 5)
}

private fun againAt(path: String) = again { it.newBuilder().url(edge + path).build() }

suspend fun uploadsThroughOkHttp() {
    for (action in listOf("early", "early-unsized", "early-long", "early-events")) {
        test("an upload is whole although its $action answer is closed") { name ->
            assertEquals(202, ours().newCall(upload("/open/$action/$name", SIZE).build()).execute().use { it.code() })
            assertEquals(SIZE, untilCount(name))
        }
    }
    test("an upload is whole although its early answer never ends, and so is held by the edge") { name ->
        val call = ours { readTimeout(0, TimeUnit.SECONDS) }.newCall(upload("/open/early-lines/$name", SIZE).build())
        val status = CompletableFuture.supplyAsync { runCatching { call.execute().use { it.code() } }.getOrNull() }
        assertEquals(SIZE, untilCount(name))
        call.cancel()
        assertNull(status.get())
    }
    test("an early answer is read as its backend wrote it") { name ->
        val long = ours().newCall(upload("/open/early-long/$name", SIZE).build()).execute()
        assertEquals("20000000" to 20_000_000, long.header("Content-Length") to long.body()!!.bytes().size)
        assertNull(long.header("larkwire-upload"))
        assertEquals("202 data", ours().fetch(upload("/open/early-unsized/$name", SIZE)))
    }
    test("an upload that stalls after its answer fails the call") { name ->
        val outcome = outcomeOf { ours().newCall(upload("/open/impatient/early-stalled/$name", SIZE).build()).execute() }
        assertIs<RequestException.OutcomeUnknown>(outcome)
        release(name)
    }

    test("a long one-shot upload is whole after OkHttp could not connect") { name ->
        assertEquals("200 12000000", ours(onlyTheEdge, firstToNowhere { it }).fetch(get("/open/upload/$name").post(OneShot(120))))
    }
    test("so is a new wrapper of such an upload") { name ->
        val wrapping = firstToNowhere { it.newBuilder().post(bodyOf(-1) { it.body()!!.writeTo(this) }).build() }
        assertEquals("200 12000000", ours(onlyTheEdge, wrapping).fetch(get("/open/upload/$name").post(OneShot(120))))
    }
    test("a one-shot upload that an edge has refused is whole at the next try, or fails") { name ->
        val elsewhere = ours(settings = again { it.newBuilder().url("$edge/open/upload/$name").build() })
        val short = bodyOf(-1, okio.Buffer().writeUtf8("12.50")::readAll)
        assertEquals("200 5", elsewhere.fetch(get("/upload/$name").post(short)))
        if (!isOkHttp3) assertFailsWith<IOException> { elsewhere.fetch(get("/upload/$name").post(OneShot(120))) }
    }
    test("so is one that does not say that it is one-shot") { name ->
        fun retried(megabytes: Int, change: Request.Builder.(RequestBody) -> Unit = {}): String {
            var left = megabytes * 100
            val body = bodyOf(-1) { while (left-- > 0) write(ByteArray(10_000)) }
            return ours(settings = again { it.newBuilder().url("$edge/open/upload/$name").apply { change(body) }.build() }).fetch(get("/upload/$name").post(body))
        }
        assertEquals("200 8000000", retried(8))
        assertFailsWith<IOException> { retried(100) }
        assertFailsWith<IOException> { retried(100) { post(bodyOf(-1, it::writeTo)) } }
    }
    if (!isOkHttp3) test("a retry of a one-shot part of a longer source sends that part, and not the next") { name ->
        assertEquals("200 paid part1" to 1, ours(settings = againAt("/open/pay/$name")).fetch(get("/pay/$name").post(FirstPart())) to count(name))
    }
    if (!isOkHttp3) test("a retry of a wrapper of such a part fails, unless it has the same bytes") { name ->
        val wrapping = rewriting { it.newBuilder().post(bodyOf(5, it.body()!!::writeTo)).build() }
        val retrying = againAt("/open/pay/$name")
        for (http in listOf(ours { retrying(); addInterceptor(wrapping) }, ours { addInterceptor(wrapping); retrying() })) {
            assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(get("/pay/$name").post(FirstPart())) })
        }
        val copying = rewriting { request -> request.withContent { it } }
        val http = ours { addInterceptor(copying); retrying(); addInterceptor(copying) }
        assertEquals("200 paid part1" to 1, http.fetch(get("/pay/$name").post(FirstPart())) to count(name))
    }
    test("a retry that wraps a spent source anew fails, also where a network interceptor hides its length") { name ->
        val unsizing = rewriting { it.newBuilder().removeHeader("Content-Length").post(bodyOf(-1, it.body()!!::writeTo)).build() }
        val retrying = again { it.newBuilder().url("$edge/open/upload/$name").build() }
        for (http in listOf(ours { retrying(); addInterceptor(unsizing) }, ours { retrying(); addNetworkInterceptor(unsizing) })) {
            for (parts in listOf(1, 600, 10_000)) {
                var left = parts
                val body = bodyOf(parts * 10_000L) { while (left-- > 0) write(ByteArray(10_000)) }
                assertFailsWith<IOException> { http.fetch(get("/upload/$name").post(body)) }
            }
        }
    }
    test("a long upload of unknown length is sent again after a 401 only if it is as long") { name ->
        var left = 10
        assertFailsWith<IOException> { ours(settings = freshToken).fetch(get("/open/guarded-upload/$name").post(bodyOf(-1) { megabytes(left--) })) }
        assertEquals("200 10000000", ours(settings = freshToken).fetch(get("/open/guarded-upload/$name").post(bodyOf(-1) { megabytes(10) })))
    }

    same("an upload that is longer than the heap is whole", "200 300000000", { readTimeout(60, TimeUnit.SECONDS) }) {
        fetch(get("/open/upload/$it").post(bodyOf(300_000_000) { megabytes(300) }))
    }
    val flawed = mapOf(
        "fails" to bodyOf(-1) { megabytes(1).also { throw EOFException() } },
        "closes its sink as it fails" to bodyOf(-1) { use { megabytes(1).also { throw EOFException() } } },
        "fails after its last byte" to bodyOf(1_000_000) { use { megabytes(1).also { flush() }.also { throw EOFException() } } },
        "is shorter than it says" to bodyOf(2_000_000) { megabytes(1) },
        "is longer than it says" to bodyOf(1_000_000) { repeat(2) { runCatching { megabytes(1).also { flush() } } } },
    )
    for ((flaw, body) in flawed) {
        test("a long body that $flaw fails its call, and reaches no backend") { name ->
            val failure = assertFailsWith<IOException> { ours().fetch(get("/open/pay/$name").post(body)) }
            assertTrue(failure is EOFException || failure is ProtocolException, "$failure")
            assertEquals("200 paid 12.50" to 1, ours().fetch(post("/open/pay/$name")) to count(name))
        }
    }
    for (size in listOf(1, 10)) {
        val body = bodyOf(size * 1_000_000L) { megabytes(size) }
        test("an upload of $size MB is its call's one write") { name ->
            doubtOf { ours(settings = again { it }).fetch(get("/open/crash/$name").post(body)) }
            assertEquals("500 failed", ours(settings = again { it }).fetch(get("/open/fail/$name").post(body)))
            assertEquals(2, count(name))
        }
        test("an upload of $size MB is sent again after a 401") { name ->
            assertEquals(9 + size * 1_000_000 to 1, ours(settings = freshToken).fetch(get("/open/challenged/$name").post(body)).length to count(name))
        }
    }
    test("after a 401 a long upload is known by its bytes") { name ->
        fun retriedAs(change: (String) -> String) = ours(settings = again { it.withContent(change).newBuilder().header("Authorization", "fresh").build() })
        val upload = post("/open/challenged/$name", "x".repeat(1_000_000))
        doubtOf { retriedAs { it.dropLast(1) + "y" }.fetch(upload) }
        assertEquals(1_000_009 to 1, retriedAs { it }.fetch(upload).length to count(name))
    }
    test("a payment that is too long to hold is not sent") { name ->
        for (length in listOf(-1, 300_000_000L)) {
            val outcome = outcomeOf { ours().fetch(pay("/pay/$name").post(bodyOf(length) { megabytes(300) })) }
            assertEquals(Cause.TOO_LARGE, assertIs<RequestException.NotProcessed>(outcome).kind)
        }
    }
}
