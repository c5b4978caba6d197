// Bodies beside plain OkHttp: closing, cancelling, time limits, trailers and uploads.
import java.io.IOException
import java.nio.file.Files
import java.util.concurrent.CompletableFuture
import java.util.concurrent.TimeUnit
import kotlin.concurrent.thread
import kotlinx.coroutines.runBlocking
import okhttp3.*
import okio.BufferedSink

/** A body of unknown length that can be written only once. */
private class Stream(private var parts: Int) : RequestBody() {
    override fun contentType(): MediaType? = null

    override fun writeTo(sink: BufferedSink) {
        while (parts-- > 0) sink.write(ByteArray(100_000))
    }
}

private fun OkHttpClient.open(path: String) = newCall(get(path).build()).execute()

/** Runs [block] on a thread of its own, and names what it has ended with. */
private fun endOf(block: () -> Unit): () -> String {
    val end = CompletableFuture<String>()
    thread(isDaemon = true) {
        val failure = runCatching(block).exceptionOrNull()
        end.complete(if (failure is IOException) "IOException" else failure?.toString() ?: "done")
    }
    return { end.get(20, TimeUnit.SECONDS) }
}

suspend fun bodiesThroughOkHttp() {
    val cached: Settings = { cache(Cache(Files.createTempDirectory("cache").toFile(), 1 shl 20)) }
    same("an event stream that the cache is storing can be closed", "done", cached) { endOf(open("/events/$it")::close)() }
    same("a source's own timeout is kept", "IOException", { readTimeout(0, TimeUnit.SECONDS) }) {
        val source = open("/quiet/$it").body()!!.source().apply { timeout().timeout(200, TimeUnit.MILLISECONDS) }
        endOf { source.readByteArray() }()
    }
    same("the read timeout does not run between reads", "last", { readTimeout(3, TimeUnit.SECONDS) }) {
        val source = open("/paused/$it").body()!!.source().apply { readUtf8Line() }
        Thread.sleep(4000)
        runBlocking { release(it) }
        source.readUtf8()
    }
    same("the read timeout ends a read", "IOException", { readTimeout(3, TimeUnit.SECONDS) }) {
        endOf(open("/quiet/$it").body()!!::bytes)()
    }
    same("a header that is not UTF-8 has a mark for its bad byte", "/caf\uFFFD") { open("/latin1/$it").use { it.header("Location")!! } }
    same("closing a response ends a read on another thread", "IOException", { readTimeout(0, TimeUnit.SECONDS) }) {
        val response = open("/quiet/$it")
        response.body()!!.source().readUtf8Line()
        lateinit var reader: Thread
        val started = CompletableFuture<Unit>()
        val end = endOf { reader = Thread.currentThread(); started.complete(Unit); response.body()!!.source().readByte() }
        started.get()
        while (reader.state == Thread.State.RUNNABLE && reader.stackTrace.none { it.methodName == "readWithin" }) Thread.sleep(10)
        Thread.sleep(200)
        response.close()
        end()
    }
    same("cancelling ends a response that nobody is reading", "done") { name ->
        val call = newCall(get("/events/$name").build())
        call.execute().use { call.cancel().run { endOf { runBlocking { untilCount(name) } }() } }
    }
    val video = "200 300000000"
    same("a long upload of unknown length is streamed", video) { fetch(get("/open/upload/$it").post(Stream(3000))) }
    same("a short upload of unknown length is whole", "200 300000") { fetch(get("/open/upload/$it").post(Stream(3))) }
    val failing = object : RequestBody() {
        override fun contentType(): MediaType? = null

        override fun writeTo(sink: BufferedSink) = throw java.io.FileNotFoundException()
    }
    same("an upload keeps its exception", "FileNotFoundException", isTaken = false) { fetch(get("/open/upload/$it").post(failing)) }
    same("a response has its trailers", "data 7") {
        val response = open("/trailers/$it")
        "${response.body()!!.string()} ${(Response::class.java.getMethod("trailers").invoke(response) as Headers)["x-sum"]}"
    }
    if (isOkHttp3) return
    same("a call timeout can be lifted for an event stream", "done", { callTimeout(3, TimeUnit.SECONDS) }) {
        val call = newCall(get("/events/$it").build())
        call.execute().use { response ->
            call.javaClass.getMethod("timeoutEarlyExit").invoke(call)
            repeat(400) { response.body()!!.source().readUtf8Line() }
        }
        "done"
    }
}
