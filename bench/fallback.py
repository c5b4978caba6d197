#!/usr/bin/env python3
"""Times a cold `larkwire request` on a network that drops UDP: bench/fallback.py LARKWIRE [RUNS]

A relay on loopback stands for the network. It answers no datagram, and gives TCP a round trip of 120 ms. The kernel
completes TCP's handshake at once, so the relay adds that round trip before it passes anything on.
"""

import asyncio
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from servers import make_certificate, serve

ROUND_TRIP = 0.120
REQUESTS = {
    "GET": ("/bytes/400", []),
    "payment": ("/payments", ["-d", "amount=12", "-H", "authorization: Bearer demo"]),
}


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with suppress(ConnectionError):
        while data := await source.read(65536):
            loop.call_later(ROUND_TRIP / 2, sink.write, data)
    await asyncio.sleep(ROUND_TRIP)
    sink.close()


async def relay(edge_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    await asyncio.sleep(ROUND_TRIP)
    from_edge, to_edge = await asyncio.open_connection("127.0.0.1", edge_port)
    await asyncio.gather(carry(reader, to_edge), carry(from_edge, writer))


async def measure(larkwire: str, folder: Path, edge_port: int, runs: int) -> None:
    server = await asyncio.start_server(partial(relay, edge_port), "127.0.0.1", 0)
    port = server.sockets[0].getsockname()[1]
    # A closed port would answer with ICMP.
    with socket.socket(type=socket.SOCK_DGRAM) as hole:
        hole.bind(("127.0.0.1", port))
        for name, (path, flags) in REQUESTS.items():
            command = [larkwire, "request", f"https://localhost{path}", "--edge", f"127.0.0.1:{port}", "-i"]
            command += ["--server-name", "localhost", "--ca", "cert.pem", *flags]
            waits = []
            for _ in range(runs):
                began = time.monotonic()
                client = await asyncio.create_subprocess_exec(*command, cwd=folder, stdout=subprocess.PIPE)
                output, _ = await client.communicate()
                waits.append(time.monotonic() - began)
                if client.returncode or b" 200" not in output.splitlines()[0]:
                    sys.exit(f"the {name} failed: {output[:200]!r}")
            print(f"{name}: {runs} runs, {min(waits):.3f}-{max(waits):.3f} s, median {statistics.median(waits):.3f} s")
    await asyncio.sleep(3 * ROUND_TRIP)


def main() -> None:
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    larkwire, runs = str(Path(sys.argv[1]).resolve()), int(sys.argv[2]) if len(sys.argv) == 3 else 11
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        make_certificate(folder, "localhost")
        backend_port = serve(stack, folder, [larkwire, "backend", "--listen", "127.0.0.1:0"])
        edge = "edge --listen 127.0.0.1:0 --admin 127.0.0.1:0 --cert cert.pem --key key.pem --ledger ledger.db"
        edge_port = serve(stack, folder, [larkwire, *edge.split(), "--backend", f"http://127.0.0.1:{backend_port}"])
        asyncio.run(measure(larkwire, folder, edge_port, runs))


if __name__ == "__main__":
    main()
