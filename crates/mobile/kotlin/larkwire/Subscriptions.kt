package larkwire

import kotlinx.coroutines.cancelChildren
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.launch

/**
 * The server-sent events of a GET, each once and in order, through tunnels, new networks and lost edges. Each collector
 * has a stream of its own, which closes when it stops. A 204 ends the flow.
 *
 * [freshHeaders] runs before each stream opens, and is told whether its last headers got 401. If it throws, or takes over
 * 30 s, it is asked again after a pause. [onTrouble] hears why there is no stream, while the client goes on trying.
 */
fun Client.subscribe(
    request: Request,
    onTrouble: (reason: String) -> Unit = {},
    freshHeaders: (suspend (wasUnauthorized: Boolean) -> List<Header>)? = null,
): Flow<Event> = flow {
    eventFeed(request, freshHeaders != null).use { feed ->
        coroutineScope {
            do {
                feed.untilNews()
                val news = feed.take()
                news.events.forEach { emit(it) }
                news.trouble?.let(onTrouble)
                news.question?.let { question ->
                    coroutineContext.cancelChildren()
                    launch { orReason({ freshHeaders!!(question.wasUnauthorized()) }, question::lack)?.let(question::give) }
                }
            } while (!news.hasEnded)
            coroutineContext.cancelChildren()
        }
    }
}

/** A timeout inside [step] is a failure like any other, unless the caller itself has been cancelled. */
internal suspend fun <T> orReason(step: suspend () -> T, onFailure: (String) -> Unit): T? = try {
    step()
} catch (failure: Exception) {
    currentCoroutineContext().ensureActive()
    onFailure(failure.toString())
    null
}
