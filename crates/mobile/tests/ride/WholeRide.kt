// A rider and a driver make a whole ride in the example app, on lossy links. Each check is of events, and none of speed.
package ride

import java.io.File
import java.net.UnknownHostException
import java.nio.file.Files
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.CopyOnWriteArrayList
import kotlin.random.Random
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertNotEquals
import kotlin.test.assertTrue
import kotlinx.coroutines.Job
import kotlinx.coroutines.async
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.MutableSharedFlow
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.job
import kotlinx.coroutines.launch
import kotlinx.coroutines.plus
import kotlinx.coroutines.yield
import larkwire.Fate
import larkwire.Mode
import larkwire.RequestEnding
import larkwire.RequestRecord
import larkwire.offline
import okhttp3.Call
import okhttp3.Dns
import okhttp3.EventListener
import okhttp3.Response
import okio.ByteString.Companion.toByteString

private const val TUNNEL_MS = 40_000L
private const val FIX_MS = 250L

private class Device : EventListener(), Storage {
    val radio = Radio(System.getenv("LINKS").split(","))
    override val folder: File = Files.createTempDirectory("phone").toFile()
    private val disk = ConcurrentHashMap<String, String>()

    /** Each response's path, and the number of its edge, which is -1 unless it came over Larkwire's HTTP/3. */
    val answers = CopyOnWriteArrayList<Pair<String, Int>>()
    var onStore = {}
    var phone = launch()

    fun launch() = Phone(configFor(radio.addresses), trustingBuilder().eventListener(this), this)

    fun edgeOfStream() = answers.last { it.first.startsWith("/ride.Rides/") }.second

    override fun responseHeadersEnd(call: Call, response: Response) {
        val edge = phone.interceptor.metrics(call)?.takeIf { it.httpVersion == 3 }?.edge
        answers += call.request().url.encodedPath to radio.addresses.indexOf(edge)
    }

    override fun get(key: String) = disk[key]

    override fun set(key: String, value: String) {
        disk[key] = value
        onStore()
    }
}

/** Its first token is always stale. */
private fun driversLogin(): Login {
    var token = "stale"
    return Login("driver-7") { mustRenew -> (if (mustRenew) "renewed" else token).also { token = it } }
}

private fun assertAscending(positions: List<Int>) = assertEquals(positions.distinct().sorted(), positions)

