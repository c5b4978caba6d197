// What a ride needs of the interceptor: latest values, urgency, progress, early data, and calls that leave nothing behind.
import java.io.IOException
import java.lang.ref.WeakReference
import java.util.concurrent.CompletableFuture
import java.util.concurrent.CopyOnWriteArrayList
import java.util.concurrent.LinkedBlockingQueue
import java.util.concurrent.ThreadPoolExecutor
import java.util.concurrent.TimeUnit
import java.util.concurrent.atomic.AtomicBoolean
import java.util.concurrent.atomic.AtomicLong
import java.util.logging.Handler
import java.util.logging.LogRecord
import java.util.logging.Logger
import kotlin.concurrent.thread
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertTrue
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.future.await
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import larkwire.Cause
import larkwire.Client
import larkwire.LarkwireException
import larkwire.LarkwireInterceptor
import larkwire.RequestException
import larkwire.UploadListener
import larkwire.Urgency
import larkwire.offline
import okhttp3.*
import okio.BufferedSink

private const val LATEST = "larkwire-latest"

private fun app(phone: Client = client, fallback: String? = null, settings: Settings = {}): OkHttpClient {
    val builder = LarkwireInterceptor.trust(OkHttpClient.Builder(), trustIn(config.rootPem!!)).apply(settings)
    return builder.also { LarkwireInterceptor.install(it, phone, "api.test", fallback) }.build()
}

/** It gives the response's body, or the outcome and cause of a failure. */
private fun Call.started() = CompletableFuture<String>().also { end ->
    enqueue(object : Callback {
        override fun onResponse(call: Call, response: Response) {
            runCatching { response.body()!!.string() }.fold(end::complete, end::completeExceptionally)
        }

        override fun onFailure(call: Call, e: IOException) {
            end.complete((e as? LarkwireException)?.outcomeOf(call).let { if (it is RequestException.NotProcessed) "not processed: ${it.kind}" else "$e" })
        }
    })
}

private fun position(path: String, name: String, value: Int) = request(path).header(LATEST, name).put(RequestBody.create(null, "$value"))

private suspend fun until(hasHappened: suspend () -> Boolean) {
    while (!hasHappened()) delay(20)
}

private fun relayed(isCut: () -> Boolean, block: suspend (Client) -> Unit) = withoutTcp(isCut) { edge, _ ->
    runBlocking { withTimeout(60_000) { Client(config.copy(edges = listOf(edge), tcpFallback = false)).use { block(it) } } }
}

/** As apps show progress: it counts what its sink has taken. */
private class Counting(private val size: Long, private val isSized: Boolean = true) : RequestBody() {
    val written = AtomicLong()

    override fun contentType(): MediaType? = null

    override fun contentLength() = if (isSized) size else -1

    override fun writeTo(sink: BufferedSink) {
        written.set(0)
        while (written.get() < size) sink.write(ByteArray(10_000)).also { written.addAndGet(10_000) }
    }
}

suspend fun latestValuesThroughOkHttp() {
    val replaced = "not processed: REPLACED"
    test("of many latest values that wait, only the last one that was enqueued is sent") { name ->
        val http = app()
        val first = http.newCall(position("/open/held/$name", name, 0).build()).started()
        untilCount(name)
        val later = (1..200).map { http.newCall(position("/open/pay/$name", name, it).build()).started() }
        assertEquals(List(199) { replaced }, later.dropLast(1).map { it.await() })
        assertEquals("200 paid 7", http.fetch(position("/open/pay/other-$name", "other-$name", 7)))
        assertEquals(1, count(name))
        release(name)
        assertEquals(listOf("paid 0", "paid 200", "2"), listOf(first.await(), later.last().await(), "${count(name)}"))
    }
    test("a value whose thread starts late never overwrites a newer one") { name ->
        val tasks = mutableListOf<Runnable>()
        val stalled = object : ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, LinkedBlockingQueue()) {
            override fun execute(task: Runnable) = run { tasks += task }
        }
        val http = app { dispatcher(Dispatcher(stalled)) }
        val ends = (1..2).map { http.newCall(position("/open/pay/$name", name, it).build()).started() }
        tasks.asReversed().forEach(Runnable::run)
        assertEquals(listOf(replaced, "paid 2"), ends.map { it.await() })
        val enqueued = http.newCall(position("/open/pay/$name", name, 3).build()).started()
        assertEquals("200 paid 4", http.fetch(position("/open/pay/$name", name, 4)))
        tasks.last().run()
        assertEquals(replaced, enqueued.await())
    }
    test("a latest value is sent again after a 401, unless a newer one has gone meanwhile") { name ->
        assertEquals("200 paid 1", app(settings = freshToken).fetch(position("/open/guarded/$name", name, 1)))
        val overtaken = app {
            authenticator { _, response ->
                app().fetch(position("/open/pay/$name", name, 3))
                response.request().newBuilder().header("Authorization", "fresh").build()
            }
        }
        outcomeOf { overtaken.fetch(position("/open/guarded/$name", name, 2)) }
        assertEquals(listOf("1"), recordsOf(name).map { it.body })
    }
    test("a latest value is named before newCall, is no payment, and goes nowhere that its order would not hold") { name ->
        val naming: Settings = { addInterceptor(rewriting { it.newBuilder().header(LATEST, "other").build() }) }
        val value = position("/open/pay/$name", name, 1)
        fun reasonOf(http: OkHttpClient) = assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(value) }).reason
        assertContains(reasonOf(app(settings = naming)), "before newCall")
        assertContains(reasonOf(app { protocols(listOf(Protocol.HTTP_1_1)) }), "never left to OkHttp")
        relayed({ true }) { reasonOf(app(it, System.getenv("NO_LEDGER")) { readTimeout(4, TimeUnit.SECONDS) }) }
        value.marked(LarkwireInterceptor.Kind.PAYMENT)
        reasonOf(app())
        assertEquals(0, count(name))
    }
}

