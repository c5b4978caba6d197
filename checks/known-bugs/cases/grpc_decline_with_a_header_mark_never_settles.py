#!/usr/bin/env python3
"""A grpcio backend keeps 0.6.0's contract, which lets `larkwire-result` be a header. Its handler declines a payment with
RESOURCE_EXHAUSTED (a spending limit) and saves that. The edge now trusts neither the call nor the settling method, so
the app never hears the decline, and the payment is in doubt for good. No fault is needed.

--control sends the mark as a trailer.
"""

from concurrent.futures import ThreadPoolExecutor

import grpc
from kits.payments import Table
from rig import CA, CONTROL, Edge, key, main, need, port

table = Table()


def give(attempt, context):
    (context.set_trailing_metadata if CONTROL else context.send_initial_metadata)([("larkwire-result", attempt)])
    if table.responses[attempt] == b"declined":
        context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "over the spending limit")
    return b"receipt"


def pay(message, context):
    names = dict(context.invocation_metadata())
    if not table.insert(attempt := names["larkwire-attempt"], names["larkwire-payment"]):
        context.abort(grpc.StatusCode.ABORTED, "")
    table.responses[attempt] = b"declined" if message == b"much" else b"receipt"
    return give(attempt, context)


def settle(_, context):
    attempt, saved = table.settle(names := dict(context.invocation_metadata()))
    if attempt:
        return give(attempt, context) if saved else context.abort(grpc.StatusCode.UNAVAILABLE, "")
    context.set_trailing_metadata([("larkwire-void", names["larkwire-settle"])])
    return b""


def shows():
    methods = {"Pay": grpc.unary_unary_rpc_method_handler(pay), "Settle": grpc.unary_unary_rpc_method_handler(settle)}
    server = grpc.server(ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler("pay.Payments", methods)])
    server.add_insecure_port(address := f"127.0.0.1:{port()}")
    server.start()
    route = '[[route]]\nrefused_statuses = []\nsettle_path = "/pay.Payments/Settle"\nsettle_is_grpc = true'
    edge = Edge(f"h2c://{address}", route)
    channel = grpc.secure_channel(f"localhost:{edge.port}", grpc.ssl_channel_credentials(CA.read_bytes()))

    def call(name, message):
        metadata = [("idempotency-key", name), ("authorization", "Bearer ann")]
        try:
            return channel.unary_unary("/pay.Payments/Pay")(message, 30, metadata).decode()
        except grpc.RpcError as error:
            return f"{error.code().name}: {error.details()[:60]}"

    need(call(key(), b"little") == "receipt", "a first payment")
    name = key()
    print(*(answers := [call(name, b"much") for _ in range(3)]), f"doubts: {len(edge.doubts())}", sep="\n")
    return "spending limit" not in answers[-1]


main(shows)
