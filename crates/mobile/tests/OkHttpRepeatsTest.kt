// What an app's interceptors do within one call: retries, backup hosts, signatures, tokens and exceptions.
import java.io.IOException
import java.util.UUID
import java.util.concurrent.TimeUnit
import kotlin.concurrent.thread
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import kotlin.test.assertNull
import kotlinx.coroutines.runBlocking
import larkwire.Client
import larkwire.Handle
import larkwire.LarkwireException
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import okhttp3.*

val NOTHING: RequestBody = RequestBody.create(null, "")

private class Declined : IOException()

fun Request.Builder.marked(kind: Kind) = tag(Kind::class.java, kind)

fun Request.Builder.resuming(handle: Handle) = tag(Handle::class.java, Handle.parse(handle.stored()))

private fun Request.at(change: HttpUrl.Builder.() -> Unit) = newBuilder().url(url().newBuilder().apply(change).build()).build()

fun Request.saying(body: String) = newBuilder().post(RequestBody.create(null, body)).build()

fun Request.rewritten(path: String, body: String) = saying(body).newBuilder().url(edge + path).build()

/** Sends [request] of the app's request before that. */
fun first(request: (Request) -> Request): Settings = {
    addInterceptor { it.proceed(request(it.request())).close().run { it.proceed(it.request()) } }
}

val keying = Interceptor { it.proceed(it.request().newBuilder().header("Idempotency-Key", "${UUID.randomUUID()}").build()) }

/** A network interceptor that changes the Host header of requests for [action]. */
fun otherHostFor(action: String) = Interceptor {
    val isIt = action in it.request().url().pathSegments()
    it.proceed(if (isIt) it.request().newBuilder().header("Host", "backup.test").build() else it.request())
}

