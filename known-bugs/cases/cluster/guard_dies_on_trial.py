#!/usr/bin/env python3
"""A planned switchover, in which one process dies: the new primary's `larkwire-guard follow`, as it starts.
--control leaves it alone."""

import json
import os
import signal
import threading
import urllib.request

from kit import *
from rig import CONTROL, main, retry_all, say


def scenario(rig):
    rig.start_cluster()
    edge, load = loaded(rig)
    winner = (int(rig.command("primary")) + 1) % 3
    request = json.dumps({"leader": f"node{(winner - 1) % 3}", "candidate": f"node{winner}"}).encode()
    url = f"http://{member(rig, (winner - 1) % 3).address(18008)}/switchover"
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    threading.Thread(target=direct.open, args=(url, request), daemon=True).start()
    hooks = wait_for("the hook", lambda: of_node(rig, winner, "follow on_role_change primary"), 30, 0.005)
    if not CONTROL:
        os.kill(hooks[0], signal.SIGKILL)
    ok = resumes(rig, load, f"node{winner} is promoted", 60)
    say(
        "read-only:",
        member(rig, winner).sql("SHOW default_transaction_read_only"),
        "; Patroni's /primary:",
        member(rig, winner).status("primary").get("state"),
    )
    logs(rig)
    if ok:
        load.stop()
        return retry_all(rig, edge, load.confirmed)
    return True


main(scenario)
