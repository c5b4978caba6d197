#!/usr/bin/env python3
"""A transfer that moves all the time is ended after 60 s as if it had stalled. It takes about 100 s.

One backend reads a 2.1 MB upload at 25 kB/s. One HTTP/1.1 client reads a download at 12 kB/s, as an audio player does.
Both have small receive buffers, so their TCP acknowledges new data every few seconds. With --control both are ten times
as fast, and the upload ten times as large, so that they last as long.
"""

from rig import *

FACTOR = 10 if CONTROL else 1


def read_slowly(read, rate, seconds):
    began, total = time.monotonic(), 0
    while time.monotonic() - began < seconds and (data := read(total)):
        total += len(data)
        time.sleep(max(0, began + total / rate - time.monotonic()))
    return total


def case():
    size, cut = 2_100_000 * FACTOR, []

    def answer(request):
        if request.method == "PUT":
            total = read_slowly(lambda total: request.stream.read(min(4096, size - total)), 25_000 * FACTOR, 200)
            return reply(200, b"%d" % total)
        began = time.monotonic()
        try:
            request.peer.sendall(reply(200, bytes(60_000_000)))
        except OSError:
            cut.append(round(time.monotonic() - began))

    backend = Backend(answer, reads_body=False)
    backend.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    edge, uploads = Edge(backend), []
    (TEMP / "upload").write_bytes(bytes(size))
    upload = background(lambda: uploads.append(curl(edge.url + "/import", "-T", TEMP / "upload", timeout=200)))

    tcp = socket.socket()
    tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    tcp.connect(("127.0.0.1", edge.port))
    player = ssl.create_default_context(cafile=CA).wrap_socket(tcp, server_hostname="localhost")
    player.sendall(b"GET /audio HTTP/1.1\r\nhost: localhost\r\n\r\n")
    total = read_slowly(lambda _: player.recv(4096), 12_000 * FACTOR, 80)
    was_cut = list(cut)
    player.close()
    upload.join()
    print(
        f"The download: {total} bytes read in 80 s. "
        + (f"The edge ended it at {was_cut[0]} s" if was_cut else "It goes on")
    )
    print(f"The upload: {uploads[0].text}, after {uploads[0].seconds:.0f} s")
    return bool(was_cut) or uploads[0].status != 200


main(case)
