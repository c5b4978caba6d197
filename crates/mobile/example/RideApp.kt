// A rider's and a driver's app, less their screens: Retrofit and gRPC on one OkHttpClient. See docs/start/guide-app.md.
package ride

import io.grpc.Status
import io.grpc.stub.ClientCallStreamObserver
import io.grpc.stub.ClientResponseObserver
import java.io.File
import java.io.IOException
import kotlinx.coroutines.async
import kotlinx.coroutines.awaitAll
import kotlinx.coroutines.channels.awaitClose
import kotlinx.coroutines.channels.trySendBlocking
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.callbackFlow
import kotlinx.coroutines.flow.emptyFlow
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.flow.retry
import kotlinx.coroutines.flow.transform
import kotlinx.coroutines.launch
import kotlinx.coroutines.sync.Mutex
import kotlinx.coroutines.sync.withLock
import larkwire.Client
import larkwire.Config
import larkwire.Event
import larkwire.FileBody
import larkwire.Handle
import larkwire.Header
import larkwire.LarkwireInterceptor
import larkwire.LarkwireInterceptor.Kind
import larkwire.Mode
import larkwire.Outbox
import larkwire.OutboxException
import larkwire.OutboxReport
import larkwire.Request
import larkwire.RequestException
import larkwire.RequestRecord
import larkwire.UploadListener
import larkwire.Urgency
import larkwire.asFlow
import larkwire.grpc.GrpcChannel
import larkwire.send
import larkwire.subscribe
import okhttp3.MediaType.Companion.toMediaType
import okhttp3.OkHttpClient
import okhttp3.RequestBody
import okhttp3.ResponseBody
import retrofit2.HttpException
import retrofit2.Retrofit
import retrofit2.converter.jackson.JacksonConverterFactory
import retrofit2.http.Body
import retrofit2.http.GET
import retrofit2.http.Headers
import retrofit2.http.POST
import retrofit2.http.PUT
import retrofit2.http.Path
import retrofit2.http.Tag
import ride.proto.Position
import ride.proto.RideId
import ride.proto.RidesGrpc

const val HOST = "api.example.com"

class Ride(@JvmField var id: String = "")

class Fare(@JvmField var cents: Int = 0)

class Receipt(@JvmField var number: Int = 0, @JvmField var cents: Int = 0)

interface Api {
    @GET("tiles/{number}")
    suspend fun tile(@Path("number") number: Int, @Tag urgency: Urgency): ResponseBody

    @POST("rides")
    suspend fun book(@Tag once: Kind): Ride

    @Headers("larkwire-latest: position")
    @PUT("positions/{ride}")
    suspend fun report(@Path("ride") ride: String, @Body metres: Int)

    @PUT("photos/{ride}")
    suspend fun photo(@Path("ride") ride: String, @Body photo: RequestBody, @Tag again: Kind, @Tag progress: UploadListener)

    @POST("payments")
    suspend fun pay(@Tag handle: Handle, @Body fare: Fare): Receipt
}

/** What outlives the process. A handle holds a secret, so on Android encrypt it with the Keystore. */
interface Storage {
    operator fun get(key: String): String?

    /** One that is never backed up, such as `noBackupFilesDir`. */
    val folder: File

    /** It returns once the value is on disk. */
    operator fun set(key: String, value: String)
}

/** Who is signed in. */
class Login(val user: String, private val token: suspend (mustRenew: Boolean) -> String) {
    suspend fun headers(mustRenew: Boolean) = listOf(Header("authorization", "Bearer ${token(mustRenew)}"))
}

/** One for the process. */
class Phone(config: Config, builder: OkHttpClient.Builder, val storage: Storage) {
    val larkwire = Client(config.copy(savedState = storage["larkwire"]))
    val interceptor: LarkwireInterceptor = LarkwireInterceptor.install(builder, larkwire, HOST)
    private val http = builder.build()

    val api: Api = Retrofit.Builder().baseUrl("https://$HOST").client(http)
        .addConverterFactory(JacksonConverterFactory.create())
        .build()
        .create(Api::class.java)
    val rides: RidesGrpc.RidesStub = RidesGrpc.newStub(GrpcChannel(http, "https://$HOST"))

    init {
        storage["mode"]?.let { larkwire.setMode(Mode.valueOf(it)) }
    }

    /** Call it when the app's remote flag changes. The client does not keep its mode, so the app does. */
    fun onFlag(mode: Mode) {
        larkwire.setMode(mode)
        storage["mode"] = mode.name
    }

    /** How each request ends from now on, for the app's telemetry. A query may hold a credential. */
    fun telemetry(): Flow<RequestRecord> = larkwire.records().asFlow().map { it.copy(url = it.url.substringBefore('?')) }

    /** Call it from `registerDefaultNetworkCallback`. */
    fun onNewNetwork() = larkwire.networkChanged()

