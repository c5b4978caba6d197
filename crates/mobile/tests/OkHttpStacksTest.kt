// Crosses ordinary interceptors, in each order, with each kind of payment, and checks what must hold of every call.
// It runs a fixed sample of the stacks of one interceptor, and of two. STACKS sets the size of each.
import java.io.IOException
import java.util.UUID
import java.util.concurrent.Callable
import java.util.concurrent.Executors
import kotlin.random.Random
import kotlin.test.assertEquals
import kotlinx.coroutines.runBlocking
import larkwire.Handle
import larkwire.LarkwireInterceptor.Kind
import larkwire.RequestException
import okhttp3.*
import okio.Buffer

private val NOTHING = RequestBody.create(null, "")
private val base = plain()

private enum class Body(val method: String, val content: RequestBody?) {
    TEXT("POST", RequestBody.create(null, "12.50")), SHARED_EMPTY("POST", NOTHING), NONE("DELETE", null)
}

private enum class Mark(val isResumed: Boolean = false) {
    ROUTE, REDIRECT_TO_ROUTE, PAYMENT, KEY, KEYING, HANDLE, RESUMED(true), OUTBOX, RESUMED_BY_OUTBOX(true)
}

/** What goes wrong. */
private enum class Fault { NONE, PAYMENT, TOKEN }

private sealed interface Part

private enum class Plain : Part { RETRY, RETRY_WITH_QUERY, BACKUP_HOST, SIGNER, BASE_PATH, NEW_PATH, NEW_PATH_AFTER_401, REBUILDER }

private data class Token(val isFirst: Boolean, val isDerived: Boolean, val isTagged: Boolean, val isEmpty: Boolean) : Part

private data class Stack(val parts: List<Part>, val place: Int, val body: Body, val mark: Mark, val fault: Fault) {
    val token = parts.filterIsInstance<Token>().firstOrNull()
    private val hasNewPath = Plain.NEW_PATH in parts || Plain.NEW_PATH_AFTER_401 in parts
    private val isSigned = Plain.SIGNER in parts
    private val rebuilder = parts.indexOf(Plain.REBUILDER)
    private val isTokenTagged = token != null && token.isTagged && parts.indexOf(token) > rebuilder
    private val hasTokensBody = token?.isEmpty == true && (body == Body.SHARED_EMPTY || body == Body.NONE && isSigned)
    private val hidesMark = token != null && token.isFirst && parts.indexOf(token) < place
    private val hidesKey = token != null && token.isFirst && token.isDerived && mark == Mark.KEYING

    /** A route gives no key to a DELETE, and OkHttp 3 follows no POST's 307. */
    val isPayment = !(body == Body.NONE && mark <= Mark.REDIRECT_TO_ROUTE) && !(isOkHttp3 && mark == Mark.REDIRECT_TO_ROUTE)

    /** The manual promises that these pay. Others may be refused. */
    val mustPay = fault == Fault.NONE && (token == null || isTokenTagged) && !hidesKey &&
        !(isSigned && (hasNewPath || rebuilder >= 0 || hasTokensBody)) && !(hasNewPath && body != Body.TEXT) &&
        !(Plain.NEW_PATH_AFTER_401 in parts && (mark.isResumed || mark == Mark.REDIRECT_TO_ROUTE))

    // The rest are in docs/known-issues.md. In each, Larkwire is shown the same as in a stack that must work.
    val hidesHandle = mark >= Mark.OUTBOX && rebuilder in 0..<place
    val mayLackHandle = hasNewPath && isSigned && mark <= Mark.REDIRECT_TO_ROUTE
    val mayConfuseToken = hidesKey || token != null && !isTokenTagged && (
        hasTokensBody && (isSigned || mark <= Mark.REDIRECT_TO_ROUTE || mark == Mark.KEYING || mark == Mark.PAYMENT && token.isDerived) ||
            hasTokensBody && mark >= Mark.OUTBOX && hidesMark && !token.isDerived ||
            token.isFirst && token.isDerived && mark == Mark.PAYMENT)
}

