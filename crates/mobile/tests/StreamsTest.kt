// Requests that are written while their response is read: in the binding, and as OkHttp's duplex bodies.
import java.io.IOException
import java.io.InterruptedIOException
import java.util.concurrent.TimeUnit
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertTrue
import kotlinx.coroutines.cancel
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.flow.consumeAsFlow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.flow.toList
import kotlinx.coroutines.launch
import larkwire.Cause
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import larkwire.body
import larkwire.writeAll
import okhttp3.*
import okio.BufferedSink

/** As the gRPC client of Wire has it: the body keeps its sink. */
private class Duplex(private val first: String = "") : RequestBody() {
    lateinit var sink: BufferedSink

    override fun contentType() = MediaType.parse("application/grpc")

    /** These override those of OkHttp 4 and 5. */
    fun isDuplex() = true

    fun isOneShot() = true

    override fun writeTo(sink: BufferedSink) {
        this.sink = sink
        sink.writeUtf8(first).flush()
    }
}

private fun OkHttpClient.open(path: String, body: Duplex) = newCall(get(path).header("TE", "trailers").post(body).build())

suspend fun streams() {
    test("each message of a stream is answered before the next is written") { name ->
        client.open(larkwire.Request("$URL/open/echo/$name", "POST")).use { call ->
            val outbox = Channel<ByteArray>(1).apply { send("0".toByteArray()) }
            val echoes = coroutineScope {
                launch { call.writeAll(outbox.consumeAsFlow()) }
                call.body().map { it.decodeToString().toInt() }.map { it.also { if (it < 49) outbox.send("${it + 1}".toByteArray()) else outbox.close() } }.toList()
            }
            assertEquals(List(50) { it } to "0", echoes to call.trailers().single().value)
        }
    }
    test("a stream whose source fails never ends as a whole one") { name ->
        client.open(larkwire.Request("$URL/open/echo/$name", "POST")).use { call ->
            assertFailsWith<IOException> { call.writeAll(flow { emit("half".toByteArray()); call.read(0); throw IOException() }) }
            assertEquals(-1, untilCount(name))
        }
    }
    test("nor does one whose source stops because it was cancelled") { name ->
        client.open(larkwire.Request("$URL/open/echo/$name", "POST")).use { call ->
            val untilCancelled = flow {
                emit("half".toByteArray())
                call.read(0)
                currentCoroutineContext().cancel()
            }
            coroutineScope { launch { call.writeAll(untilCancelled) } }
            assertEquals(-1, untilCount(name))
        }
    }

    // OkHttp 3.13 has no duplex bodies.
    if (isOkHttp3) return
    test("a duplex body goes over Larkwire both ways, and outlasts the read and call timeouts while it is open") { name ->
        val body = Duplex("hello\n")
        val call = ours { readTimeout(3, TimeUnit.SECONDS).callTimeout(4, TimeUnit.SECONDS) }.open("/open/echo/$name", body)
        call.execute().use { response ->
            val source = response.body()!!.source()
            assertEquals(Protocol.QUIC to "hello", response.protocol() to source.readUtf8Line())
            kotlin.concurrent.thread { Thread.sleep(4500).also { body.sink.writeUtf8("late\n").flush() } }
            assertEquals("late", source.readUtf8Line())
            repeat(50) { assertEquals("$it", body.sink.writeUtf8("$it\n").flush().run { source.readUtf8Line() }) }
            body.sink.close()
            assertTrue(source.exhausted())
            assertEquals("0", (Response::class.java.getMethod("trailers").invoke(response) as Headers)["grpc-status"])
        }
        assertEquals(count(name).toLong(), shared.metrics(call).requestBodyBytes)
    }
    test("a duplex body waits for a server that does not read, up to the write timeout") { name ->
        val body = Duplex()
        ours { writeTimeout(2, TimeUnit.SECONDS) }.open("/open/echo-later/$name", body).execute().use {
            var megabytes = 0
            assertFailsWith<InterruptedIOException> { while (megabytes < 1000) body.sink.write(ByteArray(1 shl 20)).also { megabytes++ } }
            assertTrue(megabytes < 64, "$megabytes MiB were taken")
        }
        release(name)
        assertEquals(-1, untilCount(name))
    }
    for (way in listOf("cancelled", "closed")) {
        test("a duplex call that is $way fails its writer, and never ends as a whole one") { name ->
            val body = Duplex("hello\n")
            val call = ours().open("/open/echo/$name", body)
            val response = call.execute().apply { body()!!.source().readUtf8Line() }
            if (way == "closed") response.close() else call.cancel()
            assertEquals(-1, untilCount(name))
            assertFailsWith<IOException> { body.sink.writeUtf8("more").flush() }
            runCatching { body.sink.close() }.exceptionOrNull()?.let { assertIs<IOException>(it) }
        }
    }
    test("a duplex body that is closed just after its call was cancelled, as Wire does, never ends as a whole one") { name ->
        repeat(10) {
            val body = Duplex("half\n")
            val call = ours().open("/open/echo/$name-$it", body)
            call.execute().use { response ->
                response.body()!!.source().readUtf8Line()
                call.cancel()
                body.sink.close()
                assertEquals(-1, untilCount("$name-$it"))
            }
        }
    }
    test("a duplex body that closes its sink as it fails never ends as a whole one") { name ->
        val failing = object : RequestBody() {
            override fun contentType(): MediaType? = null

            fun isDuplex() = true

            override fun writeTo(sink: BufferedSink) {
                sink.writeUtf8("half").flush()
                // The pauses give a wrong end the time to arrive, and by itself.
                Thread.sleep(500)
                sink.close()
                Thread.sleep(500)
                throw IOException("the source has failed")
            }
        }
        assertFailsWith<IOException> { ours().fetch(get("/open/echo/$name").post(failing)) }
        assertTrue(count(name) <= 0, "the backend got a whole stream")
    }
    test("a retry never sends the rest of a duplex body, through Larkwire or through OkHttp") { name ->
        val takesEchoes = larkwire.LarkwireInterceptor(client) { it.query() != "left" }
        for (query in listOf("taken", "left")) {
            for (kind in listOf(null, Kind.REPEATABLE)) {
                val http = ours(takesEchoes, again { it.newBuilder().url("$edge/open/echo/$name?$query").build() })
                val refused = get("/echo/$name").post(Duplex("hello")).tag(kind).build()
                assertIs<RequestException.NotProcessed>(outcomeOf { http.newCall(refused).execute().close() })
            }
        }
    }
    test("the read timeout runs once a duplex body is closed") { name ->
        val closing = object : RequestBody() {
            override fun contentType(): MediaType? = null

            fun isDuplex() = true

            override fun writeTo(sink: BufferedSink) = sink.close()
        }
        val outcome = outcomeOf { ours { readTimeout(1, TimeUnit.SECONDS) }.fetch(get("/open/echo-unanswered/$name").post(closing)) }
        assertEquals(Cause.TIMEOUT, assertIs<RequestException.OutcomeUnknown>(outcome).kind)
        release(name)
    }
    test("the read timeout reaches a read that began before the body was closed") { name ->
        val body = Duplex()
        val call = ours { readTimeout(1, TimeUnit.SECONDS) }.open("/open/echo-later/$name", body)
        call.execute().use { response ->
            response.body()!!.source().timeout().timeout(20, TimeUnit.SECONDS)
            kotlin.concurrent.thread { Thread.sleep(1500).also { body.sink.close() } }
            val outcome = outcomeOf { response.body()!!.source().readByte() }
            assertEquals(Cause.TIMEOUT to false, assertIs<RequestException.OutcomeUnknown>(outcome).kind to body.sink.isOpen)
        }
        release(name)
    }
    test("another call's failure in a duplex body leaves the stream in doubt") { name ->
        val copying = object : RequestBody() {
            override fun contentType(): MediaType? = null

            fun isDuplex() = true

            override fun writeTo(sink: BufferedSink) {
                sink.writeUtf8("half").flush()
                throw larkwire.LarkwireException(RequestException.NotProcessed(Cause.NETWORK, "the source is offline"))
            }
        }
        doubtOf { ours().fetch(get("/open/echo/$name").post(copying)) }
    }
    test("a duplex body that an interceptor keys, or copies into another, is refused") { name ->
        for (interceptor in listOf(keying, rewriting { it.withContent { start -> start } })) {
            val call = ours { addInterceptor(interceptor).callTimeout(10, TimeUnit.SECONDS) }.open("/open/upload/$name", Duplex("hello"))
            assertTrue("isDuplex" in assertIs<RequestException.NotProcessed>(outcomeOf { call.execute() }).reason)
        }
    }
    test("a duplex body is the call's one write, is no payment, and gets its edge's refusal") { name ->
        val twice: Settings = { addInterceptor { it.proceed(it.request()).close().run { it.proceed(it.request()) } } }
        doubtOf { ours(settings = twice).open("/open/echo/$name", Duplex()).execute() }
        assertIs<RequestException.NotProcessed>(outcomeOf { ours().fetch(get("/echo/$name").post(Duplex()).marked(Kind.PAYMENT)) })
        assertEquals(400, ours().open("/echo/$name", Duplex("hello")).execute().use { it.code() })
    }
}
