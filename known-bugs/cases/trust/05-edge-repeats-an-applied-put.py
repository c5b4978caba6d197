#!/usr/bin/env python3
"""The edge sends a PUT or DELETE again after a broken backend connection, and passes on the copy's answer as the only one.

(a) A backend process applies a conditional PUT, or a DELETE, and is killed before it answers. curl gets a plain 412 or 404.
(b) A proxy between edge and backend drops one connection while the handler of PUT v1 waits for 1.5 s. The copy is confirmed,
    PUT v2 is confirmed, and then the first copy writes v1.
--control leaves out the kill and the cut. The client is curl, which repeats nothing.
"""

import contextlib
import sys

from common import *

BACKEND = """
import http.server, os, pathlib, signal, sys, time
folder = pathlib.Path(sys.argv[2])
def once(name):
    try:
        return (folder / name).unlink() or True
    except FileNotFoundError:
        return False
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def answer(self, status):
        self.send_response(status), self.send_header("content-length", "0"), self.end_headers()
    def do_OPTIONS(self): self.answer(200)
    def do_PUT(self):
        value, file = self.rfile.read(int(self.headers["content-length"])), folder / self.path[1:]
        if once("slow"):
            (folder / "waiting").touch(), time.sleep(1.5)
        if self.headers["if-match"] not in (None, '"%s"' % file.read_text()):
            return self.answer(412)
        file.write_bytes(value), self.applied()
    def do_DELETE(self): self.applied() if once(self.path[1:]) else self.answer(404)
    def applied(self):
        if once("crash"):
            os.kill(os.getpid(), signal.SIGKILL)
        self.answer(200)
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
"""


def backend():
    start(sys.executable, script("backend.py", BACKEND), number := port(), FOLDER, stderr=subprocess.DEVNULL)
    listening(number)
    return number


def proxy(target):
    listener = socket.create_server(("127.0.0.1", number := port()))
    carriers = []

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                carriers.extend([source] if data.startswith(b"PUT") else [])
                sink.sendall(data)

    def accept():
        while True:
            pair = [listener.accept()[0], socket.create_connection(("127.0.0.1", target))]
            for ends in (pair, pair[::-1]):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return number, carriers


def shows():
    wrong = False
    for flags, is_applied in [
        (["-X", "PUT", "-H", 'if-match: "100"', "-d", "150"], lambda: (FOLDER / "item").read_text() == "150"),
        (["-X", "DELETE"], lambda: not (FOLDER / "item").exists()),
    ]:
        edge = Edge([f"http://127.0.0.1:{backend()}" for _ in range(4)])
        script("item", "100"), CONTROL or script("crash", "")
        got = curl(edge.url + "/item", *flags)
        need(is_applied(), "it was not applied")
        print(f"(a) {flags[1]} was applied, and the client got: {got.text}")
        wrong |= got.status in (404, 412) and got.verdict is None

    number, carriers = proxy(backend())
    edge = Edge(f"http://127.0.0.1:{number}")

    def cut():
        while not (FOLDER / "waiting").exists():
            time.sleep(0.01)
        carriers[0].shutdown(socket.SHUT_RDWR)

    script("item", "v0"), script("slow", ""), CONTROL or threading.Thread(target=cut, daemon=True).start()
    statuses = [curl(edge.url + "/item", "-X", "PUT", "-d", value).status for value in ("v1", "v2")]
    time.sleep(2)
    print(f"(b) PUT v1 and then PUT v2 got {statuses}, and the backend ends with {(FOLDER / 'item').read_text()}")
    return wrong or statuses == [200, 200] and (FOLDER / "item").read_text() != "v2"


main(shows)
