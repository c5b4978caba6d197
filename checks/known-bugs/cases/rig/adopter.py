"""adopter.py USER COMMAND...: starts a program, and adopts the orphans of all that it starts."""

import contextlib
import ctypes
import os
import subprocess
import sys

ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
subprocess.Popen(
    sys.argv[2:], **({"user": sys.argv[1], "group": sys.argv[1], "extra_groups": []} if sys.argv[1] else {})
)
with contextlib.suppress(ChildProcessError):
    while True:
        os.wait()
