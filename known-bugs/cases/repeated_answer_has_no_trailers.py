#!/usr/bin/env python3
"""An exact repeat is given the first response again, with its trailers, and so with its gRPC status.

An interceptor reads a unary call's status, and tries once more after ABORTED. Control: there is no such interceptor.
"""

from rig import Edge, main, need
from rig.jvm import GrpcBackend, app

APP = r"""
Interceptor retry = chain -> {
    Response first = chain.proceed(chain.request());
    first.peekBody(1 << 20);
    if (!"10".equals(first.trailers().get("grpc-status"))) return first;
    first.close();
    return chain.proceed(chain.request());
};
for (String way : List.of("plain", "larkwire")) {
    Channel channel = new GrpcChannel((CONTROL ? builder(way) : builder(way).addInterceptor(retry)).build(), URL);
    try {
        say(way, ClientCalls.blockingUnaryCall(channel, method("One", MethodDescriptor.MethodType.UNARY), CallOptions.DEFAULT, "latefail ABORTED"));
    } catch (StatusRuntimeException failure) {
        say(way, failure.getMessage() + ", cause " + failure.getCause());
    }
}
"""


def shows():
    said = app(APP, Edge(GrpcBackend()))
    need(said["plain"].startswith("ABORTED"), "plain OkHttp did not get the status")
    return not said["larkwire"].startswith("ABORTED")


main(shows)
