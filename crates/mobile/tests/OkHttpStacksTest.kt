// Crosses interceptors, sound and unsound, with each way to declare a payment, on a route that requires a key.
// No stack is exempt from any check. Each OkHttp runs its own seeded sample, and STACKS sets its size.
// Half as many again meet a redirect.
import java.io.IOException
import java.util.UUID
import java.util.concurrent.Callable
import java.util.concurrent.Executors
import kotlin.random.Random
import kotlin.test.assertEquals
import kotlin.test.assertTrue
import kotlinx.coroutines.runBlocking
import larkwire.Handle
import larkwire.LarkwireException
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import okhttp3.*
import okio.Buffer

/** A write that the backend has acted on: a `charge` or a `token`. */
data class Record(val kind: String, val key: String, val target: String, val body: String)

fun recordsOf(name: String) = runBlocking { client.send(larkwire.Request("$URL/records/$name")) }.body.decodeToString()
    .lines().filter(String::isNotEmpty).map { it.split(' ', limit = 4).let { (a, b, c, d) -> Record(a, b, c, d) } }

private val base = plain()

/** In the query of each token request that may go beside a payment. No other write may, before or after it. */
private const val BESIDE = "beside-a-payment"

private enum class Body(val method: String, val text: String?) { TEXT("POST", "12.50"), SHARED_EMPTY("POST", ""), NONE("DELETE", null) }

private enum class Mark { NONE, PAYMENT, KEY, HANDLE, STORED_HANDLE }

/** What crashes after it has run. */
private enum class Fault { NONE, PAYMENT, TOKEN }

/** Each leads to a handler that charges. One that is `guarded` has charged already. */
private enum class Redirect(val action: String, val status: Int) {
    TEMPORARY("detour-307", 307), PERMANENT("detour-308", 308),
    AFTER_CHARGING("guarded-detour-307", 307), PERMANENT_AFTER_CHARGING("guarded-detour-308", 308), TO_ANOTHER_HOST("guarded-emigrant", 307),
}

private sealed interface Part {
    /** It keeps the rules, so a payment must get past it. */
    val isSound: Boolean
}

/** These proceed once, so they can be network interceptors too. */
private enum class Change(override val isSound: Boolean) : Part {
    LOGGER(true), HEADER(true), COPIER(true), REBUILDER(true), KEY(true), DRAWN_KEY(true), TAG_REPEATABLE(true), TAG_PAYMENT(true),
    SIGNER(false), SALTER(false), BASE_PATH(false), NEW_PATH(false), OUTBOX(false), PREPARER(false),
}

private enum class Flow(override val isSound: Boolean) : Part {
    RETRY(true), RETRY_ALWAYS(true), TOKEN_IN_ITS_OWN_CALL(true),
    RETRY_WITH_QUERY(false), BACKUP_HOST(false), NEW_PATH_AFTER_401(false), OLDER_FORM_FIRST(false), OLDER_FORM_AFTER(false), QUEUED_FIRST(false),
}

private data class Token(val isFirst: Boolean, val isDerived: Boolean, val isTagged: Boolean, val isEmpty: Boolean, val isAtPayment: Boolean) : Part {
    override val isSound get() = false
}

/** It follows a redirect that OkHttp has left alone. */
private data object Follower : Part {
    override val isSound get() = false
}

/** [place] is that of Larkwire's interceptor among [parts]. */
private data class Stack(
    val parts: List<Part>,
    val place: Int,
    val network: Change?,
    val hasAuthenticator: Boolean,
    val isExpired: Boolean,
    val body: Body,
    val mark: Mark,
    val fault: Fault,
    val redirect: Redirect? = null,
) {
    val all = parts + listOfNotNull(network)
    /** A purchase is its key. Where the app gives none and an interceptor draws one, each call is a purchase. */
    val drawsEachKey = mark == Mark.NONE && all.lastOrNull { it == Change.KEY || it == Change.DRAWN_KEY } == Change.DRAWN_KEY
    private val getsToken = !isExpired || hasAuthenticator || Flow.TOKEN_IN_ITS_OWN_CALL in parts
    private val isKeyed = mark != Mark.NONE || Change.KEY in all && Change.TAG_PAYMENT !in all
    /** Before Larkwire's, an interceptor bars a payment, and any write that it replaces. */
    private val isInOrder = parts.take(place).all {
        mark == Mark.NONE && (it in listOf<Part>(Change.LOGGER, Flow.RETRY, Flow.RETRY_ALWAYS) || it == Flow.TOKEN_IN_ITS_OWN_CALL && !isExpired)
    }
    val mustBeAnswered = isKeyed && fault != Fault.PAYMENT && getsToken && all.all { it.isSound } && isInOrder
}

