#!/usr/bin/env python3
"""F1655. Memory stays within its budget (docs/guarantees.md).

40 phones each pay once, and read a JSON receipt of 3 MB that only a close ends, at an edge with 64 MiB.
--control gives the receipt a length; --old uses an edge of 0.4.0.
"""

import re

from common import *

PHONES, BUDGET_MIB = 40, 64
PIECES = [b'["', *[b"a" * 100_000] * 30, b'"]']
LENGTH = b"content-length: %d\r\n" % sum(map(len, PIECES)) if CONTROL else b""


def stream(request: http.server.BaseHTTPRequestHandler) -> str:
    request.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\nconnection: close\r\n%s\r\n" % LENGTH)
    for piece in PIECES:
        request.wfile.write(piece)
        time.sleep(0.15)
    return "drop"


def peak_mib(edge: Edge) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{edge.process.pid}/status").read_text())[0]) >> 10


def shows() -> bool:
    backend, binary = Backend(), os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else NEW
    edge = Edge(backend, [FOLDER / "ledger.db"], binary, top=f'memory_budget = "{BUDGET_MIB}MiB"').pays()
    backend.after, before = stream, peak_mib(edge)

    def pay(number: int) -> str:
        words = f"request https://localhost/pay --edge=127.0.0.1:{edge.port} --ca ca.pem -d ride{number} --keyed"
        done = subprocess.run([NEW, *words.split(), "-H", "authorization: Bearer d"], capture_output=True, check=False)
        return "receipt" if (done.returncode, done.stdout) == (0, b"".join(PIECES)) else f"exit {done.returncode}"

    with concurrent.futures.ThreadPoolExecutor(PHONES) as phones:
        ends = collections.Counter(phones.map(pay, range(PHONES)))
    time.sleep(2)
    growth = peak_mib(edge) - before
    print(dict(ends), f"after {len(backend.charges) - 1} charges; the edge grew by {growth} MiB")
    return ends["receipt"] < PHONES or growth > BUDGET_MIB


main(shows)
