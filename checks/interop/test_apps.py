"""Real Django, FastAPI and grpcio backends give the same results through the edge as through nginx."""

import hashlib
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc  # type: ignore[import-untyped]
import pytest
from proxies import Proxies, free_port, is_listening, start_both
from rig import HOST, Rig, run
from traffic import noise
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect
from websockets.typing import Subprotocol

APPS = Path(__file__).with_name("apps")
VERSIONS = ["--http1.1", "--http2", "--http3-only"]


def start_app(rig: Rig, *command: str) -> Proxies:
    port = free_port()
    app = rig.start("app", *[word.format(host=HOST, port=port, apps=APPS) for word in command])
    rig.cleanup.callback(app.wait)
    rig.cleanup.callback(app.terminate)
    rig.wait_until("app", app, lambda: is_listening(port))
    return start_both(rig, port)


def curl(rig: Rig, *flags: object) -> str:
    return run("curl", "--silent", "--show-error", "--globoff", "--cacert", rig.cert, *flags).stdout


def test_a_django_login_with_an_upload_leads_home(rig: Rig) -> None:
    proxies = start_app(rig, "gunicorn", "--chdir={apps}", "--bind={host}:{port}", "django_site")
    photo = rig.folder / "photo"
    photo.write_bytes(noise(3_000_000))
    for port in [proxies.nginx, proxies.edge]:
        for version in VERSIONS:
            jar, site = rig.folder / f"jar{port}{version}", f"https://{HOST}:{port}"
            browser = [version, "--cookie", jar, "--cookie-jar", jar, "--location", f"{site}/login"]
            form = [f"csrfmiddlewaretoken={curl(rig, *browser)}", "user=ann", f"photo=@{photo}"]
            page = curl(rig, *browser, "--header", f"origin: {site}", *[word for it in form for word in ["-F", it]])
            assert page == f"ann\n{hashlib.sha256(photo.read_bytes()).hexdigest()}\n"


def test_fastapi_takes_payments_and_serves_events_and_websockets(rig: Rig) -> None:
    proxies = start_app(rig, "uvicorn", "--app-dir={apps}", "--host={host}", "--port={port}", "fastapi_site:app")
    for port in [proxies.nginx, proxies.edge]:
        site = f"https://{HOST}:{port}"
        for ride, version in enumerate(VERSIONS):
            key = f"idempotency-key: the-key-of-ride-{ride}"
            paid = curl(rig, version, "--json", '{"cents":740}', "--header", key, f"{site}/rides/{ride}/pay")
            assert paid == f'{{"ride":{ride},"cents":740}}'
            events = curl(rig, version, f'{site}/events?lines=["7"]')
            assert events == "".join(f'data: {n} ["7"]\n\n' for n in range(3))
        trust = ssl.create_default_context(cafile=rig.cert)
        with connect(f"wss://{HOST}:{port}/live", ssl=trust, subprotocols=[Subprotocol("rides")], proxy=None) as socket:
            socket.send(noise(500_000))
            assert (socket.subprotocol, socket.recv()) == ("rides", noise(500_000)[::-1])
            with pytest.raises(ConnectionClosed, match="4000 .* arrived"):
                socket.recv()


def quote(request: bytes, context: Any) -> bytes:
    context.set_trailing_metadata([("fare-bin", b"\0\1")])
    if not request:
        context.abort(grpc.StatusCode.NOT_FOUND, "no such ride")
    return request[::-1]


def watch(request: bytes, context: Any) -> Iterator[bytes]:
    time.sleep(40)
    yield from [request] * 3


def chat(requests: Iterator[bytes], context: Any) -> Iterator[bytes]:
    yield from requests


def call_all(rig: Rig, port: int) -> None:
    credentials = grpc.ssl_channel_credentials(rig.cert.read_bytes())
    with grpc.secure_channel(f"{HOST}:{port}", credentials, [("grpc.enable_http_proxy", 0)]) as channel:
        watching = channel.unary_stream("/Rides/Watch")(b"7")
        for size in [1, 3_000_000]:
            reply, call = channel.unary_unary("/Rides/Quote").with_call(noise(size))
            assert reply == noise(size)[::-1] and tuple(call.trailing_metadata()) == (("fare-bin", b"\0\1"),)
        failed = channel.unary_unary("/Rides/Quote").future(b"")
        assert (failed.code(), failed.details()) == (grpc.StatusCode.NOT_FOUND, "no such ride")
        assert channel.unary_unary("/Rides/Other").future(b"").code() == grpc.StatusCode.UNIMPLEMENTED
        messages = [b"%20d" % n for n in range(5000)]
        assert list(channel.stream_stream("/Rides/Chat")(iter(messages))) == messages
        assert list(watching) == [b"7"] * 3


def test_every_kind_of_grpcio_call_works_and_a_stream_may_begin_late(rig: Rig) -> None:
    methods = {
        "Quote": grpc.unary_unary_rpc_method_handler(quote),
        "Watch": grpc.unary_stream_rpc_method_handler(watch),
        "Chat": grpc.stream_stream_rpc_method_handler(chat),
    }
    server = grpc.server(ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler("Rides", methods)])
    proxies = start_both(rig, server.add_insecure_port(f"{HOST}:0"), grpc=True)
    server.start()
    rig.cleanup.callback(server.stop, 0)
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda port: call_all(rig, port), [proxies.nginx, proxies.edge]))
