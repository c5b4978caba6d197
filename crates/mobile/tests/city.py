"""Runs a command against the example app's backends: city.py LARKWIRE FOLDER COMMAND...

They are an HTTP server and grpcio, behind two edges with one ledger. The command finds the edges in $EDGES, the same
behind `city` links in $LINKS, their authority in $ROOT_PEM, and the HTTP server itself in $BACKEND.
It needs ride_pb2 on its path, which protoc makes from example/ride.proto.
"""

import hashlib
import json
import os
import subprocess
import sys
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import grpc
from live_edge import NEW, NEW_LEAF, Server, openssl, serving
from ride_pb2 import Position, RideId

CONFIG = """
listen = "127.0.0.1:0"
admin = "127.0.0.1:0"
cert = "cert.pem"
key = "key.pem"
ledger = "ledger.db"
workers = 1
pool.api.backends = ["http://127.0.0.1:{api}"]
pool.grpc.backends = ["h2c://127.0.0.1:{grpc}"]
route = [
    {{ path = "/", pool = "api" }},
    {{ path = "/rides", pool = "api", require_key = true, refused_statuses = [] }},
    {{ path = "/payments", pool = "api", require_key = true, refused_statuses = [] }},
    {{ path = "/trips", pool = "api", require_key = true, refused_statuses = [401] }},
    {{ path = "/ride.Rides", pool = "grpc" }},
    {{ path = "/test.Kinds", pool = "grpc" }},
]
"""

records = defaultdict(list)
changed = threading.Condition()
edges = []


def record(name, entry):
    with changed:
        records[name].append(entry)
        changed.notify_all()
        return len(records[name])


class Api(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        action, _, name = self.path[1:].partition("/")
        if action == "offers":
            self.send_offers()
        elif action == "offer":
            self.answer(b"%d" % record("offers", name))
        elif action == "tiles":
            self.answer((self.path.encode() * 20_000)[:20_000])
        elif action == "kill":
            edges[int(name)].kill()
            self.answer(b"%d" % edges[int(name)].wait())
        else:
            self.answer("\n".join(map(str, records[name])).encode())

    def do_PUT(self):
        action = self.path.split("/")[1]
        body = self.rfile.read(int(self.headers["content-length"] or 0))
        if action == "trips" and not self.has_token():
            self.answer(b"", 401)
        elif action == "trips":
            self.answer(b"%d" % record("trips", body.decode()))
        elif action == "rides":
            self.answer(json.dumps({"id": str(record("rides", "booked"))}).encode())
        elif action == "payments":
            cents = json.loads(body)["cents"]
            self.answer(json.dumps({"number": record("payments", cents), "cents": cents}).encode())
        else:
            record(action, int(body) if action == "positions" else hashlib.sha256(body).hexdigest())
            self.answer(b"{}")

    def do_POST(self):
        self.do_PUT()

    def has_token(self):
        return self.headers["authorization"] == "Bearer renewed"

    def send_offers(self):
        """The mailbox is the list of offers, and an offer's ID is its place there."""
        if not self.has_token():
            return self.answer(b"", 401)
        told = int(self.headers["last-event-id"] or 0)
        self.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\nconnection: close\r\n\r\n")
        while True:
            with changed:
                while len(records["offers"]) == told:
                    changed.wait()
            told += 1
            self.wfile.write(f"id: {told}\nevent: offer\ndata: {records['offers'][told - 1]}\n\n".encode())

    def answer(self, body, status=200):
        self.send_response(status)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format, *args):
        pass


def follow(name, context):
    """The last position so far, and all later ones."""
    told = max(len(records[name]) - 1, 0)
    record("streams", name)
    while context.is_active():
        with changed:
            if len(records[name]) == told:
                changed.wait(1)
            fresh = records[name][told:]
        told += len(fresh)
        yield from (Position(metres=metres) for metres in fresh)


def share(positions, context):
    def listen():
        with suppress(grpc.RpcError):
            for position in positions:
                record("rider", position.metres)

    threading.Thread(target=listen, daemon=True).start()
    return follow("positions", context)


def watch(_ride, context):
    return follow("rider", context)


def obey(message, context):
    """Echoes a message, after doing what it says."""
    order, _, name = message[:100].decode("latin-1").partition(" ")
    context.set_trailing_metadata([pair for pair in context.invocation_metadata() if pair[0].startswith("x-echo")])
    if order == "fail":
        context.abort(grpc.StatusCode.FAILED_PRECONDITION, "no café + 100%")
    elif order == "count":
        record(name, "ran")
    elif order == "abort":
        record(name, "ran")
        context.send_initial_metadata([])
        context.abort(grpc.StatusCode.ABORTED, "try again")
    elif order == "deadline":
        return b"%d" % context.time_remaining()
    elif order == "hang":
        ended = threading.Event()
        record(name, "began")
        if context.add_callback(ended.set):
            ended.wait()
        record(name, "ended")
    return message


def split(message, context):
    return both(message.split(b","), context)


def both(messages, context):
    return (obey(message, context) for message in messages)


def join(messages, context):
    return b",".join(both(messages, context))


def grpc_server():
    rides = {
        "Share": grpc.stream_stream_rpc_method_handler(share, Position.FromString, Position.SerializeToString),
        "Watch": grpc.unary_stream_rpc_method_handler(watch, RideId.FromString, Position.SerializeToString),
    }
    kinds = {
        "One": grpc.unary_unary_rpc_method_handler(obey),
        "Split": grpc.unary_stream_rpc_method_handler(split),
        "Join": grpc.stream_unary_rpc_method_handler(join),
        "Both": grpc.stream_stream_rpc_method_handler(both),
    }
    services = {"ride.Rides": rides, "test.Kinds": kinds}
    return grpc.server(ThreadPoolExecutor(512), [grpc.method_handlers_generic_handler(*it) for it in services.items()])


def main(larkwire, folder_name, *command):
    folder = Path(folder_name)
    openssl(folder, f"{NEW} -keyout ca.key -out ca.pem -subj /CN=authority")
    openssl(folder, NEW_LEAF.replace("api.test", "api.example.com"))
    api = Server(("127.0.0.1", 0), Api)
    threading.Thread(target=api.serve_forever, daemon=True).start()
    streams = grpc_server()
    config = folder / "edge.toml"
    config.write_text(CONFIG.format(api=api.server_port, grpc=streams.add_insecure_port("127.0.0.1:0")))
    streams.start()
    with ExitStack() as running:
        running.callback(streams.stop, 0)
        addresses, links = [], []
        for _ in range(2):
            address, edge = running.enter_context(serving(larkwire, "edge", "--config", str(config)))
            link = serving(
                larkwire, "link", "--listen", "127.0.0.1:0", "--to", address, "--link", "city", "--workers", "1"
            )
            edges.append(edge)
            addresses.append(address)
            links.append(running.enter_context(link)[0])
        environment = {
            **os.environ,
            "EDGES": ",".join(addresses),
            "LINKS": ",".join(links),
            "ROOT_PEM": (folder / "ca.pem").read_text(),
            "BACKEND": f"http://127.0.0.1:{api.server_port}",
        }
        return subprocess.run(command, env=environment, timeout=600, check=False).returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
