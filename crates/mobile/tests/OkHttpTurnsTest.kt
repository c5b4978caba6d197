// Interceptors that proceed more than once: a token request beside the call's write, and a retry of its failure.
import java.io.IOException
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertNotNull
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import okhttp3.*

/** As a gzip interceptor does. */
val unsizing = rewriting { it.newBuilder().post(bodyOf(-1, it.body()!!::writeTo)).build() }

private val tagging = rewriting { it.newBuilder().marked(Kind.REPEATABLE).build() }

private fun tokenRequest(name: String) = post("/open/token/valid?of=$name", "renew").marked(Kind.REPEATABLE).build()

/** Closes each failure unread, as most do. */
private fun retryingUpTo(tries: Int) = Interceptor { chain ->
    var response = chain.proceed(chain.request())
    for (retry in 1 until tries) {
        if (response.isSuccessful) break
        response.close()
        response = chain.proceed(chain.request())
    }
    response
}

suspend fun turnsThroughOkHttp() {
    tokens()
    retries()
}

private suspend fun tokens() {
    test("a payment's interceptor fetches a token after a 401, and the payment then runs once") { name ->
        val payments = listOf<suspend (String) -> Request.Builder>(
            { pay(it) },
            { post(it).header("Idempotency-Key", it.substringAfterLast('/')) },
            { post(it).tag(prepared(it)) },
            { post(it).resuming(prepared(it)) },
        )
        for ((index, payment) in payments.withIndex()) for ((place, later) in listOf(null, unsizing, tagging).withIndex()) {
            val id = "$index-$place-$name"
            val http = ours { addInterceptor(refreshing { tokenRequest(id) }); later?.let(::addInterceptor) }
            assertEquals("200 paid 12.50", http.fetch(payment("/guarded/$id")))
            assertEquals(listOf("token", "charge"), recordsOf(id).map { it.kind })
        }
    }
    test("that token may come from a host that is not Larkwire's") { name ->
        val token = tokenRequest(name).newBuilder().url("https://${System.getenv("NO_LEDGER")}/token/valid?of=$name").build()
        val http = ours(LarkwireInterceptor(client) { "https://${it.host()}:${it.port()}" == edge }) { addInterceptor(refreshing { token }) }
        assertEquals("200 paid 12.50" to 1, http.fetch(pay("/guarded/$name")) to count(name))
    }
    test("a payment that is changed after its 401 never leaves for a tag that another interceptor gives it") { name ->
        val withTokenInside = again { it.rewritten("/open/pay/$name", "12.50 fresh") }
        val stacks = listOf<Settings>(
            { addInterceptor(tagging); withTokenInside() },
            { withTokenInside(); addInterceptor(tagging) },
            { withTokenInside(); addNetworkInterceptor(tagging) },
        )
        for (stack in stacks) assertIs<RequestException.NotProcessed>(outcomeOf { ours(settings = stack).fetch(pay("/guarded/$name")) })
        assertEquals(0, count(name))
    }
    test("nor if an interceptor disguises only the second try that it is given") { name ->
        val disguising = rewriting {
            if (it.header("Authorization") == null) it else post("/open/pay/$name", "sealed").marked(Kind.REPEATABLE).build()
        }
        val renewing = again { it.newBuilder().header("Authorization", "fresh").build() }
        assertIs<RequestException.NotProcessed>(outcomeOf { ours { renewing(); addInterceptor(disguising) }.fetch(pay("/guarded/$name")) })
        assertEquals(0, count(name))
    }
    val atItsUrl = { it: Request -> it.saying("refresh").newBuilder().header("Authorization", "fresh").marked(Kind.REPEATABLE).build() }
    test("a token's answer from the payment's own URL does not pass for the payment's") { name ->
        assertNotNull(doubtOf { ours(settings = again(atItsUrl)).fetch(pay("/open/guarded/$name")) })
        assertEquals(listOf("refresh"), recordsOf(name).map { it.body })
    }
    val anyTokenIsFresh = rewriting { if (it.header("Authorization") == null) it else it.newBuilder().header("Authorization", "fresh").build() }
    for (kind in listOf(null, Kind.REPEATABLE)) {
        val settings: Settings = { addInterceptor(refreshing(atItsUrl)).addInterceptor(anyTokenIsFresh).addInterceptor(unsizing) }
        test("a shorter token request goes to the write's own URL (tag: $kind)") { name ->
            val write = post("/open/guarded-upload/$name", "mutation { rate } ").tag(Kind::class.java, kind)
            assertEquals("200 18" to "200 18", plain(settings).fetch(write) to ours(settings = settings).fetch(write))
        }
    }
    test("a spent body in a new wrapper is no token request") { name ->
        for (statesLength in listOf(false, true)) {
            val source = okio.Buffer().writeUtf8("12.50")
            val wrapping = again { it.newBuilder().post(bodyOf(if (statesLength) 5 else -1, it.body()!!::writeTo)).header("Authorization", "fresh").build() }
            val write = get("/open/guarded/$name").post(bodyOf(5) { writeAll(source) }).marked(Kind.REPEATABLE)
            assertContains("${assertFailsWith<IOException> { ours { wrapping(); addInterceptor(unsizing) }.fetch(write) }}", "an earlier try")
        }
        assertEquals(0, count(name))
    }
}

