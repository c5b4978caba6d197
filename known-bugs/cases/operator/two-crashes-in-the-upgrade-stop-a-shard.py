#!/usr/bin/env python3
"""Nodes 0 and 2 are upgraded. The primary, node 0, has a commit that nobody else has, and is killed. Node 1, of 0.2.0, rightly wins,
and is killed just after its promotion. Both restart with their disks. Node 0 takes the key, and node 2 streams its unconfirmed tail. Two nodes are now
past node 1's fork, so no primary is ever elected. Nothing was confirmed there.

--control: node 0 stays down until node 1 is back."""

from twins import *


def case():
    url = up_on_0_2_0(is_direct=False)
    for node in (2, 0):
        cluster("upgrade", node), cluster("healthy", "--wait", 90)
    (
        set_priority(0, 3),
        set_priority(1, 2),
        set_priority(2, 0),
        time.sleep(3),
    )  # So that node 1 wins the race for the key.
    until(lambda: cluster("primary") == "0", 60, "node 0 to take the lead back"), time.sleep(8)
    edge = Edge(Backend(), [url])

    def pays():
        until(lambda: edge.pay(key()).status == 201, 60, "a payment")

    pays()
    before, seen = settled(url), len(log(1))
    senders = subprocess.check_output(
        ["psql", "-XAtc", "SELECT pid FROM pg_stat_replication", admin(0)], text=True, env=ENV
    ).split()
    [os.kill(int(pid), signal.SIGSTOP) for pid in senders]  # As a stalled link would.
    threading.Thread(target=edge.pay, args=[key()], daemon=True).start()
    time.sleep(1.5), cluster("kill", 0)
    until(lambda: "larkwire-guard: leading" in log(1)[seen:], 60, "node 1 to win")
    cluster("cut", 1)
    until(lambda: "ready to accept connections" in log(1)[seen:], 20, "its promotion")
    cluster("kill", 1), cluster("heal", 1), say("node 1 was promoted and killed")
    if not CONTROL:
        seen = len(log(0)), len(log(2))
        cluster("start", 0)
        until(lambda: any("no proof yet" in log(n)[at:] for n, at in zip((0, 2), seen)), 60, "an election")
        time.sleep(4)
    cluster("start", 1), time.sleep(5)
    if CONTROL:
        cluster("start", 0)
    deadline = time.monotonic() + 50
    while not (now := settled(url)) and time.monotonic() < deadline:
        time.sleep(1)
    for node in range(3):
        print(node, *[it[:400] for it in log(node).splitlines() if "larkwire-guard:" in it][-4:], sep="\n    ")
    say(f"{before} rows before; primary: {cluster('primary') or 'none'}, with {now}")
    return now < before


main(case)