suspend fun urgencyThroughOkHttp() {
    test("an urgency reaches the backend, and is from 0 to 7") {
        assertEquals("200 u=1", app().fetch(request("/header/priority").tag(Urgency::class.java, Urgency(1))))
        for (bad in listOf(-1, 8)) assertFailsWith<IllegalArgumentException> { Urgency(3).set(bad) }
    }
    test("a download that is made less urgent gives way") {
        val link = app().fetch(request("/start-link/now")).substringAfter(' ')
        Client(config.copy(edges = listOf(link), tcpFallback = false)).use { phone ->
            val http = app(phone)
            fun open(size: Int, urgency: Urgency) = http.newCall(request("/bytes/$size").tag(urgency).build()).execute().body()!!
            val view = Urgency(1)
            val read = AtomicLong()
            open(30_000_000, view).use { old ->
                thread { runCatching { while (true) read.addAndGet(old.source().readByteArray(10_000).size.toLong()) } }
                view.set(7)
                assertEquals(1_000_000, open(1_000_000, Urgency(4)).bytes().size)
                assertTrue(read.get() < 5_000_000, "the old one has got $read bytes")
            }
            view.set(0)
        }
    }
}

suspend fun progressThroughOkHttp() {
    for ((size, isSized) in listOf(8_000_000L to true, 8_000_000L to false, 20_000_000L to true)) {
        test("an upload of $size bytes shows no more progress than has left (sized: $isSized)") { name ->
            val packets = AtomicLong()
            val isOpen = AtomicBoolean()
            relayed({ !isOpen.get() && packets.incrementAndGet() > 300 }) { phone ->
                val body = Counting(size, isSized)
                val told = CopyOnWriteArrayList<Long>()
                val upload = request("/open/upload/$name").post(body).tag(UploadListener::class.java, UploadListener { told += it })
                val end = app(phone).newCall(upload.build()).started()
                until { packets.get() > 300 && told.isNotEmpty() }
                phone.offline().first { it }
                assertTrue(told.last() < 300 * 1500 && body.written.get() < 2_000_000, "$told, and ${body.written} written")
                isOpen.set(true)
                assertEquals("$size" to size, end.await() to told.last())
                assertEquals(told.distinct().sorted(), told)
            }
        }
    }
    test("a listener that throws ends its payment's call, which keeps its handle") { name ->
        val call = ours().newCall(pay("/held/$name").tag(UploadListener::class.java, UploadListener { error("no screen") }).build())
        assertFailsWith<IllegalStateException> { call.execute() }
        release(name)
        assertEquals("200 paid 12.50" to 1, ours().fetch(post("/held/$name").resuming(shared.handle(call))) to count(name))
    }
    test("an upload that cannot move ends with the write timeout") { name ->
        val isCut = AtomicBoolean()
        relayed(isCut::get) { phone ->
            val http = app(phone) { writeTimeout(1, TimeUnit.SECONDS).addNetworkInterceptor(rewriting { it.also { isCut.set(true) } }) }
            val outcome = outcomeOf { http.fetch(request("/open/upload/$name").post(Counting(50_000_000))) }
            assertEquals(Cause.TIMEOUT, assertIs<RequestException.OutcomeUnknown>(outcome).kind)
        }
    }
    test("calls that are cancelled in a tunnel leave no thread and no memory behind") { name ->
        val isCut = AtomicBoolean()
        relayed(isCut::get) { phone ->
            val http = app(phone).apply { fetch(request("/count/$name")) }
            val view = Urgency(4)
            isCut.set(true)
            fun cancelled(): List<WeakReference<Call>> {
                val requests = List(20) { request("/open/upload/$name").post(Counting(50_000_000, it % 2 == 0)) } +
                    List(20) { request("/bytes/1000") } + List(20) { position("/open/pay/$name", "$name-${it % 4}", it) }
                val calls = requests.map { http.newCall(it.tag(view).build()) }
                val ends = calls.map { it.started() }
                runBlocking { phone.offline().first { it } }
                calls.forEach(Call::cancel)
                ends.forEach { it.get(30, TimeUnit.SECONDS) }
                return calls.map(::WeakReference)
            }
            val calls = cancelled()
            until { System.gc().run { http.dispatcher().runningCallsCount() == 0 && calls.all { it.get() == null } } }
            view.set(1)
        }
    }
}

