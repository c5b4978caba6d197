import java.io.IOException
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertTrue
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
    test("a subscription that is refused fails") { name ->
        val refusal = assertFailsWith<RequestException.OutcomeUnknown> { client.subscribe(Request("$URL/offers/$name")).first() }
        assertEquals(Cause.UNAUTHORIZED, refusal.kind)
    }
    test("a collector that stops closes its stream at the backend") { name ->
        assertEquals("tick", client.subscribe(Request("$URL/events/$name")).first().data)
        untilCount(name)
    }
}
