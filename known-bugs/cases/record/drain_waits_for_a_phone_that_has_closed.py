#!/usr/bin/env python3
"""One phone, awake throughout. Its uplink loses what it sends in the first 0.4 s of a drain, and is perfect after that.
--control: nothing is lost.  Needs LARKWIRE_AUDIT."""

import select
import threading

from lib import *


def test():
    node("b", "http.createServer((q, s) => s.end('ok')).listen(PORT, '127.0.0.1')", PORT + 4)
    process = edge("e", PORT, f'[pool.p]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"')
    near, far, began, seen = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM), None, []
    near.bind(("127.0.0.1", PORT + 2))
    far.connect(("127.0.0.1", PORT))

    def carry():
        phone = None
        with contextlib.suppress(OSError):
            while True:
                for side in select.select([near, far], [], [])[0]:
                    (data, sender), at = side.recvfrom(65536), began and time.time() - began
                    lost = side is near and at and at < 0.4 and not CONTROL
                    if at:
                        seen.append(f"{at:.2f}{'up' if side is near else 'down'}{'(lost)' if lost else ''}")
                    if side is far:
                        near.sendto(data, phone)
                    else:
                        phone = sender
                        lost or far.send(data)

    threading.Thread(target=carry, daemon=True).start()
    send = phones([PORT + 2])
    assert send(0, "GET", "/").result()["outcome"] == "Response"
    time.sleep(1)
    began = time.time()
    process.terminate()
    process.wait()
    took = time.time() - began
    print(f"the drain took {took:.1f} s:", *seen)
    return took > 20


main(test)
