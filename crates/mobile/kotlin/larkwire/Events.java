package larkwire;

import java.io.IOException;
import okhttp3.Connection;
import okhttp3.EventListener;
import okhttp3.Interceptor.Chain;

/**
 * Tells a call's EventListener what Larkwire does.
 *
 * <p>OkHttp ends a call as soon as it hands over a response that has no connection of its own. So while a body is
 * open, this stands in for the listener, and holds callEnd back until the body has ended.
 */
final class Events extends EventListener {
    private static final Class<?>[] CALL = {okhttp3.Call.class};
    private static final Class<?>[] CALL_AND_FAILURE = {okhttp3.Call.class, IOException.class};

    private final okhttp3.Call call;
    private final Internals.Slot<EventListener> slot;
    /** OkHttp before 3.14 sends no callEnd at all for such a response. */
    private final boolean endsUnannounced;
    private EventListener listener;
    private boolean bodyIsOpen;
    private boolean wasAnswered;
    private boolean owesEnd;
    private IOException bodyFailure;

    private Events(okhttp3.Call call, Internals.Slot<EventListener> slot, boolean endsUnannounced) {
        this.call = call;
        this.slot = slot;
        this.endsUnannounced = endsUnannounced;
    }

    /** Returns null if the listener cannot be found. */
    static Events of(Chain chain) {
        Internals.Slot<EventListener> slot = Internals.find(chain.call(), EventListener.class, 1);
        return slot == null ? null : new Events(chain.call(), slot, Internals.find(chain, EventListener.class, 0) != null);
    }

    synchronized void passBegins() {
        if (slot.get() == this) {
            slot.set(listener);
            owesEnd = false;
        } else if (listener == null || !bodyIsOpen) {
            listener = slot.get();
        }
        wasAnswered = false;
    }

    synchronized void passEnds() {
        if (wasAnswered) {
            slot.set(this);
            owesEnd = endsUnannounced;
            settle();
        }
    }

    void requestBegan(okhttp3.Request request) {
        listener.requestHeadersStart(call);
        listener.requestHeadersEnd(call, request);
        if (request.body() != null) {
            listener.requestBodyStart(call);
        }
    }

    void requestBodyEnded(long bytes) {
        listener.requestBodyEnd(call, bytes);
    }

    synchronized void headReceived(Connection connection, okhttp3.Response head) {
        bodyIsOpen = wasAnswered = true;
        bodyFailure = null;
        listener.connectionAcquired(call, connection);
        listener.responseHeadersStart(call);
        listener.responseHeadersEnd(call, head);
        listener.responseBodyStart(call);
    }

    void responseFailed(IOException failure) {
        Internals.call(listener, EventListener.class, "responseFailed", CALL_AND_FAILURE, call, failure);
    }

    synchronized void bodyEnded(Connection connection, long bytes, IOException failure) {
        if (failure == null) {
            listener.responseBodyEnd(call, bytes);
        } else {
            responseFailed(failure);
        }
        listener.connectionReleased(call, connection);
        bodyIsOpen = false;
        bodyFailure = failure;
        settle();
    }

    private void settle() {
        if (owesEnd && !bodyIsOpen) {
            owesEnd = false;
            if (bodyFailure == null) {
                listener.callEnd(call);
            } else {
                listener.callFailed(call, bodyFailure);
            }
        }
    }

    @Override
    public synchronized void callEnd(okhttp3.Call call) {
        owesEnd = true;
        settle();
    }

    @Override
    public synchronized void callFailed(okhttp3.Call call, IOException failure) {
        owesEnd = false;
        listener.callFailed(call, failure);
    }

    /** An override from OkHttp 4.4 on. */
    public void canceled(okhttp3.Call call) {
        Internals.call(listener, EventListener.class, "canceled", CALL, call);
    }
}
