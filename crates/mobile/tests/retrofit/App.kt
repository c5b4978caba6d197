// A Retrofit app with the usual interceptors, which pays while its edge fails. test.sh runs it as it is, and after R8.
package app

import java.io.IOException
import java.security.KeyStore
import java.security.cert.CertificateFactory
import java.util.UUID
import java.util.concurrent.CopyOnWriteArrayList
import java.util.concurrent.TimeUnit
import javax.net.ssl.SSLContext
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.system.exitProcess
import kotlinx.coroutines.runBlocking
import larkwire.Client
import larkwire.Config
import larkwire.Handle
import larkwire.LarkwireInterceptor
import larkwire.Request
import okhttp3.EventListener
import okhttp3.Interceptor
import okhttp3.OkHttpClient
import okhttp3.ResponseBody
import okio.Buffer
import retrofit2.Retrofit
import retrofit2.converter.jackson.JacksonConverterFactory
import retrofit2.http.Body
import retrofit2.http.GET
import retrofit2.http.POST
import retrofit2.http.Tag
import retrofit2.http.Url

class Fare(@JvmField var cents: Int = 0)

interface Api {
    /** The backend's receipt is the fare. */
    @POST
    suspend fun pay(@Url url: String, @Tag handle: Handle, @Body fare: Fare): Fare

    @POST
    fun token(@Url url: String): retrofit2.Call<ResponseBody>

    @GET
    suspend fun read(@Url url: String): retrofit2.Response<ResponseBody>
}

private const val API = "https://api.test"
private val root: String = System.getenv("ROOT_PEM")
private val healthyEdge: String = System.getenv("EDGE")

private fun OkHttpClient.Builder.trustRoot(): OkHttpClient.Builder {
    val store = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    store.setCertificateEntry("root", CertificateFactory.getInstance("X.509").generateCertificate(root.byteInputStream()))
    val managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm()).apply { init(store) }.trustManagers
    return sslSocketFactory(SSLContext.getInstance("TLS").apply { init(null, managers, null) }.socketFactory, managers[0] as X509TrustManager)
}

private class Order(val url: String) {
    var stored: String? = null
}

/** One run of the app. Its token has expired, and it learns that from a 401, or from its clock if [knowsExpiry]. */
private class App(edge: String, knowsExpiry: Boolean = false, private val tokenPath: String = "/open/token/valid") {
    // On a busy machine TCP can rightly win the first dial.
    val larkwire = Client(Config(edges = listOf(edge), rootPem = root, tcpFallback = false))
    val log = CopyOnWriteArrayList<String>()

    @Volatile
    private var token = "expired"

    private fun refreshToken() = api.token(API + tokenPath).execute().body()!!.string().also { token = it }

    private val logging = Interceptor { chain ->
        val request = chain.request()
        log += "--> ${request.method} ${request.url.encodedPath} ${Buffer().also { request.body?.writeTo(it) }.readUtf8()}"
        chain.proceed(request).also { log += "<-- ${it.code} ${it.protocol} ${it.peekBody(1024).string()}" }
    }

    private val retrying = Interceptor { chain ->
        repeat(2) {
            try {
                val response = chain.proceed(chain.request())
                if (response.code < 500) return@Interceptor response
                response.close()
            } catch (_: IOException) {
                Thread.sleep(100)
            }
        }
        chain.proceed(chain.request())
    }

    private val authorizing = Interceptor { chain ->
        if (knowsExpiry && token == "expired" && "token" !in chain.request().url.pathSegments) refreshToken()
        chain.proceed(chain.request().newBuilder().header("Authorization", token).build())
    }

    private val events = object : EventListener() {
        override fun callEnd(call: okhttp3.Call) = run { log += "end" }
    }

    val api: Api = OkHttpClient.Builder().trustRoot().readTimeout(30, TimeUnit.SECONDS).eventListener(events)
        .addInterceptor(retrying)
        .addInterceptor(authorizing)
        .addNetworkInterceptor(logging)
        .authenticator { _, response ->
            if (response.priorResponse != null) null else response.request.newBuilder().header("Authorization", refreshToken()).build()
        }
        .also { LarkwireInterceptor.install(it, larkwire, "api.test") }
        .let { Retrofit.Builder().baseUrl(API).client(it.build()).addConverterFactory(JacksonConverterFactory.create()) }
        .build()
        .create(Api::class.java)

    suspend fun read(path: String) = api.read(API + path).body()!!.string()

    /** It connects to its first edge, and then learns of the healthy one. */
    suspend fun launch() = apply {
        larkwire.connect()
        larkwire.setEdges(larkwire.edges() + healthyEdge)
    }

    suspend fun checkOut(order: Order): String {
        val handle = order.stored?.let(Handle::parse) ?: larkwire.prepare(Request(order.url, "POST")).also { order.stored = it.stored() }
        return try {
            "paid ${api.pay(order.url, handle, Fare(1250)).cents}"
        } catch (_: IOException) {
            "pending"
        }
    }
}

private var failures = 0

private fun expect(behaviour: String, expected: List<String>, actual: List<String>, log: List<String>) {
    if (expected == actual) return println("ok: $behaviour")
    println("FAILED: $behaviour: expected $expected, but got $actual\n${log.joinToString("\n")}")
    failures++
}

/** [fault] gives the queries that have the backend strike an edge: the token request's, and the payment's. */
private suspend fun pays(behaviour: String, shown: String, fault: (edge: String) -> Pair<String, String>) {
    for (knowsExpiry in listOf(false, true)) {
        val observer = App(healthyEdge)
        val edge = observer.read("/start-edge/now")
        val name = UUID.randomUUID()
        val (tokenQuery, paymentQuery) = fault(edge)
        val order = Order("$API/guarded-json/$name?$paymentQuery")
        val app = App(edge, knowsExpiry, "/open/token/valid?$tokenQuery").launch()
        val actual = listOf(app.checkOut(order), App(healthyEdge).checkOut(order), observer.read("/count/$name"), observer.read("/struck/$edge"))
        expect("$behaviour, and a restart does not pay again (knows its token's expiry: $knowsExpiry)", listOf(shown, shown, "1", "1"), actual, app.log)
    }
}

fun main(): Unit = runBlocking {
    val app = App(healthyEdge)
    val response = app.api.read("$API/trailers/x")
    val seen = listOf(response.body()!!.string(), "${response.raw().protocol}", "${response.raw().trailers()["x-sum"]}", app.log.last())
    expect("a response comes over HTTP/3, with its trailers and events", listOf("data", "quic", "7", "end"), seen, app.log)

    pays("the app pays although its edge is killed while it refreshes its token", "paid 1250") { "kill=$it" to "" }
    pays("the app pays although its edge freezes while the payment runs", "paid 1250") { "" to "pause=$it" }
    pays("the payment is pending if its edge is killed before it has the receipt", "pending") { "" to "kill=$it" }
    exitProcess(if (failures == 0) 0 else 1)
}
