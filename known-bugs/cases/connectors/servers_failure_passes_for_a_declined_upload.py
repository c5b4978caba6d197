#!/usr/bin/env python3
"""A write's success means that its server got all of the body or declined the rest, which over HTTP/2 is a reset with NO_ERROR.

Node answers 202 and reads on. After 300 kB of 5 MB its handler fails, which resets the stream with INTERNAL_ERROR.
The app sends to Node itself, whole and as a stream, and then through an edge. In the control the handler does not fail.
"""

import asyncio
import json
import types

from rig import CONTROL, FOLDER, Edge, binding, client, free_port, main, need, start

SIZE = 5_000_000
SERVER = """
const http2 = require("http2"), fs = require("fs"), [tls, plain, limit] = process.argv.slice(2).map(Number), got = {};
function serve(stream, {":path": path, ":method": method}) {
    stream.on("error", () => {});
    if (method != "POST") return stream.respond(), stream.end(JSON.stringify(got));
    got[path] = 0;
    stream.on("data", data => (got[path] += data.length) > limit && stream.destroy(new Error("the disk is full")));
    stream.respond({":status": 202});
    stream.end("accepted");
}
http2.createServer().on("stream", serve).listen(plain, "127.0.0.1");
const keys = {key: fs.readFileSync("key.pem"), cert: fs.readFileSync("cert.pem")};
http2.createSecureServer(keys).on("stream", serve).listen(tls, "127.0.0.1");
"""


async def app(node, edge):
    larkwire, lost = binding(), []

    async def whole(phone, url, **more):
        return await phone.send(larkwire.Request(url=url, method="POST", body=bytes(SIZE), **more))

    async def payment(phone, url):
        return await whole(phone, url, add_key=True)

    async def stream(phone, url):
        call = phone.open(larkwire.Request(url=url, method="POST", timeout_ms=20_000))
        await call.write_all([bytes(SIZE // 100)] * 100)
        return await call.response()

    ways = [("direct", node, client(), [whole, stream]), ("edge", edge.url, edge.client(), [whole, stream, payment])]
    for way, origin, phone, forms in ways:
        for form in forms:
            path = f"/{way}/{form.__name__}"
            try:
                outcome = (await form(phone, origin + path)).head.status
            except larkwire.RequestError as error:
                outcome = repr(error)
            await asyncio.sleep(1)
            got = json.loads((await client().send(larkwire.Request(url=node))).body).get(path)
            print(f"{path}: the server got {got} of {SIZE} bytes, and the app {outcome}")
            need(got, "the upload must begin")
            lost.append(outcome == 202 and got < SIZE)
    return any(lost)


def shows():
    (FOLDER / "server.js").write_text(SERVER)
    tls, plain = free_port(), free_port()
    start(tls, "node", "server.js", tls, plain, SIZE if CONTROL else 300_000)
    edge = Edge(types.SimpleNamespace(url=f"h2c://127.0.0.1:{plain}"))
    return asyncio.run(app(f"https://127.0.0.1:{tls}", edge))


main(shows)
