"""Counts the packets of Chromium at one request a second, with the edge's help for third-party clients and without.

Run it with the PATH that run.sh sets. The packets are counted as they are sent, at each end of the link.
"""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from peers import PROGRAMS, Request, Stage
from rig import HOST, Rig
from wire import Wire

SECONDS, RUNS = 100, 3
LINKS = {"lossless": ["--link=city", "--loss-percent=0", "--reorder-percent=0"], "city": ["--link=city"]}
EDGES = {"help": "", "standard": "[http3]\nstandard = true"}


def count(server: str, link: str, edge: str, seed: int) -> str:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, ExitStack() as cleanup:
        stage = Stage(Rig(Path(folder), cleanup), "chromium", server)
        far = stage.serve((Request(400, at_ms=1000 * second) for second in range(SECONDS)), EDGES[edge])
        near = cleanup.enter_context(Wire(HOST, stage.rig.link(far.port, [*LINKS[link], f"--seed={seed}"])))
        near.delay_s = near.loss = far.delay_s = far.loss = 0
        stage.wire = near
        stage.fetch()
        up, down = sum(each.up for each in near.datagrams), sum(not each.up for each in far.datagrams)
        return f"{link:9} {edge:9} seed {seed}: {up} up + {down} down = {up + down}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", choices=PROGRAMS, default="larkwire", help="released is the program in $RELEASED")
    parser.add_argument("--seed", type=int, default=1, help="the first run's")
    args = parser.parse_args()
    cases = [(link, edge, args.seed + run) for link in LINKS for edge in EDGES for run in range(RUNS)]
    with ThreadPoolExecutor(len(cases)) as pool:
        print(*pool.map(lambda case: count(args.server, *case), cases), sep="\n")
