package larkwire;

import larkwire.LarkwireInterceptor.Kind;

/** What a request says of itself. A read says nothing: a redirect's GET inherits a payment's marks, and has no use for them. */
final class Marks {
    static final String KEY = "Idempotency-Key";

    final boolean isWrite;
    final Handle handle;
    /** That of its header. */
    final String key;
    final Kind kind;

    Marks(okhttp3.Request request) {
        isWrite = !LarkwireKt.isRead(request.method());
        handle = isWrite ? tag(request, Handle.class) : null;
        key = isWrite ? request.header(KEY) : null;
        kind = isWrite ? tag(request, Kind.class) : null;
    }

    boolean declarePayment() {
        return handle != null || key != null || kind == Kind.PAYMENT;
    }

    /** OkHttp files the argument of {@code tag(Object)} under Object. */
    private static <T> T tag(okhttp3.Request request, Class<T> type) {
        T typed = request.tag(type);
        return typed == null && type.isInstance(request.tag()) ? type.cast(request.tag()) : typed;
    }
}
