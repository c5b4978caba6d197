#!/usr/bin/env python3
"""A tunnel or a new address costs no request.

The system reports four changes of network within a tunnel of 2 s, while a write waits for its answer. In the control, three.
"""

import asyncio
import socket
import threading
import time

from rig import CONTROL, Backend, Edge, binding, client, main, need, reply

tunnel = threading.Event()


def relay(front, target):
    def down(back, phone):
        while True:
            data = back.recv(65536)
            tunnel.is_set() or front.sendto(data, phone)

    backs = {}
    while True:
        data, phone = front.recvfrom(65536)
        if phone not in backs:
            backs[phone] = socket.socket(type=socket.SOCK_DGRAM)
            backs[phone].bind(("127.0.0.1", 0))
            threading.Thread(target=down, args=(backs[phone], phone), daemon=True).start()
        tunnel.is_set() or backs[phone].sendto(data, target)


async def app(address, backend):
    larkwire, phone = binding(), client(edges=[address])
    await phone.send(larkwire.Request(url=f"https://{address}/"))
    await asyncio.sleep(1)
    write = asyncio.create_task(phone.send(larkwire.Request(url=f"https://{address}/rating", method="POST")))
    await asyncio.sleep(1)
    need(backend.seen[-1].method == "POST", "the write must arrive")
    tunnel.set()
    for _ in range(3 if CONTROL else 4):
        phone.network_changed()
        await asyncio.sleep(0.5)
    tunnel.clear()
    try:
        print("status", (await write).head.status)
    except larkwire.RequestError as error:
        print(repr(error))
        return True
    return False


def shows():
    backend = Backend(lambda request: time.sleep(5 * (request.method == "POST")) or reply())
    front, port = socket.socket(type=socket.SOCK_DGRAM), int(Edge(backend).address.split(":")[1])
    front.bind(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(front, ("127.0.0.1", port)), daemon=True).start()
    return asyncio.run(app(f"127.0.0.1:{front.getsockname()[1]}", backend))


main(shows)
