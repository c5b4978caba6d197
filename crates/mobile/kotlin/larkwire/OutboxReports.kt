package larkwire

import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow

/**
 * Sends the account's entries in order, with [headers] added, and ends once none is left. It fails with [OutboxException] if one has to stay.
 *
 * An entry is deleted only when the collector has returned from its report, so put no buffer in between.
 */
fun Outbox.send(client: Client, headers: List<Header> = emptyList()): Flow<OutboxReport> = flow {
    sender(client, headers).use { sender ->
        while (true) emit(sender.next() ?: break)
    }
}
