#!/usr/bin/env python3
"""docs/operations.md: "If either edge dies meanwhile, the other goes on."

When its heir dies, the old edge empties its cache on the spot, and takes no connection until that is done. The wait grows
with the cache, and holds for routes with no cache too. --control has no cache. --old uses 0.4.0. Rig: twice/kit.py.
"""

from kit import *

TILES, CONNECTIONS, BATCH = 400_000, 16, 50


def tile_server() -> int:
    number, rule = port(), "public, max-age=3600"
    (config := FOLDER / "tiles.conf").write_text(
        f"daemon off; master_process off; pid {FOLDER}/tiles.pid; events {{}}\n"
        f"http {{ access_log off; keepalive_requests {TILES}; server {{ listen 127.0.0.1:{number};\n"
        f'location / {{ add_header cache-control "{rule}"; return 200 "~"; }} }} }}\n'
    )
    start(shutil.which("nginx") or "/usr/sbin/nginx", "-e", "stderr", "-c", config)
    wait_until(lambda: listens(number), "nginx did not listen", 10)
    return number


def fill(edge: Edge, row: int) -> None:
    peer = socket.create_connection(("127.0.0.1", edge.port), 60)
    with edge.context.wrap_socket(peer, server_hostname="localhost") as stream:
        for first in range(0, TILES // CONNECTIONS, BATCH):
            for_tile = b"GET /tiles/%d/%d HTTP/1.1\r\nhost: localhost\r\n\r\n"
            stream.sendall(b"".join(for_tile % (row, it) for it in range(first, first + BATCH)))
            answered = 0
            while answered < BATCH:
                need(data := stream.recv(1 << 20), "the edge closed a connection")
                answered += data.count(b"~")


def shows() -> bool:
    binary, site = V4 if "--old" in sys.argv else NEW, Site()
    routes = (
        f'[pool.tiles]\nbackends = ["http://127.0.0.1:{tile_server()}"]\n'
        f'[[route]]\npath = "/tiles"\npool = "tiles"\ncache = {str(not CONTROL).lower()}\n[[route]]\npool = "main"\n'
    )
    edge = Edge(site, ["ledger.db"], binary, routes=routes, top='drain_timeout = "120s"\ncache_budget = "1GiB"')
    edge.stop()
    edge.config.write_text(edge.config.read_text().replace("workers = 1", "workers = 4"))
    need(edge.start(), "the edge starts")
    list(concurrent.futures.ThreadPoolExecutor(CONNECTIONS).map(lambda row: fill(edge, row), range(CONNECTIONS)))
    hold(edge, site, "/keeps-the-old-edge", 120)
    heir = take_over(edge, binary)
    heir.kill()
    heir.wait()
    died = time.monotonic()
    answer = ask(edge, "GET", "/ride")
    waited = time.monotonic() - died
    site.gates["/keeps-the-old-edge"].set()
    print(*[line for line in edge.log.read_text().splitlines() if "cached_responses" in line])
    print(answer, f"after {waited:.2f} s")
    need(answer[0] == 200, "the old edge serves again")
    return waited > 0.5


main(shows)
