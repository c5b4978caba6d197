"""A real OpenTelemetry collector, Rotel, reads the edge's spans."""

import re
import socket
import subprocess
from dataclasses import dataclass
from importlib.resources import files

from mirror import Mirror
from proxies import free_port, is_listening
from rig import HOST, Rig, run

TRACE, PARENT = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"
DROPPED = "larkwire_spans_dropped_total"


@dataclass
class Span:
    trace: str
    parent: str
    id: str
    name: str
    kind: str
    start: int
    end: int
    attributes: dict[str, str]


def collector(rig: Rig, port: int) -> subprocess.Popen[bytes]:
    ports = [f"--otlp-http-endpoint={HOST}:{port}", f"--otlp-grpc-endpoint={HOST}:{free_port()}"]
    printing = ["--exporter=blackhole", "--debug-log=traces", "--debug-log-verbosity=detailed", "--disable-batching"]
    process = rig.start("collector", files("rotel") / "rotel-agent", "start", *ports, *printing)
    rig.wait_until("collector", process, lambda: is_listening(port))
    return process


def spans(rig: Rig) -> list[Span]:
    """Those that the collector has printed."""
    form = r"Trace ID +: (\w+)\n +Parent ID +: (\w*)\n +ID +: (\w+)\n +Name +: (.*)\n +Kind +: SPAN_KIND_(\w+)\n"
    found = re.findall(form + r"Start time: (\d+)\nEnd time: (\d+)\n((?:(?!Span #).*\n)*)", rig.log("collector"))
    return [
        Span(trace, parent, id, name, kind, int(start), int(end), dict(re.findall(r"-> (\S+): \w+\((.*)\)", rest)))
        for trace, parent, id, name, kind, start, end, rest in found
    ]


def start_edge(rig: Rig, backend: int, collector: int) -> tuple[subprocess.Popen[bytes], str, str]:
    """Gives the edge, its URL and that of its metrics."""
    settings = f"send_request_id = true\notlp.endpoint = 'http://{HOST}:{collector}'"
    config = rig.edge_config(f"{HOST}:0", f"http://{HOST}:{backend}", settings)
    edge = rig.start("edge", "larkwire", "edge", f"--config={config}")
    form = r"listening on (\S+) admin (\S+)\n"
    rig.wait_until("edge", edge, lambda: re.search(form, rig.log("edge")))
    address, admin = re.findall(form, rig.log("edge"))[0]
    return edge, f"https://{address}", f"http://{admin}/metrics"


def ask(rig: Rig, url: str, *flags: str) -> str:
    return run("larkwire", "request", url, f"--ca={rig.cert}", "--http3-only", *flags).stdout


def test_a_payment_joins_its_clients_trace_with_a_span_for_each_step(rig: Rig) -> None:
    port = free_port()
    process = collector(rig, port)
    with socket.create_server((HOST, 0)) as backend:
        edge, url, _ = start_edge(rig, backend.getsockname()[1], port)
        headers = [f"traceparent: 00-{TRACE}-{PARENT}-01", "idempotency-key: 0123456789abcdef", "authorization: ann"]
        flags = ["--http3-only", *(f"-H{header}" for header in headers)]
        phone = rig.start("phone", "larkwire", "request", f"{url}/pay?card=7", f"--ca={rig.cert}", "-d10 EUR", *flags)
        request = b""
        while not request.startswith(b"POST"):
            connection = rig.cleanup.enter_context(backend.accept()[0])
            request = connection.recv(65536)
            connection.sendall(b"HTTP/1.1 201 \r\ncontent-length: 4\r\nconnection: close\r\n\r\npaid")
            connection.shutdown(socket.SHUT_WR)
        assert phone.wait() == 0
    # An edge that stops first sends what it has.
    edge.terminate()
    assert edge.wait() == 0
    rig.wait_until("collector", process, lambda: "status_code: Int(201)" in rig.log("collector"))

    (server,) = [span for span in spans(rig) if span.trace == TRACE and span.kind == "SERVER"]
    steps = [span for span in spans(rig) if span.parent == server.id]
    assert (server.name, server.parent) == ("POST /", PARENT)
    assert [span.name for span in steps] == ["queue", "claim", "backend", "store", "delivery"]
    times = [time for span in steps for time in (span.start, span.end)]
    assert times == sorted(times) and (server.start, server.end) == (times[0], times[-1])
    assert f"\r\ntraceparent: 00-{TRACE}-{steps[2].id}-01\r\n".encode() in request
    assert f"\r\nx-request-id: {server.attributes['larkwire.request_id']}\r\n".encode() in request
    assert (server.attributes["http.response.status_code"], server.attributes["url.path"]) == ("201", "/pay")
    assert "service.name: Str(larkwire-edge)" in rig.log("collector") and "card=7" not in rig.log("collector")


def test_an_absent_collector_costs_only_spans_and_an_unsampled_trace_gets_none(rig: Rig, mirror: Mirror) -> None:
    port = free_port()
    edge, url, metrics = start_edge(rig, mirror.server_port, port)
    assert ask(rig, f"{url}/lost").startswith("/lost")
    rig.wait_until("edge", edge, lambda: f"\n{DROPPED} 1\n" in run("curl", "--noproxy", "*", metrics).stdout)

    process = collector(rig, port)
    ask(rig, f"{url}/unsampled", f"-Htraceparent: 00-{TRACE}-{PARENT}-00")
    ask(rig, f"{url}/new", "-Htraceparent: not one")
    rig.wait_until("collector", process, lambda: "Str(/new)" in rig.log("collector"))
    (server,) = [span for span in spans(rig) if span.kind == "SERVER"]
    assert server.parent == "" and server.trace != TRACE
