package larkwire;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import larkwire.LarkwireInterceptor.Kind;

/** What a request says of itself. A read says nothing: a redirect's GET inherits a payment's marks, and has no use for them. */
final class Marks {
    static final String KEY = "Idempotency-Key";
    private static final int MAX_METHODS = 32;
    /** The library's answers. Each stage of a call asks. */
    private static final Map<String, Boolean> IS_READ = new ConcurrentHashMap<>();

    final boolean isWrite;
    final Handle handle;
    /** That of its header. */
    final String key;
    final Kind kind;

    Marks(okhttp3.Request request) {
        isWrite = !isRead(request.method());
        handle = isWrite ? tag(request, Handle.class) : null;
        key = isWrite ? request.header(KEY) : null;
        kind = isWrite ? tag(request, Kind.class) : null;
    }

    boolean declarePayment() {
        return handle != null || key != null || kind == Kind.PAYMENT;
    }

    /** A key or a handle says that a second run would do harm, whatever the tag says. */
    boolean isRepeatable() {
        return kind == Kind.REPEATABLE && key == null && handle == null;
    }

    private static boolean isRead(String method) {
        return IS_READ.size() < MAX_METHODS ? IS_READ.computeIfAbsent(method, LarkwireKt::isRead) : LarkwireKt.isRead(method);
    }

    /** OkHttp files the argument of {@code tag(Object)} under Object. */
    static <T> T tag(okhttp3.Request request, Class<T> type) {
        T typed = request.tag(type);
        return typed == null && type.isInstance(request.tag()) ? type.cast(request.tag()) : typed;
    }
}
