#!/usr/bin/env python3
"""F1424. What a proxy before the backend may have answered leaves a doubt (docs/payments.md).

nginx stands before the backend with `error_page 500 502 503 504 /50x.html`, and that file is missing. The backend charges and
dies. nginx's 404 is stored as the payment's result. --control has the file; --old uses 0.4.0.
"""

import types

from common import *


def shows() -> bool:
    backend, number, stores = Backend(after=lambda _: "drop"), port(), [FOLDER / "ledger.db"]
    if CONTROL:
        (FOLDER / "50x.html").write_text("sorry")
    paths = " ".join(f"{it}_temp_path {FOLDER}/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (config := FOLDER / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {FOLDER}/nginx.pid; error_log stderr crit; events {{}}\n"
        f"http {{ access_log off; {paths} server {{ listen 127.0.0.1:{number};\n"
        f"error_page 500 502 503 504 /50x.html; location = /50x.html {{ root {FOLDER}; }}\n"
        f"location / {{ proxy_pass http://127.0.0.1:{backend.port}; }} }} }}\n"
    )
    start(shutil.which("nginx") or "/usr/sbin/nginx", "-e", "stderr", "-c", config)
    wait_until(lambda: listens(number), "nginx did not listen", 10)
    edge = Edge(
        types.SimpleNamespace(port=number), stores, os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else NEW
    )
    answers = [phone(edge, "ride 5", "--handle", "handle") for _ in range(2)]
    print(*answers, f"charges: {backend.charges['ride 5']}, doubts: {len(doubts(stores))}", sep="\n")
    need(backend.charges["ride 5"] == 1, "one charge")
    return answers[1].status == 404


main(shows)
