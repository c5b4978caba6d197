"""The Python binding against a live edge. Run it with test.sh."""

import asyncio
import os
import unittest
import uuid

from larkwire import (
    Cause,
    Client,
    Config,
    Handle,
    Header,
    InvalidInput,
    Request,
    RequestError,
)

URL = "https://api.test"


def new_client(**settings):
    return Client(Config(**{"edges": [os.environ["EDGE"]], "root_pem": os.environ["ROOT_PEM"], **settings}))


class Binding(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.client = new_client()
        self.name = uuid.uuid4().hex

    async def get(self, path, **fields):
        return (await self.client.send(Request(url=URL + path, **fields))).body

    async def count(self):
        return int(await self.get(f"/count/{self.name}"))

    def payment(self, action, handle=None):
        return Request(url=f"{URL}/{action}/{self.name}", method="POST", body=b"12.50", handle=handle)

    async def test_many_requests_run_at_once(self):
        bodies = await asyncio.gather(*(self.get(f"/bytes/{size}") for size in range(200)))
        self.assertEqual([len(body) for body in bodies], list(range(200)))

    async def test_headers_urgency_and_minted_ids_reach_the_backend(self):
        self.assertEqual(await self.get("/header/priority", urgency=1), b"u=1")
        ids = [self.client.mint_trace_id(), self.client.mint_span_id(), self.client.mint_uuid(), "café"]
        headers = [Header(name="X-Id", value=value) for value in ids]
        self.assertEqual((await self.get("/header/x-id", headers=headers)).decode(), ",".join(ids))
        self.assertEqual((len(ids[0]), len(ids[1]), uuid.UUID(ids[2]).version), (32, 16, 4))

    async def test_a_streamed_body_is_whole_even_if_reads_are_cancelled(self):
        call, body = self.client.start(Request(url=f"{URL}/bytes/3000000")), b""
        while True:
            abandoned = asyncio.ensure_future(call.read(len(body)))
            await asyncio.sleep(0)
            abandoned.cancel()
            if not (chunk := await call.read(len(body))):
                break
            body += chunk
        self.assertEqual(body, (b"/bytes/3000000" * 300000)[:3000000])

    async def test_cancelling_a_stream_stops_it_at_the_backend(self):
        call = self.client.start(Request(url=f"{URL}/events/{self.name}"))
        self.assertEqual((await call.head()).status, 200)
        self.client.network_changed()
        first = await call.read(0)
        call.cancel()
        with self.assertRaises(RequestError.Cancelled):
            await call.read(len(first))
        while not await self.count():
            await asyncio.sleep(0.02)

    async def test_a_body_cut_short_is_an_error(self):
        with self.assertRaises(RequestError.OutcomeUnknown):
            await self.get("/cut/short")

    async def test_a_deadline_is_kept(self):
        with self.assertRaises(RequestError.OutcomeUnknown) as caught:
            await self.get("/hang/on", timeout_ms=1000)
        self.assertEqual(caught.exception.kind, Cause.TIMEOUT)

    async def test_a_stored_payment_runs_once_across_a_restart(self):
        handle = await self.client.prepare(self.payment("pay"))
        self.assertTrue((await self.client.status(handle, self.payment("pay"))).is_absent())
        await self.client.send(self.payment("pay", handle))

        restarted, handle = new_client(saved_state=self.client.save_state()), Handle.parse(handle.stored())
        self.assertEqual((await restarted.send(self.payment("pay", handle))).body, b"paid 12.50")
        self.assertEqual((await restarted.status(handle, self.payment("pay"))).response.body, b"paid 12.50")
        self.assertEqual(await self.count(), 1)

    async def test_a_payment_in_doubt_gives_its_handle_and_is_not_run_again(self):
        with self.assertRaises(RequestError.OutcomeUnknown) as caught:
            await self.client.send(self.payment("crash"))
        handle = caught.exception.handle
        self.assertNotIn(handle.stored().split(":")[2], repr(caught.exception))
        with self.assertRaises(RequestError.OutcomeUnknown):
            await self.client.send(self.payment("crash", handle))
        self.assertEqual(await self.count(), 1)

    async def test_bad_input_is_refused_before_anything_is_sent(self):
        for fields in [
            {"url": "http://api.test/"},
            {"url": URL, "method": "G T"},
            {"url": URL, "urgency": 8},
            {"url": URL, "timeout_ms": -1},
            {"url": URL, "headers": [Header(name="a", value="b\r\nc: d")]},
        ]:
            with self.assertRaises(RequestError.NotProcessed) as caught:
                await self.client.send(Request(**fields))
            self.assertEqual(caught.exception.kind, Cause.INVALID_REQUEST)
        self.assertRaises(InvalidInput.Malformed, new_client, edges=["https://edge"])
        self.assertRaises(InvalidInput.Malformed, Handle.parse, "v1:")

    async def test_the_platform_does_not_trust_a_stranger(self):
        with self.assertRaises(RequestError.NotProcessed) as caught:
            await new_client(root_pem=None, saved_state="damaged").connect()
        self.assertEqual(caught.exception.kind, Cause.TLS)


if __name__ == "__main__":
    unittest.main()