private suspend fun retries() {
    for ((sender, settings) in mapOf<String, Settings>("Larkwire" to {}, "OkHttp" to onlyHttp1)) {
        test("a retry of a write's 500 gets that 500 again, and runs nothing (sent by $sender)") { name ->
            assertEquals("500 failed" to 1, ours { settings(); again { it }() }.fetch(post("/open/fail/read-$name")) to count("read-$name"))
            assertEquals("500 failed" to 1, ours { settings(); addInterceptor(retryingUpTo(4)) }.fetch(post("/open/fail/$name")) to count(name))
        }
        test("a retry that would never end is refused (sent by $sender)") { name ->
            val http = ours { settings(); addInterceptor(retryingUpTo(Int.MAX_VALUE)) }
            assertEquals(500 to 1, statusInDoubt { http.fetch(post("/open/fail/$name")) } to count(name))
        }
        test("a failure that was cut short or is too long to keep is not given again (sent by $sender)") { name ->
            for (action in listOf("cut-failure", "long-failure")) {
                doubtOf { ours { settings(); addInterceptor(retryingUpTo(2)) }.fetch(post("/open/$action/$name")) }
            }
            assertEquals(2, count(name))
            assertEquals(300_004, ours { settings(); addInterceptor(retryingUpTo(1)) }.fetch(post("/open/long-failure/$name")).length)
        }
    }
    test("the trailers of a failure that was cut short fail as its body does") { name ->
        ours { addInterceptor(retryingUpTo(1)) }.newCall(post("/open/cut-failure/$name").build()).execute().use { response ->
            assertFailsWith<IOException> { response.body()!!.bytes() }
            assertFailsWith<IOException> { response.trailers() }
        }
    }
    test("a retry to which a later interceptor gives other headers does not get the first one's failure") { name ->
        var account = 0
        val signingIn = rewriting { it.newBuilder().header("Authorization", "account ${account++}").build() }
        for (later in listOf<Settings>({ addInterceptor(signingIn) }, { addNetworkInterceptor(signingIn) })) {
            assertEquals(500, statusInDoubt { ours { addInterceptor(retryingUpTo(2)).later() }.fetch(post("/open/fail/$name")) })
        }
        assertEquals(2, count(name))
    }
    test("a write's retry does not get the failure of the request that it was redirected to") { name ->
        assertEquals(303 to 1, statusInDoubt { ours { addInterceptor(retryingUpTo(2)) }.fetch(post("/open/see-busy/$name")) } to count(name))
    }
}
