// A request with a stranger's text is spelled out, or not sent.
import java.util.concurrent.TimeUnit
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertIs
import kotlin.test.assertTrue
import larkwire.Client
import larkwire.Header
import larkwire.LarkwireInterceptor
import larkwire.RequestException

private const val MARK = "larkwire-no-indexing"

/** It and its reverse are equally long as literals. */
private const val SECRET = "margaretoftheoldharbourroad"

/** Sends the secret until the table has it. */
private suspend fun assertHidesAGuess(size: suspend (text: String, isMarked: Boolean) -> Long) {
    val indexed = List(8) { size(SECRET, false) }.last()
    // Some requests take a few bytes more, whichever guess they hold.
    val sizes = List(20) { size(SECRET, true) to size(SECRET.reversed(), true) }
    val right = sizes.minOf { it.first }
    assertEquals(sizes.minOf { it.second }, right)
    assertTrue(right > indexed + 20)
}

suspend fun noIndexing() {
    test("a right guess costs as much as a wrong one") {
        Client(client.config()).use { phone ->
            assertHidesAGuess { text, isMarked ->
                val read = larkwire.Request("$URL/count/$text", headers = listOf(Header("x-shop", text)), noIndexing = isMarked)
                phone.send(read).metrics.requestHeaderBytes
            }
        }
    }
    test("also through OkHttp, whose mark is not sent") {
        val interceptor = LarkwireInterceptor(Client(client.config()))
        val http = ours(interceptor)
        assertHidesAGuess { text, isMarked ->
            val call = http.newCall(get("/count/$text").header("x-shop", text).apply { if (isMarked) header(MARK, "?1") }.build())
            call.execute().body()!!.string()
            interceptor.metrics(call).requestHeaderBytes
        }
        assertEquals("200 ", http.fetch(get("/header/$MARK").header(MARK, "?1")))
    }
    test("such a request is never left to OkHttp") { name ->
        val outcome = outcomeOf { ours(settings = onlyHttp1).fetch(post("/open/pay/$name").header(MARK, "?1")) }
        assertContains(assertIs<RequestException.NotProcessed>(outcome).reason, MARK)
        val marking = rewriting { it.newBuilder().header(MARK, "?1").build() }
        assertIs<RequestException.NotProcessed>(outcomeOf { ours { onlyHttp1(); addNetworkInterceptor(marking) }.fetch(post("/open/pay/$name")) })
        cutOff { phone, _ ->
            val http = installed(phone) { readTimeout(3, TimeUnit.SECONDS) }
            assertIs<RequestException.NotProcessed>(outcomeOf { http.fetch(api("/open/pay/$name").header(MARK, "?1")) })
        }
        assertEquals(0, count(name))
    }
}
