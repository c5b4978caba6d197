#!/usr/bin/env python3
"""Right: rotating the secret by the runbook costs no ticket, also on edges that have no `secret_file` yet.

The runbook then says to "use the file of their `key` in the place of `secret-1`". --control starts with a secret-1.
"""

import os
import socket
import ssl
import time

from kits.operators import put, reload
from rig import CA, CONTROL, Backend, Edge, main, need

FIRST = "secret-1" if CONTROL else "key.pem"
STEPS = {
    2: f'secret_file = "{FIRST}"\nold_secret_file = "secret-2"',
    3: f'secret_file = "secret-2"\nold_secret_file = "{FIRST}"',
}


def shows():
    put("secret-1", os.urandom(32))
    put("secret-2", os.urandom(32))
    start = 'secret_file = "secret-1"' if CONTROL else "# no secret"
    edge = Edge(Backend(), top=start)
    settings, context = edge.config.read_text(), ssl.create_default_context(cafile=CA)

    def visit(session=None):
        with context.wrap_socket(
            socket.create_connection((edge.host, edge.port)), server_hostname="localhost", session=session
        ) as peer:
            peer.sendall(b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\n")
            need(peer.recv(4096).startswith(b"HTTP/1.1 200"), "a response")
            return peer.session, peer.session_reused

    need(visit(visit()[0])[1], "a ticket is resumed before the rotation")
    lost = []
    for step, secrets in STEPS.items():
        ticket, _ = visit()
        put(edge.config.name, settings.replace(start, secrets))
        need(reload(edge) == 0, "the reload")
        time.sleep(1)
        print(f"after step {step}, the ticket from before it is resumed:", resumed := visit(ticket)[1])
        lost += [] if resumed else [step]
    return lost


main(shows)
