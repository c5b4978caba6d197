package larkwire;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import okhttp3.Dispatcher;
import okhttp3.Interceptor.Chain;
import okhttp3.OkHttpClient;

/**
 * The running calls whose client has an interceptor before Larkwire's.
 *
 * <p>Their payments are refused. But such an interceptor can end a resumed payment with another call's failure, such as a
 * token request's, before Larkwire has seen it. So no call that could be its token request says "not processed".
 */
final class Unguarded {
    static final String ADVICE = ". Put Larkwire's interceptor first, as LarkwireInterceptor.install does";
    private static final Set<Dispatcher> DISPATCHERS = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private Unguarded() {}

    /** A dispatcher also lists the calls that have yet to reach Larkwire. */
    static void watch(Dispatcher dispatcher) {
        DISPATCHERS.add(dispatcher);
    }

    static boolean isGuarded(OkHttpClient client) {
        return client.interceptors().get(0) instanceof LarkwireInterceptor;
    }

    /** The failure of the chain's call, in a form that is true of those payments too. */
    static IOException safeToPassOn(IOException failure, Chain chain, Writes writes) {
        RequestException outcome = failure instanceof LarkwireException ? ((LarkwireException) failure).getOutcome() : null;
        if (!(outcome instanceof RequestException.NotProcessed) || !anyMayHaveRun() && !isInsideOne(chain)) {
            return failure;
        }
        RequestException.NotProcessed denial = (RequestException.NotProcessed) outcome;
        String reason = denial.getReason() + ". That could pass for the outcome of a running payment, whose client has an"
                + " interceptor before Larkwire's" + ADVICE;
        return writes.inDoubt(denial.getKind(), reason, null);
    }

    /** Where no call of its dispatcher has reached Larkwire, only this thread's stack shows one. It may be a payment. */
    private static boolean isInsideOne(Chain chain) {
        boolean isOutsideOwn = false;
        boolean wasChain = false;
        String stage = "";
        for (StackTraceElement frame : new Throwable().getStackTrace()) {
            String type = frame.getClassName();
            if (wasChain && type.startsWith(chain.call().getClass().getName())) {
                if (isOutsideOwn && !stage.equals(LarkwireInterceptor.class.getName())) {
                    return true;
                }
                isOutsideOwn = true;
            }
            wasChain = type.equals(chain.getClass().getName());
            stage = wasChain ? stage : type;
        }
        return false;
    }

    private static boolean anyMayHaveRun() {
        for (Dispatcher dispatcher : new ArrayList<>(DISPATCHERS)) {
            for (okhttp3.Call call : dispatcher.runningCalls()) {
                if (isOneThatMayHaveRun(call)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isOneThatMayHaveRun(okhttp3.Call call) {
        Handle handle = new Marks(call.request()).handle;
        if (handle == null || handle.isUnused()) {
            return false;
        }
        OkHttpClient client = Internals.<OkHttpClient>find(call, OkHttpClient.class, 0).get();
        return client.interceptors().stream().anyMatch(LarkwireInterceptor.class::isInstance) && !isGuarded(client);
    }
}
