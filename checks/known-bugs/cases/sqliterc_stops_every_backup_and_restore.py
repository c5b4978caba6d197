#!/usr/bin/env python3
"""Right: the printed backup and restore work for an operator whose ~/.sqliterc has `.headers on`.

The home folder is an empty one in a mount namespace of the command's own. With --control the file is empty.
"""

import os
import pwd

from kits.tools import BACK_UP, RESTORE, put
from rig import CONTROL, Edge, command, main, need, run, till


def as_the_operator(script: str) -> int:
    home = pwd.getpwuid(os.getuid()).pw_dir
    done = command("unshare", "--mount", "bash", "-c", f"mount --bind home {home} || exit 99\n{script}")
    need(done.code != 99, "a home folder")
    print(done.text)
    return done.code


def shows() -> bool:
    os.mkdir("home")
    put("home/.sqliterc", "" if CONTROL else ".headers on\n")
    edge = Edge(till())
    need(edge.pay().status == 201, "a payment")
    backup = as_the_operator(BACK_UP)
    run("bash", "-c", BACK_UP)
    edge.stop()
    return bool(as_the_operator(RESTORE) or backup)


main(shows)
