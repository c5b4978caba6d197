#!/usr/bin/env python3
"""Two edges that reach one SQLite ledger file under two names (a hard link, as a mount of the file alone would give)
both start, announce the same ledger, and each runs the same payment. The control uses a symbolic link."""

from common import *


def case():
    backend = Backend()
    first = Edge(backend.url, "./one/ledger.db")
    first.process.terminate()
    first.process.wait()
    (DIR / "two").mkdir()
    (os.symlink if CONTROL else os.link)(DIR / "one/ledger.db", DIR / "two/ledger.db")
    edges = [Edge(backend.url, f"./{folder}/ledger.db", must_start=False) for folder in ("one", "two")]
    if not all(edge.started for edge in edges):
        print("an edge refused the file")
        return False
    print("the ledgers that they announce:", [edge.metric("larkwire_ledger_info") for edge in edges])
    for edge in edges:
        done = larkwire(
            "request",
            "https://localhost/pay",
            "--edge",
            f"127.0.0.1:{edge.port}",
            "--server-name",
            "localhost",
            "--ca",
            "cert.pem",
            "-i",
            "-d",
            "amount=10",
            "--handle",
            "handle",
        )
        print(
            "exit",
            done.returncode,
            done.stdout.split(b"\r\n")[0],
            "replayed" if b"replayed" in done.stdout else "(no verdict)",
        )
    print("runs of that one key:", len(backend.runs), " distinct keys:", len(set(backend.runs)))
    return len(backend.runs) > len(set(backend.runs))


main(case)
