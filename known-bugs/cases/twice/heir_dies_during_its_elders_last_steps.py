#!/usr/bin/env python3
"""docs/operations.md: "If either edge dies meanwhile, the other goes on."

A backend answers a write before it reads the body. The old edge keeps that connection for `drain_timeout`, after it has given up its ports.
The heir is killed then. Nothing serves, and a supervisor that waits for both processes restarts nothing. --control has no such write.
"""

from common import *


class Hasty:
    """Answers each request at once, and keeps its connection."""

    def __init__(self):
        self.port, self.open = port(), []
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            self.open.append(stream := self.listener.accept()[0])
            stream.recv(16)
            stream.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")


def shows() -> bool:
    edge = Edge(Hasty(), [FOLDER / "ledger.db"], top="drain_timeout = '60s'")
    if not CONTROL:
        run("curl", "-fsS", "--cacert", "ca.pem", "-d", "x" * 50_000, f"https://127.0.0.1:{edge.port}/")
    heir = edge.launch("--take-over")
    wait_until(lambda: "another edge has taken over" in edge.log.read_text(), "a take-over")
    with contextlib.suppress(subprocess.TimeoutExpired):
        edge.process.wait(15)
    heir.kill()
    heir.wait()
    time.sleep(3)
    print(
        "the old edge's exit code:", code := edge.process.poll(), "and the port is open:", is_open := listens(edge.port)
    )
    return code is None and not is_open


main(shows)