private fun Request.replacing(old: String, new: String) = newBuilder().url(url().toString().replace(old, new)).build()

private fun Request.authorized() = newBuilder().header("Authorization", "fresh").build()

private fun retrying(change: (Request) -> Request) = Interceptor { chain ->
    try { chain.proceed(chain.request()) } catch (_: IOException) { chain.proceed(change(chain.request())) }
}

private fun after401(chain: Interceptor.Chain, then: () -> Response): Response {
    val response = try {
        chain.proceed(chain.request())
    } catch (failure: larkwire.LarkwireException) {
        if ((failure.outcome as? RequestException.OutcomeUnknown)?.kind == larkwire.Cause.UNAUTHORIZED) return then() else throw failure
    }
    return if (response.code() == 401) response.close().run { then() } else response
}

private fun rewriting(change: (Request) -> Request) = Interceptor { it.proceed(change(it.request())) }

private fun signed(request: Request): Request {
    val content = Buffer().also { request.body()?.writeTo(it) }.writeUtf8(" signed")
    return request.newBuilder().method(request.method(), RequestBody.create(null, content.readByteArray())).build()
}

private fun Part.interceptor(tokenUrl: String): Interceptor = when (this) {
    Plain.RETRY -> retrying { it }
    Plain.RETRY_WITH_QUERY -> retrying { it.newBuilder().url(it.url().newBuilder().addQueryParameter("try", "2").build()).build() }
    Plain.BACKUP_HOST -> retrying { it.replacing(edge, "https://backup.test") }
    Plain.SIGNER -> rewriting(::signed)
    Plain.BASE_PATH -> rewriting { it.replacing(edge, if (it.url().encodedPath().startsWith("/open")) "$edge/open" else "$edge/base") }
    Plain.NEW_PATH -> rewriting { it.replacing("/v1/", "/v2/") }
    Plain.NEW_PATH_AFTER_401 -> Interceptor { after401(it) { it.proceed(it.request().replacing("/v1/", "/v3/").authorized()) } }
    Plain.REBUILDER -> rewriting { Request.Builder().url(it.url()).headers(it.headers()).method(it.method(), it.body()).build() }
    is Token -> Interceptor { chain ->
        fun withToken(): Response {
            val request = (if (isDerived) chain.request().newBuilder() else Request.Builder()).url(tokenUrl)
            if (isTagged) request.marked(Kind.REPEATABLE)
            chain.proceed(request.post(if (isEmpty) NOTHING else RequestBody.create(null, "refresh")).build()).use {
                if (it.body()!!.string() != "fresh") throw IOException("no token")
            }
            return chain.proceed(chain.request().authorized())
        }
        if (isFirst) withToken() else after401(chain, ::withToken)
    }
}

private fun keysOf(name: String) = okHttp.fetch(get("/keys/$name")).substringAfter(' ').lines().filter(String::isNotEmpty)

