#!/usr/bin/env python3
"""Nodes 0 and 2 are upgraded. The primary, node 0, hangs. Node 1, of 0.2.0, is promoted
and killed unheard. Node 0 goes on and confirms payments, which node 2 has too. Node 1 returns and is upgraded. Node 0 then loses its disk.
Only one report is past node 1's fork, so node 1 is elected.

--control: node 1 is killed just before its promotion."""

from twins import *


def case():
    url = up_on_0_2_0()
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
    slow_the_promotion()
    after(lambda: cluster("pause", 0), 1, "larkwire-guard: leading")
    cluster("pause", 2)
    if not CONTROL:
        after(GO.touch, 1, "ready to accept connections")
    cluster("kill", 1), cluster("forget", "leader")  # Its lease would run out in 20 s.
    after(lambda: cluster("resume", 0), 0, "I am (node0), the leader with the lock")
    after(lambda: cluster("resume", 2), 0, "quorum to 0 of 1 (node2)")
    set_priority(0, 1), (FOLDER / "node1/conf/3.yml").unlink(), set_priority(2, 1), pays()
    paid = [it for it in (key() for _ in range(20)) if edge.pay(it).status == 201]
    need(paid, "no payment was confirmed")
    before = settled(url)
    after(lambda: cluster("start", 1), 1, "ready to accept read-only")
    time.sleep(12)
    cluster("upgrade", 1), time.sleep(12)
    edge.stop(), cluster("kill", 0), cluster("wipe", 0), time.sleep(30), cluster("start", 0)
    deadline = time.monotonic() + 40
    while not (now := settled(url)) and time.monotonic() < deadline:
        time.sleep(1)
    for node in range(3):
        print(node, *[it[:300] for it in log(node).splitlines() if "larkwire-guard:" in it][-4:], sep="\n    ")
    say(f"{before} rows before; primary: {cluster('primary') or 'none'}, with {now}")
    return 0 < now < before


main(case)
