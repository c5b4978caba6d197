#!/usr/bin/env python3
"""Once a shard's identity has ever changed, an edge that starts while that shard is down takes itself for another ledger's.

Two plain PostgreSQL servers are the shards. Shard 1's identity is changed, as after a restore, and all is well. Later shard 1 is
down for a while, and the edge is restarted meanwhile. Payments that got a 401 are resumed with a fresh token: those prepared
before the outage while it lasts, and those prepared during it after it has ended. All of them are on the healthy shard.

--control leaves out the earlier change of identity.
"""

import os
import subprocess
import time

from rig import CONTROL, CannotRun, Edge, Server, main, new_key, say


def scenario(rig):
    shards = [Server(rig, name) for name in ("shard0", "shard1")]
    ledger = " ".join(shard.url for shard in shards)
    edge = Edge(rig, ledger)
    edge.pay_until_answered(new_key())

    def larkwire(*words):
        env = {**os.environ, "LARKWIRE_LEDGER": ledger, "NO_PROXY": "*"}
        result = subprocess.run([rig.larkwire, *map(str, words)], check=False, env=env, text=True, capture_output=True)
        return result.returncode, (result.stdout + result.stderr).strip()

    def pay(handle, token, *flags):
        where = ["--ca", rig.folder / "cert.pem", f"https://127.0.0.1:{edge.port}/pay", "--handle", rig.folder / handle]
        return larkwire(
            "request", *where, "-d", "amount=5", "-H", f"authorization: Bearer {token}", "--timeout", 3, *flags
        )

    def prepare(names):
        if any(pay(name, "expired") != (0, "log in again") for name in names):
            raise CannotRun("a payment did not get its 401")
        return names

    if not CONTROL:
        larkwire("ledger", "identity", "--change", "--shard", 1)
        larkwire("ledger", "identity", "--accept-loss")
        time.sleep(4)
    before = prepare([f"before{index}" for index in range(12)])
    shards[1].run("pg_ctl", "stop", "-m", "fast")
    time.sleep(6)
    with_answers = [name for name in before if "absent" in pay(name, "fresh", "--status")[1].lower()]
    edge.stop()
    edge.start()
    say(f"shard 1 is down, and the edge is restarted; {len(with_answers)} of the handles are on shard 0")
    results = [pay(name, "fresh") for name in with_answers]
    during = prepare([f"during{index}" for index in range(4)])
    shards[1].start()
    time.sleep(4)
    say("shard 1 is back")
    later = [pay(name, "fresh") for name in during]
    for what, answers in (
        ("from before the outage, resumed in it", results),
        ("from the outage, resumed after it", later),
    ):
        say(f"handles {what}: {sum(code == 0 for code, _ in answers)} of {len(answers)} ran")
        print("       ", *answers[:1])
    return any(code for code, _ in results + later)


main(scenario)