suspend fun wholeRide() = coroutineScope {
    val app = this + Job(coroutineContext.job)
    val ridersDevice = Device()
    val driversDevice = Device()
    val devices = listOf(ridersDevice, driversDevice)
    val rider = Rider(ridersDevice.phone)
    val driver = Driver(driversDevice.phone, driversLogin())
    lateinit var ride: Ride

    val ridersFixes = MutableSharedFlow<Int>()
    val riderSees = mutableListOf<Int>()
    val driverSees = mutableListOf<Int>()
    val offers = mutableListOf<String>()
    var metres = 0
    var openReports = 0

    suspend fun drive(fixes: Long) = repeat(fixes.toInt()) {
        val fix = ++metres
        openReports++
        app.launch { driver.report(ride, fix) }.invokeOnCompletion { openReports-- }
        ridersFixes.emit(fix)
        if (fix % 4 == 0) backend("/offer/ride-$fix")
        delay(FIX_MS)
    }

    suspend fun checkOffers() {
        val made = records("offers")
        until { offers.size >= made.size }
        assertEquals(made, offers)
    }

    suspend fun checkPositions() {
        checkOffers()
        until { riderSees.lastOrNull() == metres && driverSees.lastOrNull() == metres || records("streams").size > 2 }
        assertEquals(listOf("positions", "rider"), records("streams").sorted(), "a stream was opened again")
        assertAscending(records("positions").map(String::toInt))
        assertEquals(records("positions").map(String::toInt), riderSees)
        assertEquals((1..metres).toList(), driverSees)
    }

    val telemetry = CopyOnWriteArrayList<RequestRecord>()
    ridersDevice.phone.telemetry().let { app.launch { it.collect(telemetry::add) } }

    step("both apps launch") { devices.forEach { launch { it.phone.larkwire.connect() } } }
    step("the rider pans before the first view has loaded") {
        val first = async { rider.pan(0..39) }
        yield()
        val second = rider.pan(40..79)
        assertEquals(List(80) { "/tiles/$it".repeat(20_000).take(20_000) }, (first.await() + second).map(::String))
    }
    step("the rider books once") {
        ride = rider.book()
        assertEquals(listOf("booked"), records("rides"))
    }
    step("the rider's telemetry has each of those requests") {
        until { telemetry.size >= 81 }
        val expected = List(80) { "GET https://$HOST/tiles/$it" } + "POST https://$HOST/rides"
        assertEquals(expected.sorted(), telemetry.map { "${it.method} ${it.url}" }.sorted())
        assertEquals(setOf(RequestEnding.COMPLETE to 200), telemetry.map { it.ending to it.status }.toSet())
        assertEquals(80, telemetry.count { it.responseBodyBytes == 20_000L })
    }
    step("positions go both ways, and offers reach the driver") {
        app.launch { driver.offers().collect { offers += it.data } }
        app.launch { rider.share(ride, ridersFixes).collect(riderSees::add) }
        app.launch { driver.watch(ride).collect(driverSees::add) }
        until { records("streams").size == 2 }
        drive(12)
        checkPositions()
    }
    step("a tunnel of 40 s loses no offer, reorders no position, breaks no stream, and leaves no stale fixes to send") {
        val before = records("positions").size
        devices.forEach { it.radio.sends = false }
        devices.forEach { it.radio.hears = false }
        drive(TUNNEL_MS / FIX_MS)
        devices.forEach { device -> device.phone.larkwire.offline().first { it } }
        // The one that had left, and the newest.
        until { openReports <= 2 }
        devices.forEach { it.radio.hears = true }
        devices.forEach { it.radio.sends = true }
        checkPositions()
        assertTrue(records("positions").size - before <= 2, "${records("positions")}")
    }
    step("nor does a new network") {
        for (device in devices) {
            device.radio.loseNetwork()
            drive(1)
            device.phone.onNewNetwork()
        }
        drive(8)
        checkPositions()
    }
    step("when the rider's edge dies, positions and offers go on through the other") {
        val dead = ridersDevice.edgeOfStream()
        backend("/kill/$dead")
        val last = metres
        while (riderSees.last() <= last || driverSees.last() <= last) drive(1)
        val firstFixes = listOf(records("positions").map(String::toInt), riderSees, driverSees).map { all -> all.first { it > last } }
        println("   the backend, the rider and the driver went without for about ${firstFixes.map { (it - last) * FIX_MS }} ms")
        devices.forEach { assertNotEquals(dead, it.edgeOfStream()) }
        assertAscending(records("positions").map(String::toInt))
        drive(8)
        checkOffers()
        // A new stream begins with the last position that is known.
        listOf(riderSees, driverSees).forEach { assertEquals(it.sorted(), it) }
    }
    step("the driver's photo arrives whole, and its progress is never ahead of the radio") {
        val bytes = Random(1).nextBytes(1_000_000)
        val photo = File.createTempFile("photo", ".jpg").apply { writeBytes(bytes) }
        val sent = driversDevice.radio.bytesSent.apply { set(0) }
        val shown = CopyOnWriteArrayList<Pair<Int, Long>>()
        driver.sendPhoto(ride, photo) { shown += it to 100 * sent.get() / bytes.size }
        assertEquals(listOf(bytes.toByteString().sha256().hex()), records("photos"))
        assertEquals(emptyList(), shown.filter { (percent, ofTheRadio) -> percent > ofTheRadio })
        assertTrue(shown.first().first < 100 && shown.last().first == 100, "$shown")
    }
    step("the payment runs once, although its receipt is lost and the app starts again") {
        val radio = ridersDevice.radio
        // The handle is stored before the payment leaves.
        ridersDevice.onStore = { radio.hears = false }
        val paying = launch { rider.pay(ride, Fare(1250)) }
        until { records("payments").isNotEmpty() }
        assertTrue(paying.isActive)
        paying.cancelAndJoin()
        app.coroutineContext.job.cancelAndJoin()
        ridersDevice.phone.onBackground()
        ridersDevice.phone.larkwire.close()
        radio.loseNetwork()
        radio.hears = true
        ridersDevice.phone = ridersDevice.launch()
        val receipt = Rider(ridersDevice.phone).pay(ride, Fare(1250))!!
        assertEquals(listOf(1, 1250) to listOf("1250"), listOf(receipt.number, receipt.cents) to records("payments"))
    }
    step("a trip that ends in a tunnel is sent once, and the offers go on, although the app starts again") {
        val radio = driversDevice.radio
        radio.sends = false
        driver.endTrip(ride)
        val sending = launch { driver.sendTrips { error("it is in a tunnel") } }
        driversDevice.phone.larkwire.offline().first { it }
        sending.cancelAndJoin()
        driversDevice.phone.larkwire.close()
        radio.loseNetwork()
        backend("/offer/while-away")
        radio.sends = true
        driversDevice.phone = driversDevice.launch()
        val again = Driver(driversDevice.phone, driversLogin())
        val receipts = mutableListOf<String>()
        repeat(2) { assertTrue(again.sendTrips { receipts += (it.fate as Fate.Answered).body.decodeToString() }) }
        assertEquals(listOf("1") to listOf(ride.id), receipts to records("trips"))
        assertEquals("while-away", again.offers().first().data)
    }
    step("every answer came over HTTP/3") { assertEquals(emptyList(), devices.flatMap { it.answers }.filter { it.second < 0 }) }
    step("a remote flag turns UDP off, and then Larkwire, and holds after a restart") { switchOff(ride) }
}

/** This phone has no radio, which carries only UDP. OkHttp's own lookups fail, and so show what has been left to it. */
private suspend fun switchOff(ride: Ride) {
    val storage = Device()
    val noLookups = object : Dns {
        override fun lookup(hostname: String) = throw UnknownHostException("left to OkHttp")
    }
    fun launch() = Phone(configFor(System.getenv("EDGES").split(",")), trustingBuilder().dns(noLookups), storage)
    suspend fun Phone.versionsOf(path: String, request: suspend Rider.() -> Unit): Set<Int> {
        val records = telemetry()
        Rider(this).request()
        return records.first { it.url.endsWith(path) }.attempts.map { it.httpVersion }.toSet()
    }

    val phone = launch().apply { onFlag(Mode.TCP_ONLY) }
    assertEquals(setOf(2), phone.versionsOf("/tiles/1") { pan(1..1) })
    phone.onFlag(Mode.OFF)
    val again = launch()
    assertEquals("left to OkHttp", assertFailsWith<UnknownHostException> { Rider(again).pan(2..2) }.message)
    assertEquals(setOf(2), again.versionsOf("/payments") { assertEquals(700, pay(ride, Fare(700))?.cents) })
    assertEquals(listOf("1250", "700"), records("payments"))
}
