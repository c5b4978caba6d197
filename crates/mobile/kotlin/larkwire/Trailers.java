package larkwire;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import okhttp3.Headers;
import okio.Okio;
import okio.Source;

/** Makes {@code Response.trailers()} work. Each OkHttp asks another object for them. */
final class Trailers {
    private static final Method SOURCE_SETTER = setter("trailers|initCodec");
    private static final Method EXCHANGE_SETTER = setter("initExchange.*");

    /** A response's body, and what follows it. */
    interface Body extends Source {
        /** Null until they have come. */
        Headers trailers() throws IOException;
    }

    private Trailers() {}

    static void attach(okhttp3.Response.Builder response, okhttp3.Call call, Body body) throws IOException {
        try {
            if (SOURCE_SETTER != null) {
                SOURCE_SETTER.invoke(response, imitate(SOURCE_SETTER.getParameterTypes()[0], body));
            } else if (EXCHANGE_SETTER != null) {
                EXCHANGE_SETTER.invoke(response, exchange(EXCHANGE_SETTER.getParameterTypes()[0], call, body));
            }
        } catch (ReflectiveOperationException unknown) {
            throw new IOException("LarkwireInterceptor does not know this build of OkHttp, or lacks its R8 rules", unknown);
        }
    }

    private static Method setter(String pattern) {
        Method found = Arrays.stream(okhttp3.Response.Builder.class.getDeclaredMethods())
                .filter(method -> method.getName().matches(pattern) && method.getParameterTypes().length == 1)
                .findFirst()
                .orElse(null);
        if (found != null) {
            found.setAccessible(true);
        }
        return found;
    }

    /** OkHttp 4 asks an exchange, which asks its codec. The exchange's other parts are the call's own. */
    private static Object exchange(Class<?> type, okhttp3.Call call, Body body) throws ReflectiveOperationException {
        Constructor<?> constructor = type.getConstructors()[0];
        Object[] parts = Arrays.stream(constructor.getParameterTypes()).map(part -> {
            if (part.isInstance(call)) {
                return call;
            }
            return part.isInterface() ? imitate(part, body) : Internals.find(call, part, 1).get();
        }).toArray();
        return constructor.newInstance(parts);
    }

    private static Object imitate(Class<?> type, Body body) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            switch (method.getName()) {
                case "get":
                    // OkHttp 5 discards what is left of the body.
                    if (body.trailers() == null) {
                        Okio.buffer(body).readAll(Okio.blackhole());
                    }
                    return body.trailers();
                case "trailers":
                    Headers trailers = body.trailers();
                    if (trailers == null) {
                        throw new IllegalStateException("too early; can't read the trailers yet");
                    }
                    return trailers;
                case "peek":
                case "peekTrailers":
                    return body.trailers();
                default:
                    return method.getDeclaringClass() == Object.class ? method.invoke(body, arguments) : null;
            }
        };
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler);
    }
}
