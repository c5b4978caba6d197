#!/usr/bin/env python3
"""A gRPC handler on a route with `settle_path` sends its response's head, and its backend then freezes before the row.
The edge must ask the other backend, which voids the attempt, so that the payment runs there within its deadline of 40
s.

In the control the backend freezes at the same place, but has sent no head.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import rig

ROUTE = '[[route]]\nrequire_key = true\nrefused_statuses = []\nsettle_path = "/pay.Pay/Settle"\nsettle_is_grpc = true'


def is_first(name: str) -> bool:
    """Inserts a row into the table that both backends share."""
    try:
        Path(name).mkdir()
    except FileExistsError:
        return False
    return True


def pay(_: bytes, context: grpc.ServicerContext) -> bytes:
    attempt = dict(context.invocation_metadata())["larkwire-attempt"]
    if not rig.CONTROL:
        context.send_initial_metadata([])
    time.sleep(0.3)
    if is_first("frozen"):
        os.kill(os.getpid(), signal.SIGSTOP)
        time.sleep(1)
    if not is_first(attempt):
        context.abort(grpc.StatusCode.ABORTED, "voided")
    Path("paid").write_text(attempt)
    context.set_trailing_metadata([("larkwire-result", attempt)])
    return b"receipt"


def settle(_: bytes, context: grpc.ServicerContext) -> bytes:
    attempt = dict(context.invocation_metadata())["larkwire-settle"]
    is_first(attempt)
    if Path("paid").exists():
        context.set_trailing_metadata([("larkwire-result", Path("paid").read_text())])
        return b"receipt"
    context.set_trailing_metadata([("larkwire-void", attempt)])
    return b""


def serve(port: str) -> None:
    methods = {"Pay": grpc.unary_unary_rpc_method_handler(pay), "Settle": grpc.unary_unary_rpc_method_handler(settle)}
    server = grpc.server(ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler("pay.Pay", methods)])
    server.add_insecure_port(f"127.0.0.1:{port}")
    server.start()
    server.wait_for_termination()


def shows() -> bool:
    ports = [rig.port(), rig.port()]
    for port in ports:
        rig.await_port(port, rig.start(sys.executable, SCRIPT, *sys.argv[1:], "--serve", port))
    edge = rig.Edge('", "'.join(f"h2c://127.0.0.1:{port}" for port in ports), ROUTE)
    Path("message").write_bytes(bytes(5))
    flags = ["-H", "content-type: application/grpc", "-H", "te: trailers", "-H", "authorization: Bearer ann"]
    flags += ["-d", "@message", "--handle", "payment.handle", "--timeout", "40", "-i"]
    began = time.monotonic()
    call = rig.request(f"{edge.url}/pay.Pay/Pay", *flags)
    print(f"after {time.monotonic() - began:.1f} s: {call.text}")
    print("the ledger:", rig.ledger("list", "--all", "--json").strip()[:300] or "no open claim")
    rig.need(Path("frozen").exists(), "no backend froze")
    return call.code != 0 or b"receipt" not in call.body


SCRIPT = Path(__file__).resolve()
if "--serve" in sys.argv:
    serve(sys.argv[-1])
else:
    rig.main(shows)
