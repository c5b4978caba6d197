import java.nio.file.Files
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.flow.toList
import larkwire.*

suspend fun outbox() {
    test("an outbox waits for a token, and reports again what its collector did not finish") { name ->
        val outbox = Outbox(Files.createTempDirectory(name).toString(), "ann")
        val ids = listOf("1", "2").map { outbox.enqueue(Request("$URL/guarded/$name", "POST", body = it.toByteArray())) }
        assertEquals(Cause.UNAUTHORIZED, assertFailsWith<OutboxException.Stuck> { outbox.send(client).toList() }.kind)
        val reports = outbox.send(client, listOf(Header("authorization", "fresh"))).map { it.id to (it.fate as Fate.Answered).body.decodeToString() }
        assertEquals(ids[0] to "paid 1", reports.first())
        assertEquals(ids.zip(listOf("paid 1", "paid 2")), reports.toList())
        assertEquals(2 to 0, count(name) to outbox.pending().size)
    }
}
