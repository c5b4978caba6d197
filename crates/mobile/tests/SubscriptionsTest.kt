import java.io.IOException
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertTrue
import kotlinx.coroutines.Job
import kotlinx.coroutines.awaitCancellation
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.toList
import larkwire.*

suspend fun subscriptions() {
    test("a subscription's events come once, through cuts and a new token") { name ->
        val asked = mutableListOf<Boolean>()
        val troubles = mutableListOf<String>()
        val offers = client.subscribe(Request("$URL/offers/$name"), { troubles += it }) { wasUnauthorized ->
            asked += wasUnauthorized
            if (asked.size == 1) throw IOException("no login service")
            listOf(Header("authorization", if (true in asked) "fresh" else "stale"))
        }
        assertEquals((1..9).map { Event("$it", "offer", "café\n$it") }, offers.toList())
        assertEquals(listOf(false, false, true, false), asked.take(4))
        assertTrue("no login service" in troubles[0])
    }
    test("a token that never comes is given up, and asked for again") { name ->
        val first = Job()
        var asked = 0
        val ticks = client.subscribe(Request("$URL/events/$name")) {
            if (asked++ == 0) try { awaitCancellation() } finally { first.complete() }
            emptyList()
        }
        assertEquals("tick" to true, ticks.first().data to first.isCompleted)
    }
    test("fresh headers that cannot be sent fail the subscription") { name ->
        val ticks = client.subscribe(Request("$URL/events/$name")) { listOf(Header("no name", "")) }
        assertEquals(Cause.INVALID_REQUEST, assertFailsWith<RequestException.NotProcessed> { ticks.first() }.kind)
    }
    test("a subscription that is refused fails") { name ->
        val refusal = assertFailsWith<RequestException.OutcomeUnknown> { client.subscribe(Request("$URL/offers/$name")).first() }
        assertEquals(Cause.UNAUTHORIZED, refusal.kind)
    }
    test("a collector that stops closes its stream at the backend") { name ->
        assertEquals("tick", client.subscribe(Request("$URL/events/$name")).first().data)
        untilCount(name)
    }
}
