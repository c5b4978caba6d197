import java.nio.file.Files
import kotlin.coroutines.Continuation
import kotlin.coroutines.CoroutineContext
import kotlin.coroutines.startCoroutine
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.Job
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.flow.toList
import larkwire.*

/** A coroutine's context that is cancelled just as the coroutine looks for the [step]th time whether it is. */
private fun cancelledAt(step: Int): CoroutineContext {
    val job = Job()
    var looks = 0
    val watched = object : Job by job {
        override val isActive: Boolean
            get() {
                if (++looks == step) job.cancel()
                return job.isActive
            }
    }
    val plain = Dispatchers.Default + job
    return object : CoroutineContext by plain {
        @Suppress("UNCHECKED_CAST")
        override fun <E : CoroutineContext.Element> get(key: CoroutineContext.Key<E>) = if (key == Job) watched as E else plain[key]
    }
}

suspend fun outbox() {
    test("a send that is cancelled at any step leaves no lock behind") { name ->
        val outbox = Outbox(Files.createTempDirectory(name).toString(), "ann")
        outbox.remove(outbox.enqueue(Request("$URL/pay/$name", "POST")))
        val send = suspend { outbox.send(client).toList() }
        var step = 0
        do {
            val ending = CompletableDeferred<Throwable?>()
            send.startCoroutine(Continuation(cancelledAt(++step)) { ending.complete(it.exceptionOrNull()) })
            val failure = ending.await()
            while (runCatching { send() }.exceptionOrNull() is OutboxException.Busy) delay(20)
        } while (failure is CancellationException || step < 20)
    }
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