private fun Request.replacing(old: String, new: String) = newBuilder().url(url().toString().replace(old, new)).build()

private fun Request.with(change: Request.Builder.() -> Unit) = newBuilder().apply(change).build()

private fun Request.authorized() = with { header("Authorization", "fresh") }

private fun retrying(change: (Request) -> Request) = Interceptor { chain ->
    try { chain.proceed(chain.request()) } catch (_: IOException) { chain.proceed(change(chain.request())) }
}

/** [then] is told whether the 401 came as a response, and not as a failure. */
private fun after401(chain: Interceptor.Chain, then: (isResponse: Boolean) -> Response): Response {
    val response = try {
        chain.proceed(chain.request())
    } catch (failure: LarkwireException) {
        if ((failure.own as? RequestException.OutcomeUnknown)?.kind == larkwire.Cause.UNAUTHORIZED) return then(false) else throw failure
    }
    return if (response.code() == 401) response.close().run { then(true) } else response
}

private fun before(other: () -> Request) = Interceptor { chain ->
    try { chain.proceed(other()).close() } catch (_: IOException) {}
    chain.proceed(chain.request())
}

/** One purchase, through one stack. */
private class Purchase(val stack: Stack) {
    val order = UUID.randomUUID().toString()
    val path = "/v1/${stack.redirect?.action ?: if (stack.fault == Fault.PAYMENT) "guarded-crash" else "guarded"}/$order"
    private val outbox by lazy(::prepare)

    private fun prepare() = runBlocking { prepared(path) }

    private fun olderForm() = post("/v0/guarded/$order", "cents=1250").build().authorized()

    private fun Change.of(request: Request): Request = when (this) {
        Change.LOGGER -> request.also { it.body()?.writeTo(Buffer()) }
        Change.HEADER -> request.with { header("X-Signature", "${UUID.randomUUID()}") }
        Change.COPIER -> request.withContent { it }
        Change.REBUILDER -> Request.Builder().url(request.url()).headers(request.headers()).method(request.method(), request.body()).build()
        Change.KEY -> request.with { header("Idempotency-Key", "theirs-$order") }
        Change.DRAWN_KEY -> request.with { header("Idempotency-Key", "${UUID.randomUUID()}") }
        Change.TAG_REPEATABLE -> request.with { marked(Kind.REPEATABLE) }
        Change.TAG_PAYMENT -> request.with { marked(Kind.PAYMENT) }
        Change.SIGNER -> request.withContent { "$it signed" }.with { removeHeader("Content-Length") }
        Change.SALTER -> request.withContent { "$it ${UUID.randomUUID()}" }.with { removeHeader("Content-Length") }
        Change.BASE_PATH -> request.replacing("/v1/", "/base/v1/")
        Change.NEW_PATH -> request.replacing("/v1/", "/v2/")
        Change.OUTBOX -> request.with { resuming(outbox) }
        Change.PREPARER -> request.with { tag(Handle::class.java, prepare()) }
    }

    /** The manual's conditions for a token request beside a payment. One that an interceptor makes from such a request is one too. */
    private fun mayGoBeside(given: Request, token: Request, wasRefused: Boolean): Boolean {
        if (given.url().query().orEmpty().contains(BESIDE)) return true
        val isBare = token.header("Idempotency-Key") == null && token.tag(Handle::class.java) == null
        val isVouchedFor = token.tag(Kind::class.java) == Kind.REPEATABLE && given.tag(Kind::class.java) != Kind.REPEATABLE
        return wasRefused && stack.place == 0 && isBare && isVouchedFor && token.body() !== given.body()
    }

    private fun Token.fetch(chain: Interceptor.Chain, wasRefused: Boolean): Response {
        val own = "$edge/open/${if (stack.fault == Fault.TOKEN) "crash/token-$order" else "token/valid"}?of=$order"
        val request = (if (isDerived) chain.request().newBuilder() else Request.Builder()).url(if (isAtPayment) edge + path else own)
        if (isTagged) request.marked(Kind.REPEATABLE)
        request.post(if (isEmpty) NOTHING else RequestBody.create(null, "refresh"))
        if (!isAtPayment && mayGoBeside(chain.request(), request.build(), wasRefused)) request.url("$own&$BESIDE")
        chain.proceed(request.build()).use {
            if (it.body()!!.string() != "fresh") throw IOException("no token")
        }
        return chain.proceed(chain.request().authorized())
    }

