#!/usr/bin/env python3
"""An outbox is backed up with hard links, and the backup is made read-only. The app, which is not root, can then neither
send nor remove its entries. 0.6.0 sends them.

--control: the backup is left writable.
"""

from rig import CA, CONTROL, LARKWIRE, Edge, command, main, run, till

# As any user but root, it must obey a file's mode.
APP = ["setpriv", "--bounding-set", "-dac_override", LARKWIRE, "outbox"]


def shows() -> bool:
    backend = till()
    edge = Edge(backend)
    first = run(*APP, "add", "outbox", "https://api.test/pay", "-d", "cents=1250").decode().strip()
    run("cp", "-al", "outbox", "backup")
    run("find", "backup", "-name", "*.lock", "-delete")
    if not CONTROL:
        run("chmod", "-R", "a-w", "backup")
    print("send:", command(*APP, "send", "outbox", "--ca", CA, "--edge", edge.address).text)
    print("remove:", command(*APP, "remove", "outbox", first).text)
    return len(backend.seen) != 1


main(shows)
