#!/usr/bin/env python3
"""A phone on TCP has followed a stream on a route with `client_silence`, and has closed it. Later it books a ride on
another route, and passes a tunnel of 15 s before the answer comes. The answer must reach it afterwards.

--control leaves out the earlier stream.
"""

import asyncio
import time
from types import SimpleNamespace

from rig import CA, CONTROL, Backend, Edge, binding, main, need, reply, run, wait_until

ROUTES = '[[route]]\n[[route]]\npath = "/offers"\nclient_silence = "10s"'
TUNNEL_SECONDS = 15
closed_streams: list[SimpleNamespace] = []


def answer(request: SimpleNamespace) -> bytes | None:
    if request.target != "/offers":
        time.sleep(2 * (request.method == "POST"))
        return reply(201, b"ride 7")
    try:
        head = b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n"
        request.peer.sendall(head + b"f\r\nid: 1\ndata: a\n\n\r\n")
        request.peer.recv(1)
    finally:
        closed_streams.append(request)
    return None


def pass_tunnel(port: int) -> None:
    rules = f"tcp dport {port} drop; tcp sport {port} drop;"
    run("nft", f"table ip tunnel {{ chain in {{ type filter hook input priority 0; {rules} }}; }}")
    time.sleep(TUNNEL_SECONDS)
    run("nft", "delete table ip tunnel")


async def scene() -> bool:
    lark, backend = binding(), Backend(answer)
    edge = Edge(backend, ROUTES)
    client = lark.Client(lark.Config(edges=[edge.address], root_pem=CA.read_text()))
    client.set_mode(lark.Mode.TCP_ONLY)
    await client.send(lark.Request(url=f"{edge.url}/profile"))
    if not CONTROL:
        async with client.subscribe(lark.Request(url=f"{edge.url}/offers")) as offers:
            await anext(aiter(offers))
        await asyncio.to_thread(wait_until, lambda: closed_streams, "the stream did not end")
    await asyncio.sleep(2)
    booking = asyncio.create_task(client.send(lark.Request(url=f"{edge.url}/rides", method="POST", body=b"to=airport")))
    await asyncio.to_thread(wait_until, lambda: backend.seen[-1].method == "POST", "no booking came")
    await asyncio.sleep(0.5)
    need(not booking.done(), "the answer came before the tunnel")
    await asyncio.to_thread(pass_tunnel, edge.port)
    try:
        print("the booking got", (await booking).head.status)
    except lark.RequestError.OutcomeUnknown as unknown:
        print("the booking ran, and ended as", repr(unknown))
        return True
    return False


main(lambda: asyncio.run(scene()))
