package larkwire;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import okhttp3.Connection;
import okhttp3.Interceptor;
import okhttp3.Interceptor.Chain;

/** The chain that the app's network interceptors see. It is a proxy because each OkHttp's Chain has more methods. */
final class NetworkChain implements InvocationHandler {
    private final Chain real;
    private final okhttp3.Request request;
    private final List<Interceptor> rest;
    private final Connection connection;
    private final Interceptor last;
    private boolean hasProceeded;

    private NetworkChain(
            Chain real, okhttp3.Request request, List<Interceptor> rest, Connection connection, Interceptor last) {
        this.real = real;
        this.request = request;
        this.rest = rest;
        this.connection = connection;
        this.last = last;
    }

    /** Passes {@code request} through {@code interceptors}, and then to {@code last}. */
    static okhttp3.Response run(
            Chain real, okhttp3.Request request, List<Interceptor> interceptors, Connection connection, Interceptor last)
            throws IOException {
        return new NetworkChain(real, request, interceptors, connection, last).proceed(request);
    }

    private okhttp3.Response proceed(okhttp3.Request next) throws IOException {
        // As in OkHttp. The filter and the app's trust were asked about this host alone.
        if (!next.url().host().equals(request.url().host()) || next.url().port() != request.url().port()) {
            throw new IllegalStateException("a network interceptor must retain the same host and port");
        }
        if (hasProceeded) {
            throw new IllegalStateException("a network interceptor must call proceed() exactly once");
        }
        hasProceeded = true;
        if (rest.isEmpty()) {
            return last.intercept(chain(real, next, rest));
        }
        return rest.get(0).intercept(chain(real, next, rest.subList(1, rest.size())));
    }

    private Chain chain(Chain real, okhttp3.Request request, List<Interceptor> rest) {
        NetworkChain handler = new NetworkChain(real, request, rest, connection, last);
        return (Chain) Proxy.newProxyInstance(Chain.class.getClassLoader(), new Class<?>[] {Chain.class}, handler);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        switch (method.getName()) {
            case "request":
                return request;
            case "connection":
                return connection;
            case "proceed":
                return proceed((okhttp3.Request) arguments[0]);
            default:
                try {
                    Object result = method.invoke(real, arguments);
                    return result instanceof Chain ? chain((Chain) result, request, rest) : result;
                } catch (InvocationTargetException failure) {
                    throw failure.getCause();
                }
        }
    }
}
