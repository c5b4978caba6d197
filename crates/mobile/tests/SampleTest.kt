// The manual's payment sample. test.sh makes `Checkout.sample` of it.
import java.util.concurrent.CopyOnWriteArrayList
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.launch
import larkwire.*

class Storage(@Volatile var payment: String? = null)

class Checkout(val url: String) {
    val storage = Storage()
    val json = "12.50".toByteArray()
    val shown = CopyOnWriteArrayList<String>()

    fun showReceipt(body: ByteArray) = shown.add(body.decodeToString())

    fun showRefusal(status: Int) = shown.add("refused with $status")

    fun showPending() = shown.add("pending")
}

suspend fun paymentSample() {
    val cutOff = Client(config.copy(pins = listOf(WRONG_PIN)))
    test("the sample pays once if it is run offline, many times at once, and again") { name ->
        val checkout = Checkout("$URL/pay/$name")
        checkout.sample(cutOff)
        coroutineScope { repeat(8) { launch(Dispatchers.Default) { checkout.sample(client) } } }
        checkout.sample(cutOff)
        checkout.sample(client)
        assertEquals(listOf("pending") + List(8) { "paid 12.50" } + "pending" + "paid 12.50", checkout.shown)
        assertEquals(1, count(name))
    }
    test("the sample pays once if it is stopped while its payment runs") { name ->
        val checkout = Checkout("$URL/held/$name")
        coroutineScope { launch { checkout.sample(client) }.also { untilCount(name) }.cancelAndJoin() }
        release(name)
        checkout.sample(Client(config))
        assertEquals(listOf("paid 12.50") to 1, checkout.shown.toList() to count(name))
    }
    test("the sample shows no receipt for a payment that was redirected") { name ->
        val checkout = Checkout("$URL/moved/$name")
        repeat(2) { checkout.sample(client) }
        assertEquals(List(2) { "refused with 307" } to 0, checkout.shown.toList() to count(name))
    }
    test("the sample shows a declined payment as refused") { name ->
        val checkout = Checkout("$URL/declined/$name")
        checkout.sample(client)
        assertEquals(listOf("refused with 402"), checkout.shown)
    }
    test("a first send is not reported as not processed once a copy of its handle could run") { name ->
        val payment = Request("$URL/pay/$name", "POST")
        assertFailsWith<RequestException.NotProcessed> { cutOff.send(payment.copy(handle = client.prepare(payment))) }
        val handle = client.prepare(payment)
        client.send(payment.copy(handle = Handle.parse(handle.stored())))
        assertFailsWith<RequestException.OutcomeUnknown> { cutOff.send(payment.copy(handle = handle)) }
    }
}
