#!/usr/bin/env python3
"""docs/ledger.md, of a move: "Nothing is lost, so leave the identity alone". Only *earlier* handles get 412.

Apps stay open behind nginx while the ledger is moved as printed. Each then starts NEW payments.
--control only restarts the edge. --old has edges of 0.4.0. --direct has no nginx.
"""

import asyncio

from moves import *

sys.path.insert(0, f"{os.environ.get('BINDINGS')}/python")


async def play() -> bool:
    from larkwire import Client, Config, Header, Request

    binary = os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else NEW
    backend, old, target = Backend(), Postgres(), Postgres().database()
    stores = [old.database()]
    ledger(stores, "init", binary=binary)
    edge = Edge(backend, stores, binary=binary).pays()
    front = edge.port if "--direct" in sys.argv else nginx([edge])
    config = Config(edges=[f"127.0.0.1:{front}"], root_pem=pathlib.Path("ca.pem").read_text())
    apps = {kind: Client(config) for kind in ["own key", "prepared"]}

    async def pays(kind: str) -> bool:
        order = key()
        headers = [Header(name="authorization", value="Bearer demo")]
        if kind == "own key":
            headers.append(Header(name="idempotency-key", value=order))
        request = Request(url="https://localhost/pay", method="POST", headers=headers, body=order.encode())
        try:
            if kind == "prepared":
                request.handle = await apps[kind].prepare(request)
            said = (await apps[kind].send(request)).head.status
        except Exception as error:  # noqa: BLE001
            said = repr(error)[:250]
        print(f"{kind}: {said}, ran {backend.charges[order]}")
        return said == 201

    need(all([await pays(kind) for kind in apps]), "the first payments")
    await asyncio.to_thread(edge.stop)
    if not CONTROL:
        copy(stores[0], target)
        old.ctl("stop")
        edge.stores = [target]
    edge.start()
    edge.pays()
    await asyncio.sleep(6)
    return not all([await pays(kind) for kind in apps for _ in range(2)])


main(lambda: asyncio.run(play()))