    fun onForeground() = larkwire.setMaxSilence(3_000)

    fun onBackground() {
        larkwire.setMaxSilence(20_000)
        storage["larkwire"] = larkwire.saveState()
    }
}

class Rider(private val phone: Phone) {
    private var view = Urgency(4)
    private val preparing = Mutex()

    /** Loads a view's tiles, ahead of any that the last view still lacks. */
    suspend fun pan(tiles: IntRange): List<ByteArray> = coroutineScope {
        view.set(7)
        val urgency = Urgency(4).also { view = it }
        tiles.map { async { phone.api.tile(it, urgency).bytes() } }.awaitAll()
    }

    /** The tag gives it a key, so it can move to another edge and still books once. */
    suspend fun book(): Ride = phone.api.book(Kind.PAYMENT)

    /** Sends the rider's positions, and gives the driver's. */
    fun share(ride: Ride, own: Flow<Int>): Flow<Int> = positions(ride, own) { phone.rides.share(it) }

    /** Null while it is pending. It can then run again, also after a restart, and never charges twice. */
    suspend fun pay(ride: Ride, fare: Fare): Receipt? = try {
        phone.api.pay(handleFor(ride), fare)
    } catch (_: IOException) {
        null
    } catch (_: RequestException) {
        null
    }

    private suspend fun handleFor(ride: Ride): Handle = preparing.withLock {
        phone.storage["payment-${ride.id}"]?.let(Handle::parse)
            ?: phone.larkwire.prepare(Request("https://$HOST/payments", "POST")).also { phone.storage["payment-${ride.id}"] = it.stored() }
    }
}

class Driver(private val phone: Phone, private val login: Login) {
    private val outbox = Outbox(phone.storage.folder.resolve("outbox").path, login.user)

    /** It goes on from the last offer that was shown, also after a restart. */
    fun offers(): Flow<Event> {
        val place = "offer-${login.user}"
        val last = listOfNotNull(phone.storage[place]?.let { Header("last-event-id", it) })
        return phone.larkwire.subscribe(Request("https://$HOST/offers", headers = last), freshHeaders = login::headers).transform {
            emit(it)
            phone.storage[place] = it.id
        }
    }

    /** It needs no network. Run [sendTrips] next. */
    suspend fun endTrip(ride: Ride) = outbox.enqueue(Request("https://$HOST/trips", "POST", body = ride.id.toByteArray()))

    /** Run it at each launch too. While it gives false, run it again later. */
    suspend fun sendTrips(show: (OutboxReport) -> Unit): Boolean {
        for (mustRenew in listOf(false, true)) {
            try {
                outbox.send(phone.larkwire, login.headers(mustRenew)).collect(show)
                return true
            } catch (failure: OutboxException) {
                if ((failure as? OutboxException.Stuck)?.status != 401) break
            }
        }
        return false
    }

    /** Launch it for each fix, from one thread. It fails if a newer fix replaces it, and that one stands in for any that fails. */
    suspend fun report(ride: Ride, metres: Int) {
        try {
            phone.api.report(ride.id, metres)
        } catch (_: IOException) {
        } catch (_: HttpException) {
        }
    }

    /** The rider's positions. */
    fun watch(ride: Ride): Flow<Int> = positions(ride, emptyFlow()) { phone.rides.watch(RideId.newBuilder().setId(ride.id).build(), it) }

    /** If its edge dies, it is read from the file again and sent to another. */
    suspend fun sendPhoto(ride: Ride, photo: File, showPercent: (Int) -> Unit) =
        phone.api.photo(ride.id, FileBody(photo, "image/jpeg".toMediaType()), Kind.REPEATABLE) { showPercent((100 * it / photo.length()).toInt()) }
}

/** A stream outlasts tunnels and new networks. It ends with its edge, and is then opened at another. */
private fun positions(ride: Ride, own: Flow<Int>, open: (ClientResponseObserver<Position, Position>) -> Unit): Flow<Int> = callbackFlow {
    lateinit var stream: ClientCallStreamObserver<Position>
    open(object : ClientResponseObserver<Position, Position> {
        override fun beforeStart(requests: ClientCallStreamObserver<Position>) {
            stream = requests
        }

        override fun onNext(position: Position) {
            trySendBlocking(position.metres)
        }

        override fun onError(failure: Throwable) {
            close(failure)
        }

        override fun onCompleted() {
            close()
        }
    })
    launch { own.collect { if (stream.isReady) stream.onNext(Position.newBuilder().setRide(ride.id).setMetres(it).build()) } }
    awaitClose { stream.cancel("nobody is looking", null) }
}.retry { failure -> (Status.fromThrowable(failure).code == Status.Code.UNAVAILABLE).also { if (it) delay(500) } }
