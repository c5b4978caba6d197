#!/usr/bin/env python3
"""One gRPC call to a real gRPC server has been answered. Then the idle edge gets SIGTERM.
--control makes no call."""

import concurrent.futures

import grpc
from common import *


def shows():
    server, number = grpc.server(concurrent.futures.ThreadPoolExecutor(2)), port()
    server.add_insecure_port(f"127.0.0.1:{number}")
    server.add_generic_rpc_handlers(
        [grpc.method_handlers_generic_handler("s", {"echo": grpc.unary_unary_rpc_method_handler(lambda it, _: it)})]
    )
    server.start()
    edge = Edge(f"h2c://127.0.0.1:{number}")
    with grpc.secure_channel(
        f"127.0.0.1:{edge.port}", grpc.ssl_channel_credentials(CA.read_bytes()), [("grpc.enable_http_proxy", 0)]
    ) as channel:
        need(CONTROL or channel.unary_unary("/s/echo")(b"hello", timeout=10) == b"hello", "no echo")
    time.sleep(1)
    began = time.time()
    edge.process.terminate()
    time.sleep(2)
    print("2 s into the drain:", curl(edge.url + "/", "-m", 3).text)
    edge.process.wait()
    print(f"the edge had exited after {time.time() - began:.1f} s")
    return time.time() - began > 10


main(shows)
