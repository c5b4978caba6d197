package larkwire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import larkwire.LarkwireInterceptor.Kind;

/** What a request says of itself. A GET declares no payment: a redirect's inherits a payment's marks, and has no use for them. */
final class Marks {
    static final String KEY = "Idempotency-Key";
    private static final int MAX_METHODS = 32;
    /** The library's answers. Each stage of a call asks. */
    private static final Map<String, Boolean> IS_SAFE = new ConcurrentHashMap<>();

    private final okhttp3.Request request;
    /** Its method is not safe, or an edge would honour its key. Any other may still be a write: see {@link #isRead}. */
    final boolean canPay;
    /** Whatever its method. */
    final boolean hasKey;
    final Handle handle;
    /** That of its header. */
    final String key;
    final Kind kind;

    Marks(okhttp3.Request request) {
        this.request = request;
        hasKey = request.header(KEY) != null;
        canPay = !isSafe(request.method()) || hasKey && LarkwireKt.honoursKey(request.method());
        handle = canPay ? tag(request, Handle.class) : null;
        key = canPay ? request.header(KEY) : null;
        kind = canPay ? tag(request, Kind.class) : null;
    }

    boolean declarePayment() {
        return handle != null || key != null || kind == Kind.PAYMENT;
    }

    /** The name of a header of its that only Larkwire can honour, or null. */
    String demand() {
        if (request.header(Places.HEADER) != null) {
            return Places.HEADER;
        }
        return request.header(Exchange.NO_INDEXING) != null ? Exchange.NO_INDEXING : null;
    }

    /** A key or a handle says that a second run would do harm, whatever the tag says. */
    boolean isRepeatable() {
        return tag(request, Kind.class) == Kind.REPEATABLE && !hasKey && handle == null;
    }

    /** By the client's own rule. A GET that was made from a write has that one's key, {@code inherited}, which says nothing of it. */
    boolean isRead(String inherited) {
        if (canPay) {
            return false;
        }
        List<String> names = new ArrayList<>(request.headers().names());
        if (inherited != null && inherited.equals(request.header(KEY))) {
            names.removeIf(KEY::equalsIgnoreCase);
        }
        return LarkwireKt.isRead(request.method(), request.url().encodedQuery(), names);
    }

    /** The same, whatever its headers say. */
    boolean isReadByUrl() {
        return !canPay && LarkwireKt.isRead(request.method(), request.url().encodedQuery(), Collections.emptyList());
    }

    static boolean isSafe(String method) {
        return IS_SAFE.size() < MAX_METHODS ? IS_SAFE.computeIfAbsent(method, Marks::askIfSafe) : askIfSafe(method);
    }

    private static boolean askIfSafe(String method) {
        return LarkwireKt.isRead(method, null, Collections.emptyList());
    }

    /** OkHttp files the argument of {@code tag(Object)} under Object. */
    static <T> T tag(okhttp3.Request request, Class<T> type) {
        T typed = request.tag(type);
        return typed == null && type.isInstance(request.tag()) ? type.cast(request.tag()) : typed;
    }
}