/** Makes the call, and says what is wrong with it. */
private fun Stack.flaw(): String? {
    val name = UUID.randomUUID().toString()
    val path = "/v1/${if (fault == Fault.PAYMENT) "guarded-crash" else "guarded"}/$name"
    val request = get(if (mark == Mark.REDIRECT_TO_ROUTE) "/open/v1/moved-to/$name?$path" else path).method(body.method, body.content)
    if (token == null && Plain.NEW_PATH_AFTER_401 !in parts) request.header("Authorization", "fresh")
    var stored = if (mark >= Mark.HANDLE) runBlocking { prepared(path) } else null
    val tokenUrl = "$edge/${if (fault == Fault.TOKEN) "crash/token-$name" else "token/valid"}?of=token-$name"
    val interceptors = parts.map { it.interceptor(tokenUrl) }.toMutableList().apply { add(place, shared) }
    when (mark) {
        Mark.ROUTE, Mark.REDIRECT_TO_ROUTE -> {}
        Mark.PAYMENT -> request.marked(Kind.PAYMENT)
        Mark.KEY -> request.header("Idempotency-Key", name)
        Mark.KEYING -> interceptors.add(0, rewriting { it.newBuilder().header("Idempotency-Key", name).build() })
        Mark.HANDLE, Mark.RESUMED -> request.tag(Handle::class.java, stored)
        // After Larkwire's, if that comes first.
        Mark.OUTBOX, Mark.RESUMED_BY_OUTBOX ->
            interceptors.add(if (place == 0) 1 else 0, rewriting { it.newBuilder().tag(Handle::class.java, stored).build() })
    }
    val http = base.newBuilder().apply { interceptors.forEach(::addInterceptor) }.build()
    if (mark.isResumed) {
        runCatching { http.fetch(request) }
        stored = Handle.parse(stored!!.stored())
        if (mark == Mark.RESUMED) request.tag(Handle::class.java, stored)
    }
    val call = http.newCall(request.build())
    val result = runCatching { call.execute().use { "${it.code()} ${it.body()!!.string()}" } }
    val outcome = generateSequence(result.exceptionOrNull()) { it.cause }.firstOrNull { it is RequestException }
    val handle = (outcome as? RequestException.OutcomeUnknown)?.handle ?: shared.handle(call).takeIf { outcome == null }
    val (charges, tokens) = keysOf(name) to keysOf("token-$name")
    val flaw = when {
        result.exceptionOrNull().let { it != null && it !is IOException } -> "it threw"
        charges.size > 1 -> "it charged twice"
        charges.isNotEmpty() && outcome is RequestException.NotProcessed -> "it denied a charge"
        result.getOrNull() == "200 fresh" -> "it got the token's answer"
        !mayConfuseToken && tokens.any { it in listOf(name, stored?.key(), handle?.key()) } -> "the token request has its key"
        charges.isNotEmpty() && result.isFailure && handle?.key() != charges[0] && !(mayLackHandle && handle == null) -> "it lacks its handle"
        mustPay && (charges.isEmpty() || result.getOrNull()?.startsWith("200 paid") != true) -> "it did not pay"
        else -> null
    }
    return flaw?.let { "$it: $this: $result" }
}

private fun stacks(): List<Stack> {
    val both = listOf(false, true)
    val tokens = both.flatMap { a -> both.flatMap { b -> both.flatMap { c -> both.map { Token(a, b, c, it) } } } }
    val parts: List<Part> = Plain.entries + tokens
    val answers401 = { part: Part -> part is Token || part == Plain.NEW_PATH_AFTER_401 }
    val pairs = parts.flatMap { first -> (parts - first).map { listOf(first, it) } }.filterNot { it.all(answers401) }
    fun crossed(list: List<Part>) = (0..list.size).flatMap { place ->
        Body.entries.flatMap { body -> Mark.entries.flatMap { mark -> Fault.entries.map { Stack(list, place, body, mark, it) } } }
    }.filter { (it.fault != Fault.TOKEN || it.token != null) && it.isPayment && !it.hidesHandle }
    val share = System.getenv("STACKS")?.toInt() ?: 600
    return listOf(parts.map(::listOf), pairs).flatMap { it.flatMap(::crossed).shuffled(Random(30)).take(share) }
}

suspend fun stacksThroughOkHttp() {
    val pool = Executors.newFixedThreadPool(8)
    val stacks = stacks()
    val flaws = pool.invokeAll(stacks.map { Callable { it.flaw() } }).also { pool.shutdown() }
    test("${stacks.size} stacks of interceptors charge once, and keep a payment's key and handle to it") {
        assertEquals("", flaws.mapNotNull { it.get() }.joinToString("") { "\n$it" })
    }
}
