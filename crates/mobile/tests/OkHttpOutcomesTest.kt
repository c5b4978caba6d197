// "Not processed" is said only of the call or the handle that it is true of, whatever an interceptor throws.
import java.util.concurrent.CompletableFuture
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertIs
import kotlin.test.assertSame
import larkwire.CallId
import larkwire.Client
import larkwire.Handle
import larkwire.LarkwireException
import larkwire.LarkwireInterceptor
import larkwire.RequestException
import okhttp3.*

private val untrusted by lazy { ours(LarkwireInterceptor(Client(config.copy(pins = listOf(WRONG_PIN))))) }

private fun Call.failure() = assertFailsWith<LarkwireException> { execute() }

/** The failure of a write that provably never left. */
private fun denial(write: Request.Builder = post("/open/token/valid")) = untrusted.newCall(write.build()).failure()

/** No way of asking [failure] may deny [call], which has run. */
@Suppress("DEPRECATION")
private fun assertInDoubt(failure: LarkwireException, call: Call) {
    val id = call.request().tag(CallId::class.java)!!
    for (outcome in listOf(failure.outcomeOf(call), failure.outcomeOf(id), failure.outcome, failure.cause)) {
        assertIs<RequestException.OutcomeUnknown>(outcome)
    }
}

private fun OkHttpClient.named(request: Request.Builder) = newCall(request.tag(CallId::class.java, CallId()).build())

/** It comes first, since it needs a process that has had no handle. */
@Suppress("DEPRECATION")
suspend fun beforeAnyPayment() {
    test("`outcome` says that a write is not processed, until it could be taken for a write that ran") { name ->
        val earlier = denial()
        assertIs<RequestException.NotProcessed>(earlier.outcome)
        assertIs<RequestException.NotProcessed>(earlier.cause)
        val call = behind(Interceptor { it.proceed(it.request()).close(); throw earlier }).named(post("/open/pay/$name"))
        assertInDoubt(call.failure(), call)
        assertEquals(1, count(name))
    }
}

suspend fun outcomesThroughOkHttp() {
    val kept = denial()
    val sources = mapOf<String, (String) -> LarkwireException>(
        "a token request" to { denial() },
        "another payment" to { denial(pay("/pay/other-$it")) },
        "a call on another thread" to { CompletableFuture.supplyAsync { denial() }.get() },
        "a call that failed before the payment's began" to { kept },
    )
    for ((source, failure) in sources) test("the failure of $source does not deny a payment that ran, in either order") { name ->
        val handle = prepared("/pay/$name")
        assertEquals("200 paid 12.50", ours().fetch(post("/pay/$name").tag(handle)))
        val throwing = Interceptor { throw failure(name) }
        for (http in listOf(behind(throwing), ours { addInterceptor(throwing) })) for (sent in listOf(handle, Handle.parse(handle.stored()))) {
            val call = http.named(post("/pay/$name").tag(Handle::class.java, sent))
            val thrown = call.failure()
            assertInDoubt(thrown, call)
            assertSame(sent, assertIs<RequestException.OutcomeUnknown>(thrown.outcomeOf(sent)).handle)
        }
    }
    test("a payment's own failure denies it under each of its names, and no longer once it has been sent again") { name ->
        val (handle, other) = List(2) { prepared("/pay/$name") }
        val call = untrusted.named(post("/pay/$name").tag(Handle::class.java, handle))
        val failure = call.failure()
        for (outcome in listOf(failure.outcomeOf(handle), failure.outcomeOf(call), failure.outcomeOf(call.request().tag(CallId::class.java)!!))) {
            assertIs<RequestException.NotProcessed>(outcome)
        }
        for (outcome in listOf(failure.outcomeOf(other), failure.outcomeOf(call.clone()), failure.outcomeOf(CallId()))) {
            assertIs<RequestException.OutcomeUnknown>(outcome)
        }
        assertEquals("200 paid 12.50", ours().fetch(post("/pay/$name").tag(handle)))
        assertIs<RequestException.OutcomeUnknown>(failure.outcomeOf(handle))
        handle.close()
        assertInDoubt(failure, call)
    }
    test("an own key that an edge has refused is not denied, since an earlier call may have paid with it") { name ->
        val payment = post("/guarded/$name").header("Idempotency-Key", name)
        val call = ours { authenticator { _, _ -> throw kept } }.named(payment)
        assertInDoubt(call.failure(), call)
    }
    test("a call's first failure does not deny its retry") { name ->
        var tries = 0
        val failingOnce = Interceptor { if (tries++ == 0) throw kept else it.proceed(it.request()) }
        val rethrowing = Interceptor { chain ->
            val first = assertFailsWith<LarkwireException> { chain.proceed(chain.request()) }
            assertIs<RequestException.NotProcessed>(first.outcomeOf(chain.call()))
            chain.proceed(chain.request()).close()
            throw first
        }
        val call = behind(rethrowing).newBuilder().addInterceptor(failingOnce).build().named(post("/open/pay/$name"))
        assertInDoubt(call.failure(), call)
        assertEquals(1, count(name))
    }
    test("a write is not processed although it is made inside another client's interceptor") { name ->
        val waiting = Interceptor { chain ->
            assertIs<RequestException.NotProcessed>(outcomeOf { untrusted.fetch(post("/open/pay/$name")) })
            chain.proceed(chain.request())
        }
        assertEquals("200 0", plain { addInterceptor(waiting) }.fetch(get("/count/$name")))
    }
}
