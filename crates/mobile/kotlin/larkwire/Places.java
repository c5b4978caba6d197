package larkwire;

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
                for (okhttp3.Call earlier : dispatcher.runningCalls()) {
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
}
