#!/usr/bin/env python3
"""A payment that ran can be given its receipt, also if a proxy before its backend has answered 502 for it.

nginx stands between the edge and the app, which charges and then dies with no answer. The operator finds the charge, and settles it.
The route has default settings. --control leaves nginx out.
"""

import pathlib
import shutil
import types

from common import (
    CONTROL,
    FOLDER,
    Backend,
    Edge,
    doubts,
    key,
    ledger,
    listens,
    main,
    need,
    phone,
    port,
    start,
    wait_until,
)


def shows():
    backend, stores, name = Backend(after=lambda _: "drop"), [FOLDER / "ledger.db"], key()
    sidecar = types.SimpleNamespace(port=port())
    paths = " ".join(
        f"{kind}_temp_path {FOLDER}/{kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    (config := FOLDER / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {FOLDER}/nginx.pid; error_log stderr crit; events {{}}\nhttp {{ access_log off; {paths}\n"
        f"server {{ listen 127.0.0.1:{sidecar.port}; location / {{ proxy_pass http://127.0.0.1:{backend.port}; }} }} }}\n"
    )
    start(shutil.which("nginx") or "/usr/sbin/nginx", "-e", "stderr", "-c", config)
    wait_until(lambda: listens(sidecar.port), "nginx did not listen", 10)
    edge = Edge(backend if CONTROL else sidecar, stores, routes="[[route]]\n")
    words = ["ride", "--handle", "handle", "-H", f"idempotency-key: {name}"]
    print("first:", phone(edge, *words), "\ndoubts:", len(doubts(stores)))
    need(backend.charges["ride"] == 1, "one charge")
    pathlib.Path("receipt").write_text("paid")
    print(ledger(stores, "resolve", name, "--ran", "--status", "201", "--body", "receipt", check=False).text)
    print("resumed:", resumed := phone(edge, *words))
    return resumed.status != 201


main(shows)
