#!/usr/bin/env python3
"""An outbox is backed up with hard links (`cp -al`), which the fix of F3124 handles by emptying the backup's file. The app is
killed after it has stored the entry's handle and before it empties that file. The next send pays, and so does the backup.

strace delivers the kill. --control: no kill.
"""

import os

from rig import CA, CONTROL, LARKWIRE, Edge, command, main, run, till

KILL = ["strace", "-fqq", "-o", "/dev/null", "-e", "trace=ftruncate", "-e", "inject=ftruncate:error=EINTR:signal=KILL"]


def shows() -> bool:
    backend = till()
    send = [LARKWIRE, "outbox", "send", "outbox", "--ca", CA, "--edge", Edge(backend).address]
    run(LARKWIRE, "outbox", "add", "outbox", "https://api.test/pay", "-d", "cents=1250")
    run("cp", "-al", "outbox", "backup")
    print("first send:", command(*([] if CONTROL else KILL), *send).text)
    print("next launch:", command(*send).text)
    os.rename("outbox", "lost")
    os.rename("backup", "outbox")
    print("restored:", command(*send).text)
    print("charges:", len(backend.seen))
    return len(backend.seen) != 1


main(shows)
