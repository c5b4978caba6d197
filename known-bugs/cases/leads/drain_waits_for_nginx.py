#!/usr/bin/env python3
"""nginx has answered one POST of 3 bytes over HTTP/2. The idle edge then takes 30 s to stop.

--control sends a GET.
"""

from common import *


def shows():
    folders = "".join(f"{it}_temp_path {FOLDER};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"server {{ listen 127.0.0.1:{(number := port())}; http2 on; return 200 ok; }}"
    (settings := FOLDER / "nginx.conf").write_text(
        f"daemon off; master_process off; user root; pid {FOLDER}/pid; events {{}} http {{ access_log off; {folders} {server} }}"
    )
    start(os.environ["PEERS"] + "/nginx", "-e", "stderr", "-c", settings)
    wait_until(lambda: command("curl", f"http://127.0.0.1:{number}").code == 0, "nginx did not start")
    edge = Edge(f"h2c://127.0.0.1:{number}")
    need(curl(edge.url + "/", *["-d", "abc"] * (not CONTROL)).status == 200, "no answer")
    return drain_seconds(edge) > 20


main(shows)
