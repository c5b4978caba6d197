#!/usr/bin/env python3
"""`edge --reload` starts a new edge for a setting that needs one. A caller that reads its output never sees the end.

--control changes no setting.
"""

import subprocess

from rig import CONTROL, LARKWIRE, Backend, Edge, in_background, main, need, start, until


def shows():
    edge = Edge(Backend())
    if not CONTROL:
        edge.config.write_text(edge.config.read_text().replace("workers = 1", "workers = 2"))
    command = start(
        LARKWIRE, "edge", "--config", edge.config, "--reload", stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    output = []
    in_background(lambda: output.append(command.stdout.read()))
    need(command.wait(60) == 0, f"the reload failed: {output}")
    return not until(lambda: output, 5)


main(shows)
