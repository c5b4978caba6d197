// An upload arrives whole, or its call fails.
import java.net.InetAddress
import java.net.ServerSocket
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertIs
import kotlin.test.assertNull
import larkwire.Cause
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

suspend fun uploadsThroughOkHttp() {
    for (action in listOf("early", "early-unsized", "early-long", "early-events", "early-lines")) {
        test("an upload is whole although its $action answer is closed") { name ->
            assertEquals(202, ours().newCall(upload("/open/$action/$name", SIZE).build()).execute().use { it.code() })
            assertEquals(SIZE, untilCount(name))
        }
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
        assertEquals("200 12000000", ours(settings = firstToNowhere { it }).fetch(get("/open/upload/$name").post(OneShot(120))))
    }
    test("a new wrapper of such an upload is refused") { name ->
        val wrapping = firstToNowhere { request ->
            val wrapper = object : RequestBody() {
                override fun contentType(): MediaType? = null

                override fun writeTo(sink: BufferedSink) = request.body()!!.writeTo(sink)
            }
            request.newBuilder().post(wrapper).build()
        }
        val outcome = outcomeOf { ours(settings = wrapping).fetch(get("/open/upload/$name").post(OneShot(120))) }
        assertEquals(Cause.INVALID_REQUEST, assertIs<RequestException.NotProcessed>(outcome).kind)
        assertContains(outcome.reason, "new call")
    }
}
