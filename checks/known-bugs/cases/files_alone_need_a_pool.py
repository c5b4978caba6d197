#!/usr/bin/env python3
"""Settings whose only route answers by itself are refused, since they have no pool.

--control adds a pool that nothing uses.
"""

import subprocess
from pathlib import Path

from rig import CONTROL, LARKWIRE, main, need


def shows():
    pool = '[pool.unused]\nbackends = ["http://127.0.0.1:1"]\n' if CONTROL else ""
    Path("edge.toml").write_text(
        f'listen = "127.0.0.1:4433"\ncert = "cert.pem"\nkey = "key.pem"\n{pool}[[route]]\nfiles = "."\n'
    )
    checked = subprocess.run(
        [LARKWIRE, "edge", "--config", "edge.toml", "--check"], capture_output=True, text=True, check=False
    )
    need(checked.returncode == 0 or "[pool." in checked.stderr, checked.stderr)
    return checked.returncode != 0


main(shows)
