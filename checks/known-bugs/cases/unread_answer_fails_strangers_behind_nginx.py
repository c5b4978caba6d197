#!/usr/bin/env python3
"""Right: as in 0.6.0, one client that is slow to read a response fails nobody else's request.

The spool may use 100 MiB. One client POSTs for an export of 60 MB, and does not read it yet. Another asks in HTTP/1.0, as
nginx does, for a chunked page of 1 MB. --control has the first client read its export.
"""

import socket
import ssl
import time

from rig import CONTROL, Backend, Edge, curl, main, reply

PAGE = b"x" * 1_000_000


def answer(request):
    if request.method == "POST":
        return reply(200, bytes(60_000_000))
    return b"HTTP/1.1 200 X\r\ntransfer-encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n" % (len(PAGE), PAGE)


def shows():
    edge = Edge(Backend(answer), top='spool_budget = "100MiB"')
    tcp = socket.create_connection((edge.host, edge.port), source_address=("127.0.0.2", 0))
    slow = ssl.create_default_context(cafile="ca.pem").wrap_socket(tcp, server_hostname="localhost")
    slow.sendall(b"POST /export HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: 1\r\n\r\nq")
    while CONTROL and slow.recv(1 << 20):
        pass
    time.sleep(3)
    answers = [curl(edge.url + "/page", "--http1.0", "--no-alpn") for _ in range(3)]
    print(*[it.text for it in answers], sep="\n")
    return any(it.body != PAGE for it in answers)


main(shows)
