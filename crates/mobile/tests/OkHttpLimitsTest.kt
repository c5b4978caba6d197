// Timeouts and cancellation: each must end a call when it would in plain OkHttp, and no sooner.
import java.io.IOException
import java.util.concurrent.FutureTask
import java.util.concurrent.TimeUnit
import java.util.concurrent.atomic.AtomicBoolean
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNull
import kotlin.test.assertTrue
import kotlinx.coroutines.withTimeout
import kotlinx.coroutines.withTimeoutOrNull
import larkwire.Client
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import okhttp3.*
import okio.BufferedSink

private const val PIECES = 150

/** A live source of ten pieces a second. */
private class Recording(private val pieceBytes: Int, private val afterThird: () -> Unit = {}) : RequestBody() {
    var pieces = 0

    override fun contentType(): MediaType? = null

    override fun writeTo(sink: BufferedSink) {
        while (pieces < PIECES) {
            sink.write(ByteArray(pieceBytes)).flush()
            if (++pieces == 3) afterThird()
            Thread.sleep(100)
        }
    }
}

private fun through(phone: Client, settings: Settings) =
    ours(LarkwireInterceptor(phone) { true }) { LarkwireInterceptor.trust(this, trustIn(config.rootPem!!)).settings() }

suspend fun limitsThroughOkHttp() {
    for (kind in listOf(null, Kind.PAYMENT)) for (way in listOf("cancel()", "the call timeout")) {
        same("$way stops a body within its first bytes (tag: $kind)", "stopped, and ran 0 times", isTaken = false) { name ->
            lateinit var call: Call
            val body = Recording(100) { if (way == "cancel()") call.cancel() }
            call = newCall(get("/open/pay/$name").post(body).tag(kind).build())
            if (way != "cancel()") call.timeout().timeout(1, TimeUnit.SECONDS)
            assertFailsWith<IOException> { call.execute() }
            "${if (body.pieces < PIECES) "stopped" else "read to its end"}, and ran ${fetch(get("/count/$name")).drop(4)} times"
        }
    }
    same("a deadline on the call's timeout ends a body", "true") {
        val call = newCall(get("/events/$it").build()).apply { timeout().deadline(3, TimeUnit.SECONDS) }
        call.execute().use { response -> "${runCatching { repeat(1500) { response.body()!!.source().readUtf8Line() } }.isFailure}" }
    }
    val brief: Settings = { readTimeout(3, TimeUnit.SECONDS) }
    val pausing = bodyOf(-1) {
        write(ByteArray(100_000)).flush()
        Thread.sleep(4500)
        write(ByteArray(100_000))
    }
    same("the read timeout does not run while the app writes", "200 200000", brief) { fetch(get("/open/upload/$it").post(pausing)) }
    same("it runs from an upload's end", "true", brief, isTaken = false) { name ->
        "${runCatching { fetch(upload("/open/held/$name", 200_000)) }.isFailure}".also { fetch(get("/release/$name")) }
    }
    test("an app that is suspended for longer than its read timeout reads what has arrived") {
        repeat(3) { assertEquals("200 first\nlast", ours(settings = brief).fetch(get("/suspend/${ProcessHandle.current().pid()}"))) }
    }
    test("an app's own connect timeout ends the wait for an edge") { name ->
        cutOff { phone, _ ->
            val http = through(phone) { connectTimeout(1, TimeUnit.SECONDS).readTimeout(0, TimeUnit.SECONDS).callTimeout(20, TimeUnit.SECONDS) }
            assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(post("/open/pay/$name")) })
        }
    }
    test("an app that has been connected waits through a tunnel, whatever its connect timeout") { name ->
        cutOff { phone, isCut ->
            isCut.set(false)
            val patient = through(phone) { readTimeout(40, TimeUnit.SECONDS) }
            assertEquals("200 0", patient.fetch(get("/count/$name")))
            val http = patient.newBuilder().connectTimeout(1, TimeUnit.SECONDS).build()
            isCut.set(true)
            val calls = List(7) { FutureTask { http.fetch(get("/count/$name")) }.also { Thread(it).start(); Thread.sleep(1000) } }
            isCut.set(false)
            assertEquals(List(7) { "200 0" }, calls.map { it.get() })
        }
    }
    test("a live source hears that its upload has failed, and its rest is never sent as the whole") { name ->
        val isCut = AtomicBoolean()
        withoutTcp(isCut::get) { relay, _ ->
            val http = through(Client(config.copy(edges = listOf(relay), tcpFallback = false))) {
                again { it.also { isCut.set(false) } }()
                writeTimeout(1, TimeUnit.SECONDS)
            }
            val body = Recording(40_000) { isCut.set(true) }
            assertFailsWith<IOException> { http.fetch(get("/open/upload/$name").post(body).marked(Kind.REPEATABLE)) }
            assertTrue(body.pieces < PIECES)
        }
    }
    test("a payment whose source has failed is not read on by a retry") { name ->
        var readings = 0
        val body = bodyOf(-1) { if (readings++ == 0) writeUtf8("12.").also { throw IOException("the disk is busy") } else writeUtf8("50") }
        var passes = 0
        val wrappingOnce = rewriting { if (passes++ > 0) it else it.newBuilder().post(bodyOf(5, body::writeTo)).build() }
        assertFailsWith<IOException> { ours { again { it }(); addInterceptor(wrappingOnce) }.fetch(pay("/pay/$name").post(body)) }
        assertEquals(1 to 0, readings to count(name))
    }

    val waits = mapOf<String, suspend larkwire.Call.() -> Unit>(
        "head" to { head() },
        "read" to { read(0) },
        "untilUploaded" to { untilUploaded(1) },
        "paymentHandle" to { paymentHandle() },
        "write" to { while (true) write(ByteArray(100_000)) },
    )
    for ((wait, step) in waits) {
        test("a payment is never sent once a coroutine has been cancelled offline in $wait") { name ->
            cutOff { phone, isCut ->
                val payment = larkwire.Request("$URL/pay/$name", "POST", body = "12.50".toByteArray(), addKey = true)
                val call = if (wait == "write") phone.upload(payment) else phone.start(payment)
                assertNull(withTimeoutOrNull(300) { call.step() })
                call.finish()
                isCut.set(false)
                assertFailsWith<RequestException.Cancelled> { withTimeout(30_000) { call.head() } }
                assertEquals("0", phone.send(larkwire.Request("$URL/count/$name")).body.decodeToString())
            }
        }
    }
}