suspend fun startsThroughOkHttp() {
    test("a read that comes back to an edge runs before the phone has heard a packet, and a write does not") { name ->
        val isDeaf = AtomicBoolean()
        val sentAt = AtomicLong()
        val forgetful = app().fetch(request("/start-edge/forgetful")).substringAfter(' ')
        withoutTcp({ false.also { sentAt.set(System.nanoTime()) } }, isDeaf::get, forgetful) { edge, _ ->
            val http = app(Client(config.copy(edges = listOf(edge), tcpFallback = false)))
            repeat(2) { http.fetch(request("/count/$name")) }
            // The connection's idle timeout is 5 s.
            while (System.nanoTime() - sentAt.get() < TimeUnit.SECONDS.toNanos(7)) Thread.sleep(100)
            isDeaf.set(true)
            val write = http.newCall(request("/open/pay/write-$name").post(RequestBody.create(null, "1")).build()).started()
            val read = http.newCall(request("/cached/$name").build()).started()
            runBlocking { assertEquals(1 to 0, withTimeout(60_000) { untilCount(name) } to count("write-$name")) }
            isDeaf.set(false)
            assertEquals("1" to "paid 1", read.get() to write.get())
        }
    }
    test("a phone is offline in a tunnel although its only stream is at an edge that it has left") { name ->
        val isCut = AtomicBoolean()
        withoutTcp(isCut::get, isCut::get) { first, _ ->
            withoutTcp(isCut::get, isCut::get) { second, _ ->
                val phone = Client(config.copy(edges = listOf(first), tcpFallback = false))
                val http = app(phone)
                http.newCall(request("/events/$name").build()).execute().use {
                    phone.setEdges(listOf(second))
                    http.fetch(request("/count/$name"))
                    isCut.set(true)
                    runBlocking { withTimeout(40_000) { phone.offline().first { it } } }
                }
            }
        }
    }
    test("install lets OkHttp's default timeouts outlast a tunnel, and keeps the app's own") {
        fun OkHttpClient.limits() = listOf(readTimeoutMillis(), writeTimeoutMillis())
        assertEquals(listOf(75_000, 75_000), app().limits())
        assertEquals(listOf(0, 5000), app { readTimeout(0, TimeUnit.SECONDS).writeTimeout(5, TimeUnit.SECONDS) }.limits())
    }
    test("whatever is left to OkHttp is logged once, with its reason") { name ->
        val log = CopyOnWriteArrayList<String>()
        val handler = object : Handler() {
            override fun publish(record: LogRecord) = run { log += "${record.level} ${record.message}" }

            override fun flush() {}

            override fun close() {}
        }
        fun assertLogged(expected: String, http: OkHttpClient, request: Request.Builder) {
            log.clear()
            repeat(3) { assertEquals("200 0", http.fetch(request)) }
            assertContains(log.single(), Regex(expected))
        }
        Logger.getLogger("larkwire").apply { addHandler(handler) }.run {
            assertLogged("INFO .*$edge is left to OkHttp: its URL", app(), get("/count/$name"))
            assertLogged("WARNING .*its hostnameVerifier", ours(LarkwireInterceptor(client)) { hostnameVerifier { _, _ -> true } }, get("/count/$name"))
            relayed({ true }) { assertLogged("WARNING .*no edge can be reached", app(it, System.getenv("NO_LEDGER")), request("/count/$name")) }
            removeHandler(handler)
        }
    }
}
