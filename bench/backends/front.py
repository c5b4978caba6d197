"""Serves HTTP/1.1 on aiohttp, with the answers of the demo backend: front.py ADDRESS PORT DEMO_PORT"""

import asyncio
import sys

from aiohttp import ClientSession, DummyCookieJar, web
from yarl import URL


async def serve(address: str, port: str, demo: str) -> None:
    added = ["accept", "accept-encoding", "content-type", "user-agent"]
    session = ClientSession(skip_auto_headers=added, cookie_jar=DummyCookieJar())

    async def answer(request: web.BaseRequest) -> web.Response:
        url = URL(f"http://127.0.0.1:{demo}{request.raw_path}", encoded=True)
        body = await request.read() or None
        async with session.request(request.method, url, headers=request.headers, data=body) as response:
            fields = {name: value for name, value in response.headers.items() if name.lower() != "transfer-encoding"}
            return web.Response(status=response.status, headers=fields, body=await response.read())

    server = await asyncio.get_running_loop().create_server(web.Server(answer), address, int(port), backlog=1024)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve(*sys.argv[1:]))
