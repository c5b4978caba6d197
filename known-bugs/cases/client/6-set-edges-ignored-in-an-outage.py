#!/usr/bin/env python3
"""While the client looks for an edge, names given to `set_edges` are not looked up for up to 10 s, and requests fail.

--control gives the same new edge by its IP address.
"""

import rig


def case():
    program, edge = rig.driver("new_edges"), rig.Edge(rig.Backend())
    return rig.drive(program, f"localhost:{rig.dead_port()}", edge.address if rig.CONTROL else f"localhost:{edge.port}")


rig.main(case)
