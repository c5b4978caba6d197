package larkwire;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import okhttp3.Dispatcher;
import okhttp3.Interceptor;
import okhttp3.OkHttpClient;

/**
 * The running payments whose client has an interceptor before Larkwire's.
 *
 * <p>Such an interceptor can end its payment with another call's failure, such as a token request's, and Larkwire never
 * sees that. So while one of them may have run, no call that could be its token request says "not processed".
 */
final class Unguarded {
    private static final Set<Dispatcher> DISPATCHERS = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private Unguarded() {}

    /** A dispatcher also lists the calls that have yet to reach Larkwire. */
    static void watch(Dispatcher dispatcher) {
        DISPATCHERS.add(dispatcher);
    }

    /** The failure of a call that is no payment, in a form that is true of those payments too. */
    static IOException safeToPassOn(IOException failure) {
        RequestException outcome = failure instanceof LarkwireException ? ((LarkwireException) failure).getOutcome() : null;
        if (!(outcome instanceof RequestException.NotProcessed) || !anyMayHaveRun()) {
            return failure;
        }
        RequestException.NotProcessed denial = (RequestException.NotProcessed) outcome;
        String reason = denial.getReason() + ". That could pass for the outcome of a running payment, whose client has an"
                + " interceptor before Larkwire's: use LarkwireInterceptor.install";
        return new LarkwireException(new RequestException.OutcomeUnknown(denial.getKind(), reason, null));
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
        Marks marks = new Marks(call.request());
        if (!marks.declarePayment()) {
            return false;
        }
        List<Interceptor> stages = Internals.<OkHttpClient>find(call, OkHttpClient.class, 0).get().interceptors();
        for (Interceptor stage : stages) {
            if (stage instanceof LarkwireInterceptor) {
                boolean mayHaveRun = marks.handle != null ? !marks.handle.isUnused() : ((LarkwireInterceptor) stage).handle(call) != null;
                return mayHaveRun && stage != stages.get(0);
            }
        }
        return false;
    }
}
