#!/usr/bin/env python3
"""docs/reference/backends.md: "If a backend refuses the certificate, the request has not run, so the edge ejects that
backend and sends the request to another."

Of two nginx servers with `ssl_verify_client on`, one trusts another root. It ends the handshake, sends tickets, and
answers each request with 400. --control has both trust the edge's root.
"""

import time
from pathlib import Path

from kits.gateway import Gateway
from rig import CONTROL, FOLDER, await_port, curl, main, openssl, port, start


def shows():
    openssl("-keyout other.key -out other.pem -subj /CN=other-ca")
    openssl("-keyout edge.key -out edge.pem -subj /CN=edge -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE")
    roots = {port(): "ca.pem", port(): "ca.pem" if CONTROL else "other.pem"}
    servers = "".join(
        f"server {{ listen 127.0.0.1:{number} ssl; ssl_protocols TLSv1.3; ssl_certificate cert.pem;"
        f" ssl_certificate_key key.pem; ssl_verify_client on; ssl_client_certificate {root}; return 200 ok; }}"
        for number, root in roots.items()
    )
    Path("nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}} http {{ access_log off; {servers} }}"
    )
    await_port(max(roots), start("nginx", "-p", FOLDER, "-c", FOLDER / "nginx.conf"))
    backends = [f"https://127.0.0.1:{number}" for number in roots]
    pool = f'[pool.main]\nbackends = {backends}\nca = "ca.pem"\ncert = "edge.pem"\nkey = "edge.key"\n'
    edge = Gateway(pool + "[[route]]").started()
    statuses = []
    for _ in range(40):
        statuses.append(curl(edge.url, "-d", "a=1").status)
        time.sleep(0.25)
    print("after 5 s, requests get", *statuses[20:])
    return set(statuses[20:]) != {200}


main(shows)
