#!/usr/bin/env python3
"""Phones on HTTP/2 each hold an event stream that ticks every second, until the edge's budget takes no more. They all lose
their signal (a black-hole route for their address, in a private network namespace). 100 s later a new phone connects.
--control: the phones close their connections.  --http1: HTTP/1.1.  WAIT=seconds.  Needs `unshare -n` and `ip`."""

import contextlib

import rig
from rig import *

BACKEND = """let open = 0; require('http').createServer((q, s) => { if (q.url != '/events') return s.end('' + open);
  s.writeHead(200, { 'content-type': 'text/event-stream' }); s.write('data: hello\\n\\n'); open++;
  const t = setInterval(() => s.write('data: tick\\n\\n'), 1000); s.on('close', () => { open--; clearInterval(t) }) }).listen(+process.argv[1], '127.0.0.1')"""


def from_phone(number, alpn, **_):
    context = ssl.create_default_context(cafile=CA)
    context.set_alpn_protocols([alpn])
    return context.wrap_socket(
        socket.create_connection(("127.0.0.1", number), 10, ("127.0.0.2", 0)), server_hostname="localhost"
    )


def test():
    number = port()
    start("node", "-e", BACKEND, number)
    await_port(number)
    edge, peers = Edge(f"http://127.0.0.1:{number}", 'memory_budget = "64MiB"'), []
    rig.tls = from_phone
    with contextlib.suppress(OSError):
        while len(peers) < 1000:
            if "--http1" in sys.argv:
                peer = from_phone(edge.port, "http/1.1")
                peer.sendall(b"GET /events HTTP/1.1\r\nhost: localhost\r\n\r\n")
                peer.recv(999)
            else:
                phone = Http2(edge.port)
                peer = phone.peer
                peer.sendall(phone.head("GET", "/events"))
                while not phone.status:
                    assert phone.read()
            peers.append(peer)
    assert 50 < len(peers) < 1000
    if CONTROL:
        [peer.close() for peer in peers]
    else:
        subprocess.run(["ip", "route", "add", "blackhole", "127.0.0.2/32", "table", "local"], check=True)
    began, wait = time.time(), int(os.environ.get("WAIT", 100))
    while True:
        time.sleep(15)
        streams = int(
            http1(0, b"GET / HTTP/1.1\r\nhost: a\r\n\r\n", socket.create_connection(("127.0.0.1", number)))[1]
        )
        code, said, _ = edge.ask("/", "--timeout", "3")
        print(
            f"{time.time() - began:.0f} s after {len(peers)} phones went: the backend still feeds {streams} streams; a new phone: exit {code}, {said[:120]}",
            flush=True,
        )
        if not streams or time.time() - began > wait:
            return streams > 0 or code != 0


# The route must not outlive the case, so it has a network of its own however it is started.
if "IN_OWN_NS" not in os.environ:
    inside = ["sh", "-c", 'ip link set lo up && exec "$@"', "ns", sys.executable, *sys.argv]
    os.execvpe("unshare", ["unshare", "-n", *inside], {**os.environ, "IN_OWN_NS": "1"})
main(test)