/** The handle of the unknown outcome that [block] must end with. */
fun doubtOf(block: () -> Unit): Handle? {
    val causes = generateSequence<Throwable>(assertFailsWith<IOException>(block = block)) { it.cause }
    return assertIs<RequestException.OutcomeUnknown>(causes.filterIsInstance<LarkwireException>().firstOrNull()?.own).handle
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

val refreshingInItsOwnCall = Interceptor { chain ->
    val response = chain.proceed(chain.request())
    if (response.code() != 401) return@Interceptor response
    response.close()
    chain.proceed(chain.request().newBuilder().header("Authorization", request("/open/token/valid").post(NOTHING).text()).build())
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
        "its own key" to { post("/open$it").header("Idempotency-Key", "${UUID.randomUUID()}") },
        "a handle" to { post(it).tag(runBlocking { prepared(it) }) },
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
    val actingGets = mapOf<String, (String) -> Request.Builder>(
        "query" to { get("$it?_method=POST") },
        "override" to { get(it).header("X-HTTP-Method-Override", "POST") },
        "key" to { get(it).header("Idempotency-Key", "${UUID.randomUUID()}") },
    )
    for ((mark, acting) in actingGets) {
        test("a GET that is a write by its $mark runs once") { name ->
            for ((action, status) in listOf("pay-and-stall" to "503 ", "pay-and-time-out" to "408 ")) {
                assertEquals(status to 1, ours().fetch(acting("/open/$action/$name-$action")) to count("$name-$action"))
            }
            doubtOf { ours(settings = again { it }).fetch(acting("/open/crash/$name")) }
            assertEquals(1, count(name))
        }
        test("a GET that is a write by its $mark gets a new token, and follows redirects") { name ->
            val http = ours { authenticator { _, refusal -> refusal.request().newBuilder().header("Authorization", "fresh").build() } }
            fun redirected(to: String) = acting("/open/go/on").apply { url("$edge/open/go/on?$to") }
            assertEquals("200 paid " to 1, http.fetch(acting("/open/guarded/$name")) to count(name))
            assertEquals("200 paid " to 2, http.fetch(acting("/open/moved/$name")) to count(name))
            assertEquals("200 paid " to 3, http.fetch(redirected("_open_go_on?_open_guarded_$name")) to count(name))
        }
    }
    test("a read's redirect does not lead a retry to the same write") { name ->
        doubtOf { ours(settings = again { it }).fetch(get("/open/go/on?_open_crash_$name?%5Fmethod=POST")) }
        assertEquals(1, count(name))
    }
    test("a GET is not refused for the headers of the write that it was made from") { name ->
        val overridden = post("/open/send-on/$name", "/open/count/$name").header("X-HTTP-Method-Override", "PATCH")
        assertEquals("200 1", ours().fetch(overridden))
        assertEquals("200 2", ours { addInterceptor(keying) }.fetch(overridden))
        val asking = first { it.newBuilder().url("$edge/open/count/$name").get().build() }
        assertEquals("200 paid 12.50", ours(settings = asking).fetch(post("/open/pay/$name").header("Idempotency-Key", name)))
    }
    test("nor is its retry with a new token") { name ->
        fun Request.fresh() = newBuilder().header("Authorization", "fresh").build()
        val renewals = listOf<Settings>(
            { authenticator { _, refusal -> refusal.request().fresh() } },
            { addInterceptor { chain -> chain.proceed(chain.proceed(chain.request()).use { it.request().fresh() }) } },
        )
        for (renewal in renewals) {
            fun form() = post("/open/send-on/$name", "/open/guarded/$name")
            assertEquals("200 paid ", ours(settings = renewal).fetch(form().header("X-HTTP-Method-Override", "PATCH")))
            assertEquals("200 paid ", ours { renewal(); addNetworkInterceptor(keying) }.fetch(form()))
        }
    }
    test("a GET whose URL makes it a write runs once after a POST's redirect") { name ->
        val stacks = listOf<Settings>({}, again { it }, { again { it }(); addNetworkInterceptor(keying) })
        for ((index, stack) in stacks.withIndex()) {
            doubtOf { ours(settings = stack).fetch(post("/open/send-on/$name", "/open/crash/$name-$index?_method=POST")) }
            assertEquals(1, count("$name-$index"))
        }
        val stalled = post("/open/send-on/$name", "/open/pay-and-stall/$name-busy?_method=POST")
        assertEquals("503 " to 1, ours().fetch(stalled) to count("$name-busy"))
        val http = ours { authenticator { _, refusal -> refusal.request().newBuilder().header("Authorization", "fresh").build() } }
        assertEquals("200 paid ", http.fetch(post("/open/send-on/$name", "/open/guarded/$name?_method=POST")))
    }
    test("a GET with a key follows a cached redirect that a 304 has confirmed") { name ->
        val cache = Cache(java.nio.file.Files.createTempDirectory("cache").toFile(), 1 shl 20)
        val http = ours { cache(cache).addInterceptor(keying) }
        repeat(2) { assertEquals("200 paid ", http.fetch(get("/open/tagged-move/$name"))) }
        assertEquals(1, cache.hitCount())
    }
    test("a payment whose result was a long 401 asks for no token") { name ->
        val path = "/open/final/long-refusal/$name"
        val payment = post(path).tag(Handle::class.java, prepared(path))
        assertEquals(401, ours().newCall(payment.build()).execute().use { it.body()!!.bytes(); it.code() })
        var tokens = 0
        val outcome = outcomeOf { ours { authenticator { _, _ -> tokens++; null } }.fetch(payment) }
        assertEquals(larkwire.Cause.REJECTED, assertIs<RequestException.OutcomeUnknown>(outcome).kind)
        assertEquals(0 to 1, tokens to count(name))
    }
    test("a QUERY with a key is not repeated after a 408") { name ->
        val query = get("/open/pay-and-time-out/$name").method("QUERY", NOTHING).header("Idempotency-Key", name)
        assertEquals("408 " to 1, ours().fetch(query) to count(name))
    }
    test("a write in doubt stops a retry that has changed altogether") { name ->
        doubtOf { ours(settings = again { post("/open/v2/pay/$name", "12.50 at 2").build() }).fetch(post("/open/crash/$name")) }
        assertEquals(1, count(name))
        doubtOf { ours(settings = again { post("/open/v2/pay/$name", "12.50 at 2").build() }).fetch(pay("/open/crash/$name")) }
        assertEquals(2, count(name))
    }
    test("two interceptors share what one call has sent") { name ->
        val backup = LarkwireInterceptor(Client(config)) { it.host() == "backup.test" }
        val main = LarkwireInterceptor(client) { it.host() != "backup.test" }
        val http = ours(main) { again(changes.getValue("host"))(); addInterceptor(backup) }
        doubtOf { http.fetch(post("/open/crash/$name")) }
        assertEquals(1, count(name))
        assertNotNull(doubtOf { http.fetch(pay("/open/crash/$name")) })
        assertEquals(2, count(name))
    }
    test("a PUT is repeated only if it is tagged so") { name ->
        val put = get("/open/fail/$name").put(RequestBody.create(null, "here"))
        assertEquals("500 failed" to 1, ours(settings = again { it }).fetch(put) to count(name))
        assertEquals("500 failed" to 3, ours(settings = again { it }).fetch(put.marked(Kind.REPEATABLE)) to count(name))
    }
    for (route in listOf("", "/open")) for (drawsKeys in listOf(false, true)) {
        val withKeys: Settings = { if (drawsKeys) addInterceptor(keying) }
        val expected = if (route == "" && !drawsKeys) 0 else 1
        test("a success is not repeated with another path and body ($route, drawn keys: $drawsKeys)") { name ->
            val http = ours { again { it.rewritten("$route/v2/pay/$name", "12.50 at 2") }(); withKeys() }
            val result = runCatching { http.fetch(post("$route/v1/pay/$name")) }
            if (expected == 0) assertContains(result.getOrThrow(), "400 no_key") else assertNull(doubtOf { result.getOrThrow() })
            assertEquals(expected, count(name))
        }
    }
    test("a call has one write, whichever comes first and whatever their keys") { name ->
        val other = first { post("/open/other/pay/$name", "refresh").build() }
        val twoKeys: Settings = { other(); addInterceptor(keying) }
        val repeatableWithKey: Settings = { first { post("/open/other/pay/$name", "refresh").marked(Kind.REPEATABLE).build() }(); addInterceptor(keying) }
        for (settings in listOf(other, twoKeys, repeatableWithKey)) {
            val outcome = assertIs<RequestException.OutcomeUnknown>(outcomeOf { ours(settings = settings).fetch(post("/open/pay/own-$name")) })
            assertContains(outcome.reason, "a call of its own")
            assertNull(outcome.handle)
        }
        assertEquals(3 to 0, count(name) to count("own-$name"))
    }
    test("writes that are REPEATABLE go beside it, and a call in which one has run is in doubt") { name ->
        val token = first { post("/open/token/valid", "refresh").marked(Kind.REPEATABLE).build() }
        assertEquals("200 paid 12.50", ours(settings = token).fetch(post("/open/pay/$name")))
        doubtOf { ours { token(); addNetworkInterceptor(otherHostFor("pay")) }.fetch(post("/open/pay/$name")) }
        assertEquals(1, count(name))
    }
    test("a write that was not processed gives its place back") { name ->
        val unreachable = LarkwireInterceptor(Client(config.copy(pins = listOf(WRONG_PIN)))) { it.host() == "backup.test" }
        val main = LarkwireInterceptor(client) { it.host() != "backup.test" }
        val backupFirst: Settings = { again { it }(); var pass = 0; addInterceptor { it.proceed(if (pass++ == 0) it.request().at { host("backup.test") } else it.request()) } }
        assertEquals("200 paid 12.50", ours(main) { backupFirst(); addInterceptor(unreachable) }.fetch(post("/open/pay/$name")))
        assertEquals("200 paid 7", ours(settings = again { post("/open/pay/$name", "7").build() }).fetch(post("/pay/$name")))
        assertEquals(2, count(name))
    }
    test("an interceptor's own write is not answered with the response to its last") { name ->
        val twice = Interceptor { chain ->
            repeat(2) { chain.proceed(post("/open/pay/$name").build()).body()!!.string() }
            chain.proceed(chain.request())
        }
        doubtOf { ours { addInterceptor(twice) }.fetch(get("/count/$name")) }
        doubtOf { ours { addInterceptor(twice).addInterceptor(keying) }.fetch(get("/count/$name")) }
        assertEquals(2, count(name))
    }
    test("a write keeps an interceptor's key although others tag it as REPEATABLE and change its path and body") { name ->
        for ((route, key) in listOf("" to "a-$name", "/open" to "b-$name")) {
            val http = ours {
                addInterceptor(rewriting { it.newBuilder().header("Idempotency-Key", key).build() })
                addInterceptor(rewriting { it.rewritten("$route/pay/$key", "sealed").newBuilder().marked(Kind.REPEATABLE).build() })
            }
            repeat(2) { assertEquals("200 paid sealed" to 1, http.fetch(post("/old/orders").header("Authorization", "fresh")) to count(key)) }
        }
    }
    test("OkHttp's own retry after a 503 gets that 503") { name ->
        assertEquals("503 " to 1, ours().fetch(post("/open/pay-and-stall/$name")) to count(name))
    }
    test("a key that an interceptor adds holds for later passes, and gives the call no handle") { name ->
        val call = ours { again { it.newBuilder().header("Authorization", "fresh").build() }(); addInterceptor(keying) }
            .newCall(post("/guarded-crash/$name").build())
        assertNull(doubtOf { call.execute() })
        assertNull(shared.handle(call))
        var pass = 0
        val numbering = Interceptor { it.proceed(it.request().newBuilder().header("Idempotency-Key", "$name-${pass++}").build()) }
        assertEquals("200 paid 12.50", ours { freshToken(); addNetworkInterceptor(numbering) }.fetch(post("/guarded/b-$name")))
        assertEquals(2 to listOf("$name-0"), pass to recordsOf("b-$name").map { it.key })
    }
    test("a write that is left to OkHttp for a setting has the call's one place too") { name ->
        val http = ours { again { it }(); protocols(listOf(Protocol.HTTP_1_1)) }
        doubtOf { http.fetch(post("/open/pay/$name")) }
        assertEquals("500 failed" to 2, http.fetch(post("/open/fail/$name")) to count(name))
        assertEquals("200 paid 12.50", ours { freshToken(); protocols(listOf(Protocol.HTTP_1_1)) }.fetch(post("/open/guarded/$name")))
    }
    test("a call that is all for other hosts is as in plain OkHttp") { name ->
        assertEquals("500 failed" to 2, ours(LarkwireInterceptor(client) { false }, again { it }).fetch(post("/open/fail/$name")) to count(name))
    }

    for (route in listOf("", "/open")) {
        test("a payment's 307 goes to the app, and its handle stays that of the app's request ($route)") { name ->
            val request = pay("$route/moved/$name")
            val response = ours(settings = again { it }).newCall(request.build()).execute().apply { close() }
            assertEquals(307 to "../pay/$name", response.code() to response.header("Location"))
            assertEquals(0, count(name))
        }
    }
    test("a payment that has run is not sent on by its 307") { name ->
        assertEquals("307 ", ours().fetch(post("/open/pay-and-move/$name").marked(Kind.PAYMENT)))
        assertEquals(1, count(name))
    }
    test("tags count with or without their class") { name ->
        val handle = assertNotNull(doubtOf { ours().fetch(post("/open/crash/$name").tag(Kind.PAYMENT)) })
        doubtOf { ours().fetch(post("/open/crash/$name").tag(handle)) }
        assertEquals(1, count(name))
    }

    test("a resumed payment that is refused stays in doubt, whatever follows") { name ->
        val handle = prepared("/guarded/$name")
        val payment = post("/guarded/$name").resuming(handle)
        val byPost = refreshing { post("/open/token/valid", "refresh").build() }
        val byGet = refreshing { get("/account/$name").build() }
        val ownException = Interceptor { it.proceed(it.request()).close().run { throw Declined() } }
        val tokenFirst = Interceptor { it.proceed(get("/account/$name").build()) }
        for (later in listOf(byPost, byGet, ownException, tokenFirst)) {
            assertEquals(handle.key(), doubtOf { ours().newBuilder().addInterceptor(later).build().fetch(payment) }?.key())
        }
        assertEquals("200 paid 12.50", ours().newBuilder().addInterceptor(refreshingInItsOwnCall).build().fetch(payment))
    }
    test("a payment that was refused is in doubt once another call has had its handle") { name ->
        val offline = ours(LarkwireInterceptor(Client(config.copy(pins = listOf(WRONG_PIN)))) { true })
        for (other in listOf("nobody", "same", "copy")) {
            val path = "/guarded/$other-$name"
            val handle = prepared(path)
            val http = ours {
                authenticator { _, _ ->
                    val fresh = post(path).header("Authorization", "fresh")
                    if (other != "nobody") ours().fetch(if (other == "same") fresh.tag(handle) else fresh.resuming(handle))
                    offline.fetch(post("/open/token/valid")).run { null }
                }
            }
            val outcome = outcomeOf { http.fetch(post(path).tag(handle)) }
            val expected = if (other == "nobody") true to 0 else false to 1
            assertEquals(expected, (outcome is RequestException.NotProcessed) to count("$other-$name"), other)
        }
    }
    test("no response but its own ends a payment that is in doubt") { name ->
        val standIns = listOf<(Interceptor.Chain) -> Response>(
            { it.proceed(it.request().newBuilder().cacheControl(CacheControl.FORCE_CACHE).build()) },
            { it.proceed(get("/count/$name").build()) },
            { ours().newCall(get("/busy/$name").build()).execute() },
        )
        for ((index, standIn) in standIns.withIndex()) {
            val whenOffline = Interceptor { try { it.proceed(it.request()) } catch (_: IOException) { standIn(it) } }
            assertNotNull(doubtOf { ours().newBuilder().addInterceptor(whenOffline).build().fetch(pay("/crash/$index-$name")) })
            assertEquals(1, count("$index-$name"))
        }
        val readFirst = first { get("/count/$name").build() }
        assertEquals("200 paid 12.50", ours(settings = readFirst).fetch(post("/pay/$name").resuming(prepared("/pay/$name"))))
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
            assertFailsWith<Declined> { ours().newBuilder().apply(place).build().fetch(pay("/pay/$name")) }
        }
        var seen: Throwable? = null
        val watching = Interceptor { chain -> runCatching { chain.proceed(chain.request()) }.onFailure { seen = it }.getOrThrow() }
        doubtOf { ours().newBuilder().addInterceptor(watching).build().fetch(pay("/crash/$name")) }
        assertIs<LarkwireException>(seen)
    }
    test("a call that ends with the app's own exception still has its handle") { name ->
        val call = ours { addInterceptor(declining) }.newCall(pay("/pay/$name").build())
        assertFailsWith<Declined> { call.execute() }
        assertEquals("200 paid 12.50" to 1, ours().fetch(post("/pay/$name").resuming(shared.handle(call))) to count(name))
    }
    for (way in listOf("cancelled", "interrupted", "timed out")) {
        test("a payment that is $way has its handle") { name ->
            val http = ours { callTimeout(if (way == "timed out") 3L else 0L, TimeUnit.SECONDS) }
            val (call, caller) = http.newCall(pay("/held/$name").build()) to Thread.currentThread()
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
            val outcome = outcomeOf { ours { addNetworkInterceptor(cancelling) }.fetch(pay("/pay/$name")) }
            assertIs<RequestException.Cancelled>(outcome)
        }
        assertEquals(0, count(name))
    }
}
