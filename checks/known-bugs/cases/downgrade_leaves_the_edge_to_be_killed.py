#!/usr/bin/env python3
"""Right: the package stops its edge before 0.5.0's is installed, whose unit has systemd kill that edge with no drain.

Of the new package, dpkg runs only `prerm upgrade VERSION` before it replaces the unit. This runs it with a stand-in for
systemd. --control installs a later version, for which the edge must go on.
"""

import os
import subprocess

from rig import CHECKOUT, CONTROL, FOLDER, main


def shows():
    (programs := FOLDER / "bin").mkdir()
    (calls := FOLDER / "calls").touch()
    for name in ("systemctl", "deb-systemd-invoke"):
        (programs / name).write_text(f'#!/bin/sh\necho "$@" >> {calls}\n')
        (programs / name).chmod(0o755)
    if (prerm := CHECKOUT / "deploy/debian/prerm").exists():
        script = prerm.read_text().replace("/run/systemd/system", str(FOLDER))
        path = f"{programs}:{os.environ['PATH']}"
        version = "99.0.0" if CONTROL else "0.5.0"
        subprocess.run(["sh", "-c", script, "prerm", "upgrade", version], env={**os.environ, "PATH": path}, check=True)
    print("systemd was told:", told := calls.read_text().split())
    return ("stop" in told) == CONTROL


main(shows)
