// Times requests through the Kotlin binding and the interceptor, one after another. Run it with `test.sh time`.
package timing

import kotlin.system.measureNanoTime
import kotlinx.coroutines.runBlocking
import larkwire.*

fun main() = runBlocking {
    val client = Client(Config(edges = listOf(System.getenv("EDGE")), rootPem = System.getenv("ROOT_PEM")))
    val okHttp = LarkwireInterceptor.trust(okhttp3.OkHttpClient.Builder(), rootManager()).addInterceptor(LarkwireInterceptor(client)).build()
    timeLaunches()
    time("Kotlin") { client.send(Request(it)).body }
    time("OkHttp") { okHttp.newCall(okhttp3.Request.Builder().url(it).build()).execute().body()!!.bytes() }
}

suspend fun time(name: String, fetch: suspend (String) -> ByteArray) {
    for ((size, runs) in listOf(100 to 10_000, 1_000_000 to 200)) {
        val waits = List(runs) { measureNanoTime { check(fetch("https://api.test/bytes/$size").size == size) } }
        println("$name $size bytes: median ${waits.drop(runs / 2).sorted()[runs / 4] / 1000} us")
    }
}
