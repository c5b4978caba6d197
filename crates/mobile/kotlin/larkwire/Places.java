package larkwire;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import okhttp3.Dispatcher;

/** Gives calls that name a latest value their places in its order, which is the order in which the app started them. */
final class Places {
    static final String HEADER = "larkwire-latest";

    private final Client client;
    private final Map<okhttp3.Call, Latest> places = new WeakHashMap<>();

    Places(Client client) {
        this.client = client;
    }

    /** Null if the call names no value. Each enqueued call has a thread of its own, so an earlier one may have yet to ask. */
    Latest of(okhttp3.Call call, Dispatcher dispatcher) {
        String name = call.request().header(HEADER);
        if (name == null) {
            return null;
        }
        synchronized (this) {
            if (!places.containsKey(call)) {
                // All enqueued calls are older than one that is executed, or were started on another thread.
                for (okhttp3.Call earlier : enqueued(dispatcher)) {
                    if (earlier == call) {
                        break;
                    }
                    if (name.equals(earlier.request().header(HEADER))) {
                        places.computeIfAbsent(earlier, unused -> client.latest(name));
                    }
                }
                places.put(call, client.latest(name));
            }
            return places.get(call);
        }
    }

    /** In the order of {@code enqueue}. A dispatcher holds an executed call itself, and an enqueued one in a wrapper. */
    private static List<okhttp3.Call> enqueued(Dispatcher dispatcher) {
        synchronized (dispatcher) {
            List<okhttp3.Call> calls = new ArrayList<>(dispatcher.runningCalls());
            calls.removeIf(call -> Internals.holds(dispatcher, call));
            calls.addAll(dispatcher.queuedCalls());
            return calls;
        }
    }
}