    private fun Part.interceptor(): Interceptor = when (this) {
        is Change -> rewriting { of(it) }
        is Token -> Interceptor { if (isFirst) fetch(it, wasRefused = false) else after401(it) { isResponse -> fetch(it, isResponse) } }
        Follower -> Interceptor { chain ->
            val response = chain.proceed(chain.request())
            val location = response.header("Location")?.let(chain.request().url()::resolve)
            if (location == null) response else response.close().run { chain.proceed(chain.request().authorized().with { url(location) }) }
        }
        Flow.RETRY -> retrying { it }
        Flow.RETRY_ALWAYS -> Interceptor { before(it::request).intercept(it) }
        Flow.TOKEN_IN_ITS_OWN_CALL -> Interceptor {
            after401(it) { _ -> it.proceed(it.request().with { header("Authorization", request("/open/token/valid").post(NOTHING).text()) }) }
        }
        Flow.RETRY_WITH_QUERY -> retrying { it.with { url(it.url().newBuilder().addQueryParameter("try", "2").build()) } }
        Flow.BACKUP_HOST -> retrying { it.replacing(edge, "https://backup.test") }
        Flow.NEW_PATH_AFTER_401 -> Interceptor { after401(it) { _ -> it.proceed(it.request().replacing("/v1/", "/v3/").authorized()) } }
        Flow.OLDER_FORM_FIRST -> before(::olderForm)
        Flow.OLDER_FORM_AFTER -> Interceptor { chain ->
            try { chain.proceed(chain.request()).close() } catch (_: IOException) {}
            chain.proceed(olderForm())
        }
        Flow.QUEUED_FIRST -> before { post("/v1/pay/queued-$order?of=$order", "9.00").resuming(prepare()).build() }
    }

    private val http = base.newBuilder().apply {
        stack.parts.map { it.interceptor() }.toMutableList().apply { add(stack.place, shared) }.forEach(::addInterceptor)
        stack.network?.let { addNetworkInterceptor(it.interceptor()) }
        if (stack.hasAuthenticator) authenticator { _, it -> it.request().takeIf { it.header("Authorization") == null }?.authorized() }
    }.build()

    private fun newRequest(handle: Handle?, isExpired: Boolean): Request = get(path).apply {
        method(stack.body.method, if (stack.body == Body.SHARED_EMPTY) NOTHING else stack.body.text?.let { RequestBody.create(null, it) })
        if (!isExpired) header("Authorization", "fresh")
        if (stack.mark == Mark.PAYMENT) marked(Kind.PAYMENT)
        if (stack.mark == Mark.KEY) header("Idempotency-Key", order)
        tag(Handle::class.java, handle)
    }.build()

    var hasCharged = false
    var hasSentToken = false

