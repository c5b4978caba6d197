#!/usr/bin/env python3
"""Two machines start from one image of a SQLite ledger, and one handle runs at each.

A copy by blocks has the image's inode and birth time. So the second machine is played, after the first, by the same file with the
image's bytes. --control gives it a new file, as a copy by files does.
"""

from common import *


def shows():
    backend, charges = till()
    stop(edge := Edge(backend))
    image = {file: file.read_bytes() for file in FOLDER.glob("ledger.db*")}
    for machine in ("first", "second"):
        edge.start()
        print(f"{machine}:", ask(edge.url + "/pay", "-d", "cents=1250", "--handle", FOLDER / "handle").text)
        stop(edge)
        for file in FOLDER.glob("ledger.db*"):
            if CONTROL or file not in image:
                file.unlink()
        for file, content in image.items():
            file.write_bytes(content)
    need(charges, "nothing ran")
    return len(charges) > 1


main(shows)
