// Times requests through the Kotlin binding, the interceptor and plain OkHttp, in turns. Run it with `test.sh time`.
package timing

import java.lang.management.ManagementFactory
import kotlin.system.exitProcess
import kotlin.system.measureNanoTime
import kotlinx.coroutines.runBlocking
import larkwire.*
import okhttp3.OkHttpClient
import okhttp3.RequestBody

private const val WARM_ROUNDS = 5
private const val ROUNDS = 5

private class Message(val up: Int, val down: Int, val runs: Int) {
    val url = "https://${System.getenv("EDGE")}/bytes/$down"
    val method = if (up == 0) "GET" else "POST"
    val body = if (up == 0) null else ByteArray(up) { 'x'.code.toByte() }
}

private class Round(val medianMicros: Long, val cpuMicros: Long)

private fun cpuNanos() = (ManagementFactory.getOperatingSystemMXBean() as com.sun.management.OperatingSystemMXBean).processCpuTime

private suspend fun round(message: Message, fetch: suspend (Message) -> ByteArray): Round {
    val began = cpuNanos()
    val waits = List(message.runs) { measureNanoTime { check(fetch(message).size == message.down) } }
    return Round(waits.sorted()[message.runs / 2] / 1000, (cpuNanos() - began) / message.runs / 1000)
}

private fun OkHttpClient.fetch(message: Message): ByteArray {
    val request = okhttp3.Request.Builder().url(message.url).method(message.method, message.body?.let { RequestBody.create(null, it) })
    return newCall(request.build()).execute().body()!!.bytes()
}

fun main(): Unit = runBlocking {
    val client = Client(Config(edges = listOf(System.getenv("EDGE")), rootPem = System.getenv("ROOT_PEM")))
    val plain = LarkwireInterceptor.trust(OkHttpClient.Builder(), rootManager()).build()
    val ours = plain.newBuilder().also { LarkwireInterceptor.install(it, client, System.getenv("EDGE")) }.build()
    val ways = mapOf<String, suspend (Message) -> ByteArray>(
        "Kotlin" to { client.send(Request(it.url, it.method, body = it.body)).body },
        "OkHttp with Larkwire" to { ours.fetch(it) },
        "Plain OkHttp" to { plain.fetch(it) },
    )
    for (message in listOf(Message(0, 100, 3000), Message(100, 100, 1000), Message(0, 1_000_000, 100), Message(1_000_000, 100, 50))) {
        val rounds = List(WARM_ROUNDS + ROUNDS) { ways.mapValues { round(message, it.value) } }.drop(WARM_ROUNDS)
        for (name in ways.keys) {
            val waits = rounds.map { it.getValue(name).medianMicros }.sorted()
            val cpu = rounds.map { it.getValue(name).cpuMicros }.sorted()[ROUNDS / 2]
            println("$name, ${message.up} bytes up, ${message.down} down: median ${waits[ROUNDS / 2]} us (${waits.first()} to ${waits.last()}), CPU $cpu us")
        }
    }
    timeLaunches()
    exitProcess(0)
}
