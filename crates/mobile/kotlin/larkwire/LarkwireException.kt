package larkwire

import java.io.IOException

/** A request's tag that names its call, for an app that is given no `Call`, as by Retrofit. Make one for each call. */
class CallId

/** What one OkHttp call knows of its writes. */
internal fun interface CallRecord {
    /** Whether [name] is this call, its [CallId] or its [Handle], and none of its writes may have run by now. */
    fun isUnprocessed(name: Any): Boolean
}

/**
 * How OkHttp and Retrofit see a failed request. [outcomeOf] says whether it may have run.
 *
 * An interceptor can end one call with the failure of another, such as a token request. So the app names what it asks
 * about, and only that one's own failure can say `NotProcessed`.
 *
 * [status] is the last that the call's write was answered or refused with, if any. It speaks only for that attempt.
 */
class LarkwireException @JvmOverloads constructor(outcome: RequestException, val status: Int? = null) :
    IOException(outcome.toString(), outcome) {

    /** True of the request that has failed, which need not be the one whose caller has caught this. */
    @get:JvmName("reported")
    internal val reported = outcome

    /** Null until a call has concluded that it is not processed. */
    @Transient
    private var record: CallRecord? = null

    /** The outcome of the payment that was sent with [handle]. If that is unknown, it has this handle. */
    fun outcomeOf(handle: Handle): RequestException = when (val outcome = outcomeNamed(handle)) {
        is RequestException.OutcomeUnknown -> RequestException.OutcomeUnknown(outcome.kind, outcome.reason, handle)
        else -> outcome
    }

    /** The outcome of [call]. */
    fun outcomeOf(call: okhttp3.Call): RequestException = outcomeNamed(call)

    /** The outcome of the call whose request had the tag [id]. */
    fun outcomeOf(id: CallId): RequestException = outcomeNamed(id)

    /**
     * An outcome that is true of any call that may have thrown this. So it is never `NotProcessed` once the process has had a
     * handle, or has sent a write from behind another interceptor.
     */
    @Deprecated("It names no call, so it is never NotProcessed in an app that pays. Use outcomeOf(handle), outcomeOf(call) or outcomeOf(id).")
    val outcome: RequestException
        get() = if (hasHadHandle() || Writes.hasAnyLeftUnwatched()) inDoubt("only outcomeOf can say whose it was") else reported

    @Suppress("DEPRECATION")
    override val cause: Throwable get() = outcome

    /** The same failure, as that of the call that [owner] records. */
    @JvmName("of")
    internal fun of(owner: CallRecord): LarkwireException {
        if (record === owner) return this
        val own = LarkwireException(reported, status)
        own.record = owner
        own.stackTrace = stackTrace
        suppressed.forEach(own::addSuppressed)
        return own
    }

    private fun outcomeNamed(name: Any) =
        if (record?.isUnprocessed(name) == true) reported else inDoubt("it was another call or an earlier attempt")

    private fun inDoubt(why: String): RequestException = when (val outcome = reported) {
        is RequestException.NotProcessed ->
            RequestException.OutcomeUnknown(outcome.kind, "${outcome.reason}. That request was not processed, but $why", null)
        else -> outcome
    }
}
