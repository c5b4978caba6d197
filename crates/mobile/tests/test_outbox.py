"""The outbox through the Python binding, against a live edge. Run it with test.sh."""

import asyncio
import os
import sys
import tempfile
import unittest
import uuid

from larkwire import Cause, Header, Outbox, OutboxError, Request
from test_python import URL, new_client

FRESH = [Header(name="authorization", value="fresh")]
# It dies at its first report. Its child lives until its input is closed.
FORKING_APP = """
import asyncio, os, sys
from larkwire import Client, Config, Outbox

async def main():
    client = Client(Config(edges=[os.environ["EDGE"]], root_pem=os.environ["ROOT_PEM"]))
    async for _ in Outbox(sys.argv[1], "ann").send(client):
        if os.fork() == 0:
            sys.stdin.read()
        os._exit(0)

asyncio.run(main())
"""


class Outboxes(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.client = new_client()
        self.name = uuid.uuid4().hex
        self.folder = self.enterContext(tempfile.TemporaryDirectory())
        self.outbox = Outbox(self.folder, "ann")

    def payment(self, action, body=b"12.50", **fields):
        return Request(url=f"{URL}/{action}/{self.name}", method="POST", body=body, **fields)

    async def ask(self, action):
        return (await self.client.send(Request(url=f"{URL}/{action}/{self.name}"))).body

    async def sent(self, headers=FRESH):
        return [report async for report in self.outbox.send(self.client, headers)]

    async def test_entries_wait_for_a_token_and_go_in_order(self):
        ids = [await self.outbox.enqueue(self.payment("guarded", body, headers=FRESH)) for body in (b"1", b"2")]
        await Outbox(self.folder, "bob").enqueue(self.payment("guarded"))
        with self.assertRaises(OutboxError.Stuck) as stuck:
            await self.sent([])
        self.assertEqual((stuck.exception.id, stuck.exception.kind), (ids[0], Cause.UNAUTHORIZED))
        self.assertEqual([(it.id, it.may_have_run) for it in await self.outbox.pending()], [(it, False) for it in ids])
        reports = [(it.id, it.fate.body) for it in await self.sent()]
        self.assertEqual((reports, await self.ask("count")), ([(ids[0], b"paid 1"), (ids[1], b"paid 2")], b"2"))

    async def test_an_entry_that_is_refused_expired_or_removed_holds_up_no_other(self):
        await self.outbox.enqueue(self.payment("declining"))
        await self.outbox.enqueue(self.payment("pay"), 0)
        removed = await self.outbox.remove(await self.outbox.enqueue(self.payment("pay")))
        await self.outbox.enqueue(self.payment("pay"))
        refused, expired, paid = (report.fate for report in await self.sent())
        self.assertEqual((refused.status, refused.body, expired.is_expired()), (402, b"declined", True))
        self.assertEqual((removed.may_have_run, paid.body, await self.ask("count")), (False, b"paid 12.50", b"1"))
        with self.assertRaises(OutboxError.Invalid):
            await self.outbox.enqueue(Request(url=URL))

    async def test_a_send_that_has_timed_out_or_failed_never_looks_finished(self):
        await self.outbox.enqueue(self.payment("guarded"))
        await self.outbox.enqueue(self.payment("held"))
        stuck = self.outbox.send(self.client)
        for _ in range(2):
            with self.assertRaises(OutboxError.Stuck):
                await anext(stuck)
        reports = self.outbox.send(self.client, FRESH)
        await anext(reports)
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(anext(reports), 0.05)
        with self.assertRaises(OutboxError.Cancelled):
            await anext(reports)
        await self.ask("release")

    async def test_a_fork_keeps_no_lock_once_its_sending_parent_has_died(self):
        await self.outbox.enqueue(self.payment("pay"))
        reading, writing = os.pipe()
        for end in reading, writing:
            self.addCleanup(os.close, end)
        app = await asyncio.create_subprocess_exec(sys.executable, "-c", FORKING_APP, self.folder, stdin=reading)
        self.assertEqual(await app.wait(), 0)
        self.assertEqual([it.fate.body for it in await self.sent()], [b"paid 12.50"])

    async def test_a_second_sender_is_refused_and_one_that_is_cancelled_pays_once(self):
        await self.outbox.enqueue(self.payment("held"))
        first = asyncio.create_task(self.sent())
        while await self.ask("count") == b"0":
            await asyncio.sleep(0.02)
        with self.assertRaises(OutboxError.Busy):
            await self.sent()
        first.cancel()
        await self.ask("release")
        self.assertEqual(([it.fate.body for it in await self.sent()], await self.ask("count")), ([b"paid 12.50"], b"1"))


if __name__ == "__main__":
    unittest.main()
