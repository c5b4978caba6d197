"""A wait that is cancelled or fails never looks like an end. Run it with test.sh."""

import asyncio
import unittest
import uuid

from larkwire import Request, RequestError
from test_python import URL, new_client


class Iterators(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.client = new_client()
        self.name = uuid.uuid4().hex

    def request(self, action, **fields):
        return Request(url=f"{URL}/{action}/{self.name}", **fields)

    async def time_out(self, items):
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(anext(items), 0.05)

    async def test_a_body_fails_after_a_wait_that_has_timed_out(self):
        body = self.client.start(self.request("quiet")).body()
        self.assertEqual(await anext(body), b"first\n")
        await self.time_out(body)
        with self.assertRaises(RequestError.Cancelled):
            await anext(body)

    async def test_a_body_that_is_cut_goes_on_failing(self):
        body = self.client.start(self.request("cut")).body()
        for _ in range(2):
            with self.assertRaises(RequestError.OutcomeUnknown):
                _ = [chunk async for chunk in body]

    async def test_records_and_progress_go_on_after_a_wait_that_has_timed_out(self):
        records = aiter(self.client.records())
        call = self.client.upload(self.request("open/upload", method="POST"))
        progress = call.progress()
        await self.time_out(records)
        await self.time_out(progress)
        await call.write(bytes(100_000))
        self.assertGreater(await anext(progress), 0)
        call.finish()
        await call.response()
        self.assertIn(self.name, (await anext(records)).url)


if __name__ == "__main__":
    unittest.main()
