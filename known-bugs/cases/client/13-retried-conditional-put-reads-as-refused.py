#!/usr/bin/env python3
"""A conditional PUT that was applied is reported as 412, with exit 0, after the client has silently sent it again.

Its edge is killed just after the backend has applied it. --control kills no edge.
"""

import time

import rig


def case():
    version = [1]

    def answer(request):
        if request.headers["if-match"] != f'"{version[0]}"':
            return request.reply(b"not applied: someone else changed it", 412)
        version[0] += 1
        if not rig.CONTROL:
            max(paths, key=lambda path: path.carried).edge.process.kill()
            time.sleep(0.1)
        return b"applied"

    backend = rig.Backend(answer)
    paths = [rig.Path(rig.Edge(backend)) for _ in range(2)]
    result = rig.request(
        "https://api.test/wallet",
        "--edge",
        ",".join(path.address for path in paths),
        "-X",
        "PUT",
        "-H",
        'if-match: "1"',
        "-d",
        "balance=90",
    )
    print(result.text, f"\nthe backend applied it {version[0] - 1} time(s), and saw it {len(backend.seen)} time(s)")
    assert version[0] == 2
    return result.code == 0 and "412" in result.first


rig.main(case)