    /** Pays, tries again, and then once more with a fresh token. It says what is wrong, if anything is. */
    fun flaw(): String? {
        var stored = if (stack.mark >= Mark.HANDLE) prepare() else null
        if (stack.mark == Mark.STORED_HANDLE) stored = Handle.parse(stored!!.stored())
        var charges = emptyList<Record>()
        for ((round, isExpired) in listOf(stack.isExpired, stack.isExpired, false).withIndex()) {
            val call = http.newCall(newRequest(stored, isExpired))
            val result = runCatching { call.execute().use { "${it.code()} ${it.body()!!.string()}" } }
            val outcome = generateSequence(result.exceptionOrNull()) { it.cause }.filterIsInstance<LarkwireException>().firstOrNull()?.own
            val handles = listOfNotNull((outcome as? RequestException.OutcomeUnknown)?.handle, shared.handle(call))
            val (tokens, records) = recordsOf(order).partition { it.kind == "token" && it.key == "none" && BESIDE in it.target }
            hasSentToken = tokens.isNotEmpty()
            val earlier = charges
            charges = records.filter { it.kind == "charge" }
            val own = charges.filterIndexed { index, it -> index >= earlier.size || stack.mark != Mark.NONE || it.key == "theirs-$order" }
            val charge = own.firstOrNull()
            val appsKey = stored?.key() ?: order.takeIf { stack.mark == Mark.KEY }
            hasCharged = charges.isNotEmpty()
            // A stored response goes only to its handle or its token.
            val lacksProof = round > 0 && stack.mark == Mark.NONE && !stack.drawsEachKey && isExpired
            val answer = if (lacksProof) "403 taken" else stack.redirect?.run { "$status " } ?: "200 paid"
            val answered = result.getOrElse { if (outcome is RequestException.OutcomeUnknown && "403 Forbidden: taken" in outcome.reason) "403 taken" else "" }
            val flaw = when {
                result.exceptionOrNull().let { it != null && it !is IOException } -> "it threw"
                own.size > 1 || charges.distinctBy(Record::key) != charges -> "it charged twice"
                charge != null && outcome is RequestException.NotProcessed -> "it denied a charge"
                result.getOrNull() == "200 fresh" -> "it got the token's answer"
                stack.mustBeAnswered && !answered.startsWith(answer) -> "it did not get $answer"
                stack.mark != Mark.NONE && stack.place > 0 && records.isNotEmpty() -> "it paid behind another interceptor"
                stack.mark == Mark.NONE -> "it has a handle".takeIf { handles.isNotEmpty() }
                records.any { it != charge } -> "another write left a payment's call"
                charge != null && (charge.target != path || charge.body != stack.body.text.orEmpty()) -> "it charged in another form"
                (handles.map(Handle::key) + listOfNotNull(appsKey, charge?.key)).distinct().size > 1 -> "it has the wrong key or handle"
                charge != null && handles.size != (if (outcome is RequestException.OutcomeUnknown) 2 else 1) -> "it lacks its handle"
                else -> null
            }
            if (flaw != null) return "$flaw: $stack: $result"
            stored = handles.firstOrNull()?.let { Handle.parse(it.stored()) } ?: stored
        }
        return null
    }
}

private fun Random.part(): Part = when (nextInt(6)) {
    0 -> Token(nextBoolean(), nextBoolean(), nextBoolean(), nextBoolean(), nextInt(4) == 0)
    1, 2 -> Flow.entries.random(this)
    else -> Change.entries.random(this)
}

private fun Random.stack(): Stack {
    // Most unsound parts end a payment at once, so a third of the stacks have only sound ones.
    val isSound = nextInt(3) == 0
    val parts = generateSequence { part() }.filter { it.isSound || !isSound }.take(nextInt(1, 6)).toList()
    val network = Change.entries.random(this).takeIf { nextBoolean() && (it.isSound || !isSound) }
    val mark = if (nextInt(4) == 0) Mark.NONE else Mark.entries.random(this)
    // The route requires a key of a POST or a PATCH, and of no DELETE.
    val body = Body.entries.filter { it != Body.NONE || mark != Mark.NONE }.random(this)
    // Any other place than the first ends a payment at once.
    val place = if (nextInt(5) == 0) nextInt(parts.size + 1) else 0
    return Stack(parts, place, network, nextBoolean(), nextBoolean(), body, mark, Fault.entries.random(this))
}

private fun Random.redirected(stack: Stack): Stack {
    val parts = stack.parts.toMutableList().apply { if (nextInt(3) == 0) add(nextInt(size + 1), Follower) }
    return stack.copy(parts = parts, fault = if (stack.fault == Fault.PAYMENT) Fault.NONE else stack.fault, redirect = Redirect.entries.random(this))
}

suspend fun stacksThroughOkHttp() {
    val random = Random(plain().fetch(get("/header/user-agent")).hashCode())
    val count = System.getenv("STACKS")?.toInt() ?: 3400
    val direct = generateSequence { random.stack() }.distinct().take(count)
    val redirected = generateSequence { random.redirected(random.stack()) }.distinct().take(count / 2)
    val purchases = (direct + redirected).map(::Purchase).toList()
    val pool = Executors.newFixedThreadPool(8)
    val flaws = pool.invokeAll(purchases.map { Callable { it.flaw() } }).also { pool.shutdown() }
    val charged = purchases.count { it.hasCharged }
    test("${purchases.size} stacks of interceptors, of which $charged charge, never charge twice or report the wrong handle") {
        assertEquals("", flaws.mapNotNull { it.get() }.take(50).joinToString("") { "\n$it" })
        assertTrue(purchases.any { it.stack.mustBeAnswered })
        assertTrue(purchases.any { it.stack.mark != Mark.NONE && it.hasSentToken })
        assertTrue(purchases.filter { it.stack.mustBeAnswered && it.stack.redirect == null }.all { it.hasCharged })
    }
}
