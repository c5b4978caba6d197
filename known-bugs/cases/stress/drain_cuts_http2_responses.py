#!/usr/bin/env python3
"""curl fetches 100 tiles of 30 KB over HTTP/2 on a 1.2 Mbit/s link, which takes 20 s. A drain begins after 1 s.
`drain_timeout` is 30 s, but the edge exits after 10 s, and dozens of tiles fail.

With `--own` the client is `larkwire request`, with one download of 1.5 MB at half that rate. That fails in most runs.
The control does not drain.
"""

from rig import *

CURL = "--own" not in sys.argv
RATE = 150_000 if CURL else 75_000


def relay(listener, to):
    """A slow downlink. Like a real link, it holds little and passes on the end of a connection."""

    def carry(source, sink, rate):
        try:
            while data := source.recv(4096):
                sink.sendall(data)
                time.sleep(len(data) / rate)
        except OSError:
            pass
        if rate == RATE:
            sink.shutdown(socket.SHUT_RDWR)

    client, server = listener.accept()[0], socket.socket()
    listener.close()
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    server.connect(("127.0.0.1", to))
    threading.Thread(target=carry, args=(client, server, 1e9), daemon=True).start()
    carry(server, client, RATE)


def test():
    edge, number = Edge(backend()), port()
    threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", number)), edge.port), daemon=True).start()
    url, began, out = f"https://127.0.0.1:{number}", time.monotonic(), pathlib.Path(CA).with_name("out")
    words = [
        "curl",
        "--no-progress-meter",
        "--noproxy",
        "*",
        "--cacert",
        CA,
        "--http2",
        "-Z",
        "--parallel-max",
        100,
        url + "/bytes/30000?[1-100]",
    ]
    words = words if CURL else [os.environ["LARKWIRE"], "request", url + "/bytes/1500000", "--ca", CA]
    client = start(*words, stdout=out.open("w"), stderr=subprocess.PIPE, text=True)
    while not out.stat().st_size and client.poll() is None:
        time.sleep(0.1)
    time.sleep(1)
    if not CONTROL:
        signalled = time.monotonic()
        edge.process.terminate(), edge.process.wait(40)
        print(f"the edge exited {time.monotonic() - signalled:.1f} s after SIGTERM")
    error = client.communicate(timeout=90)[1].strip().splitlines()
    print(
        f"exit {client.returncode} after {time.monotonic() - began:.0f} s, with {out.stat().st_size} bytes; {len(error)} errors",
        *error[-1:],
    )
    return client.returncode != 0


main(test)
