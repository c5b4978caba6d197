#!/usr/bin/env python3
"""As F317, but the live timeline 2 grows past the twin's end, and the lead moves once more, to timeline 3, before node 1 returns.
Node 1 then neither takes a copy nor is rewound. It restarts every 15 s, and never streams.

--control: the lead does not move again."""

from twins import *


def case():
    url = up_on_0_2_0()
    cluster("upgrade", 1), cluster("healthy", "--wait", 90)
    set_priority(0, 3), set_priority(1, 2), time.sleep(3)  # So that node 1 wins the race for the key.
    edge = Edge(Backend(), [url])

    def pays():
        until(lambda: edge.pay(key()).status == 201, 60, "a payment")

    pays()
    slow_the_promotion()
    after(lambda: cluster("pause", 0), 1, "larkwire-guard: leading")
    cluster("pause", 2)
    after(GO.touch, 1, "taking no commit until")
    cluster("kill", 1), cluster("forget", "leader")  # Its lease would run out in 20 s.
    after(lambda: cluster("resume", 0), 0, "I am (node0), the leader with the lock")
    after(lambda: cluster("resume", 2), 0, "quorum to 0 of 1 (node2)")
    set_priority(0, 1), pays()
    time.sleep(3)
    after(lambda: cluster("switchover", 2), 2, "selected new timeline ID: 2")
    pays()
    confirmed = sum(edge.pay(key()).status == 201 for _ in range(20))
    need(confirmed, "no payment was confirmed")
    for _ in range(3):
        switch_wal(2), pays()
    if not CONTROL:
        time.sleep(3), after(lambda: cluster("switchover", 0), 0, "selected new timeline ID: 3"), pays()
    cluster("start", 1)
    return subprocess.run([TOOLS / "cluster", FOLDER, "healthy", "--wait", "70"], check=False).returncode != 0


main(case)
