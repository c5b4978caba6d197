// What the interceptor's own guards must leave as it is: uploads, statuses, closing, resuming and retrying.
import java.io.IOException
import java.net.ProtocolException
import java.util.concurrent.TimeUnit
import kotlin.concurrent.thread
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import kotlinx.coroutines.withTimeout
import larkwire.Client
import larkwire.Handle
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import okhttp3.*
import okio.Buffer
import okio.BufferedSink

class OneShot(private var parts: Int) : RequestBody() {
    override fun contentType(): MediaType? = null

    /** It overrides that of OkHttp 4 and 5. */
    fun isOneShot() = true

    override fun writeTo(sink: BufferedSink) {
        while (parts-- > 0) sink.write(ByteArray(100_000))
    }
}

fun upload(path: String, size: Int) = get(path).post(RequestBody.create(null, ByteArray(size)))

/** Reads each request's body that [isRead] accepts, as a logger does. */
private fun logging(isRead: (RequestBody) -> Boolean): Settings = {
    addNetworkInterceptor { chain ->
        chain.request().body()!!.takeIf(isRead)?.writeTo(Buffer())
        chain.proceed(chain.request())
    }
}

suspend fun answersThroughOkHttp() {
    val replacements = mapOf<String, (Response) -> Response.Builder>(
        "its body" to { it.newBuilder() },
        "it all" to { Response.Builder().request(it.request()).protocol(it.protocol()).code(it.code()).message("") },
    )
    for ((what, head) in replacements) {
        val replacing = Interceptor { it.proceed(it.request()).use(head).body(ResponseBody.create(null, "sorry")).build() }
        same("a write's failure can be read once a network interceptor has replaced $what", "500 sorry", { addNetworkInterceptor(replacing) }) {
            fetch(post("/open/fail/$it"))
        }
    }
    // The edge holds any other write's success until its response has ended.
    fun streamed(path: String, size: Int) = upload(path, size).header("larkwire-stream", "?1").build()
    for (size in listOf(14, 200_000)) {
        for (action in listOf("quiet", "cut-later")) {
            test("a declared stream of $size bytes has its status although its answer is $action") { name ->
                val call = ours { callTimeout(10, TimeUnit.SECONDS) }.newCall(streamed("/open/$action/$name", size))
                assertEquals(200, call.execute().use { it.code() })
                release(name)
                assertNotNull(shared.metrics(call))
            }
        }
    }
    test("an answer that is cut is an error for its reader") { name ->
        val response = ours().newCall(streamed("/open/cut-later/$name", 200_000)).execute()
        release(name)
        assertFailsWith<IOException> { response.body()!!.string() }
    }
    test("a POST whose success is cut is never shown as one") { name ->
        release(name)
        val ending = runCatching { ours().fetch(upload("/open/cut-later/$name", 200_000)).take(3) }
        if (ending.isSuccess) assertEquals("502", ending.getOrNull()) else doubtOf { ending.getOrThrow() }
    }
    for (action in listOf("events", "lines", "quiet-unsized")) {
        test("closing a POST's declared stream of $action ends it at the backend") { name ->
            val request = upload("/open/$action/$name", 200_000).header("larkwire-stream", "?1")
            val call = ours { readTimeout(0, TimeUnit.SECONDS) }.newCall(request.build())
            call.execute().use { it.body()!!.source().readUtf8Line() }
            assertNotNull(shared.metrics(call))
            assertEquals(1, withTimeout(20_000) { untilCount(name) })
        }
    }

    test("a handle is sent and resumed through an interceptor that draws keys") { name ->
        val handle = client.prepare(larkwire.Request("$edge/pay/$name", "POST"))
        for (each in listOf(handle, Handle.parse(handle.stored()))) {
            assertEquals("200 paid 12.50", ours { addInterceptor(keying) }.fetch(post("/pay/$name").tag(Handle::class.java, each)))
        }
        assertEquals(1, count(name))
    }
    test("the app's own key is not dropped for another payment's handle") { name ->
        val handle = client.prepare(larkwire.Request("$edge/pay/$name", "POST"))
        val payment = post("/pay/$name").header("Idempotency-Key", name).tag(Handle::class.java, handle)
        assertIs<RequestException.NotProcessed>(outcomeOf { ours().fetch(payment) })
        assertEquals(0, count(name))
    }

    // OkHttp 3 has no one-shot bodies, and shows no trust manager.
    if (isOkHttp3) return
    val careful = logging { RequestBody::class.java.getMethod("isOneShot").invoke(it) == false }
    same("a long one-shot upload is whole beside a logger", "200 9000000", careful) {
        fetch(get("/open/upload/$it").post(OneShot(90)))
    }
    test("a long one-shot upload that an interceptor has used up fails") { name ->
        assertFailsWith<ProtocolException> { ours(settings = logging { true }).fetch(get("/open/upload/$name").post(OneShot(90))) }
    }
    for (way in listOf("silent", "cut")) {
        test("a handshake over TCP that is $way is no refusal, and no acceptance") { name ->
            withoutTcp { edge, listener ->
                if (way == "cut") thread(isDaemon = true) { runCatching { while (true) listener.accept().close() } }
                val interceptor = LarkwireInterceptor(Client(config.copy(edges = listOf(edge))))
                val payment = post("/pay/$name").tag(Kind::class.java, Kind.PAYMENT)
                fun pay(isTrusted: Boolean) = ours(interceptor) { trust(own(isTrusted)).readTimeout(4, TimeUnit.SECONDS) }.fetch(payment)
                assertIs<RequestException.NotProcessed>(outcomeOf { pay(false) })
                assertEquals("200 paid 12.50", pay(true))
            }
            assertEquals(1, count(name))
        }
    }
}
