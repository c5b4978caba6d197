"""A grpcio server keeps the contract of docs/reference/settling.md, and a grpcio client's payments settle through the edge."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import grpc  # type: ignore[import-untyped]
import pytest
from rig import HOST, Rig


@dataclass
class Payments:
    """The request says where its handler fails."""

    voids: set[str] = field(default_factory=set)
    # Each payment's attempt and response.
    rows: dict[str, tuple[str, bytes]] = field(default_factory=dict)

    def pay(self, request: bytes, context: Any) -> bytes:
        fields = dict(context.invocation_metadata())
        attempt, payment = fields["larkwire-attempt"], fields["larkwire-payment"]
        if request == b"refuses":
            context.abort(grpc.StatusCode.UNAUTHENTICATED, "log in")
        if request == b"fails first" and not self.voids:
            raise RuntimeError("the database is away")
        if attempt in self.voids or payment in self.rows:
            context.abort(grpc.StatusCode.ABORTED, "no row was inserted")
        self.rows[payment] = attempt, b"receipt"
        if request == b"fails last":
            raise RuntimeError("the mailer is away")
        context.set_trailing_metadata([("larkwire-result", attempt)])
        return b"receipt"

    def settle(self, _: bytes, context: Any) -> bytes:
        fields = dict(context.invocation_metadata())
        self.voids.add(fields["larkwire-settle"])
        if row := self.rows.get(fields["larkwire-payment"]):
            context.set_trailing_metadata([("larkwire-result", row[0])])
            return row[1]
        context.set_trailing_metadata([("larkwire-void", fields["larkwire-settle"])])
        return b""


@pytest.fixture
def pay(rig: Rig) -> Iterator[Any]:
    payments = Payments()
    handlers = {"Pay": payments.pay, "Settle": payments.settle}
    methods = {name: grpc.unary_unary_rpc_method_handler(handler) for name, handler in handlers.items()}
    server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("pay.Payments", methods)])
    config = rig.edge_config(f"{HOST}:0", f"h2c://{HOST}:{server.add_insecure_port(f'{HOST}:0')}", "")
    config.write_text(config.read_text() + 'settle_path = "/pay.Payments/Settle"\nsettle_is_grpc = true\n')
    server.start()
    address = f"{HOST}:{rig.listen('edge', f'--config={config}')}"
    credentials = grpc.ssl_channel_credentials(rig.cert.read_bytes())
    fields = [("idempotency-key", "5b0e7c1e-52a4-4c57-9d39-6f0a1d8e2b11"), ("authorization", "Bearer ann")]
    with grpc.secure_channel(address, credentials, [("grpc.enable_http_proxy", 0)]) as channel:
        method = channel.unary_unary("/pay.Payments/Pay")
        # The edge believes the voids of a handler that has named an attempt.
        assert method(b"works", metadata=[("idempotency-key", "the-key-of-an-earlier-ride"), fields[1]]) == b"receipt"
        yield lambda request: method.future(request, metadata=fields)
    server.stop(None)


@pytest.mark.parametrize("request_", [b"works", b"fails last"])
def test_a_call_that_ran_gives_its_receipt_and_so_does_its_retry(pay: Any, request_: bytes) -> None:
    assert [pay(request_).result(), pay(request_).result()] == [b"receipt"] * 2


def test_a_call_that_failed_before_its_row_is_voided_and_its_retry_runs(pay: Any) -> None:
    assert pay(b"fails first").code() == grpc.StatusCode.UNAVAILABLE
    assert pay(b"fails first").result() == b"receipt"


def test_a_refusal_reaches_its_caller_and_leaves_the_key_free(pay: Any) -> None:
    assert pay(b"refuses").code() == grpc.StatusCode.UNAUTHENTICATED
    assert pay(b"works").result() == b"receipt"
