// Long transfers through an edge's death, and the records of requests.
import java.io.File
import java.io.IOException
import java.io.RandomAccessFile
import java.util.concurrent.TimeUnit
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertTrue
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.withTimeout
import larkwire.*
import okhttp3.OkHttpClient

private const val FILE_BYTES = 20_000_000

/** A client that is at an edge of its own and knows another, and the query that kills the first. */
private suspend fun doomed(): Pair<OkHttpClient, String> {
    val first = client.send(Request("$URL/start-edge/api.test")).body.decodeToString()
    val own = Client(config.copy(edges = listOf(first)))
    own.connect()
    own.setEdges(config.edges + first)
    val builder = OkHttpClient.Builder().trust(trustIn(config.rootPem!!))
    LarkwireInterceptor.install(builder, own, "api.test")
    return builder.build() to "kill=$first"
}

suspend fun transfers() {
    test("a download through OkHttp goes on at another edge") { name ->
        val (http, kill) = doomed()
        val body = http.newCall(request("/open/ranged/$name?$kill").build()).execute().body()!!.bytes()
        assertTrue(body.contentEquals(ByteArray(FILE_BYTES) { (it % 250).toByte() }))
    }
    test("a FileBody is sent again at another edge") { name ->
        val (http, kill) = doomed()
        val file = File.createTempFile("upload", null).apply { writeBytes(ByteArray(FILE_BYTES)) }
        val put = request("/open/upload-and-strike/$name?$kill").put(FileBody(file, null)).marked(LarkwireInterceptor.Kind.REPEATABLE)
        assertEquals("$FILE_BYTES", http.newCall(put.build()).execute().body()!!.string())
    }
    test("a FileBody that changes fails short of its end, whoever reads it") { name ->
        val file = File.createTempFile("upload", null).apply { writeBytes(ByteArray(FILE_BYTES)) }
        var isChanged = false
        val changing = object : okio.ForwardingSink(okio.Okio.blackhole()) {
            var taken = 0L

            override fun write(source: okio.Buffer, byteCount: Long) {
                if (!isChanged) RandomAccessFile(file, "rw").use { it.write(ByteArray(FILE_BYTES) { 1 }) }
                isChanged = true
                taken += byteCount
                super.write(source, byteCount)
            }
        }
        assertFailsWith<IOException> { FileBody(file, null).writeTo(okio.Okio.buffer(changing)) }
        assertTrue(changing.taken < FILE_BYTES)
        val again = post("/open/guarded-upload/$name").post(FileBody(file, null))
        assertEquals("200 $FILE_BYTES", ours(settings = freshToken).fetch(again))
    }
    test("a call that reaches no edge has a record") { name ->
        cutOff { phone, _ ->
            val records = phone.records()
            val http = installed(phone, null) { readTimeout(300, TimeUnit.MILLISECONDS) }
            outcomeOf { http.fetch(request("/count/$name#part")) }
            assertFailsWith<IOException> { http.newBuilder().readTimeout(1, TimeUnit.HOURS).callTimeout(300, TimeUnit.MILLISECONDS).build().fetch(request("/hang/$name")) }
            val seen = withTimeout(20_000) { List(2) { records.nextRecord()!!.run { url to ending } } }
            assertEquals(listOf("$URL/count/$name" to RequestEnding.NOT_PROCESSED, "$URL/hang/$name" to RequestEnding.CANCELLED), seen)
        }
    }
    test("a call that times out has a record") { name ->
        val records = client.records()
        val impatient = okHttp.newBuilder().readTimeout(300, TimeUnit.MILLISECONDS).build()
        val held = request("/open/held/$name").post(okhttp3.RequestBody.create(null, "12.50")).build()
        assertFailsWith<IOException> { impatient.newCall(held).execute() }
        val record = records.asFlow().first { it.url.endsWith(name) }
        assertEquals(RequestEnding.OUTCOME_UNKNOWN to Cause.TIMEOUT, record.ending to record.failure)
        assertEquals(3, record.attempts.single().httpVersion)
        release(name)
    }
}
