"""Subscriptions through the Python binding, against a live edge. Run it with test.sh."""

import asyncio
import unittest
import uuid

from larkwire import Cause, Header, InvalidInput, Request, RequestError
from test_python import URL, new_client


class Subscriptions(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.client = new_client()
        self.name = uuid.uuid4().hex

    def request(self, action):
        return Request(url=f"{URL}/{action}/{self.name}")

    async def test_events_come_once_through_cuts_and_a_new_token(self):
        asked, troubles = [], []

        async def token(was_unauthorized):
            asked.append(was_unauthorized)
            if len(asked) == 1:
                raise OSError("no login service")
            return [Header(name="authorization", value="fresh" if any(asked) else "stale")]

        offers = self.client.subscribe(self.request("offers"), token, troubles.append)
        given = [(offer.id, offer.event, offer.data) async for offer in offers]
        self.assertEqual(given, [(str(number), "offer", f"café\n{number}") for number in range(1, 10)])
        self.assertEqual(asked[:4], [False, False, True, False])
        self.assertIn("no login service", troubles[0])

    async def test_a_refusal_is_an_error(self):
        with self.assertRaises(RequestError) as refusal:
            await anext(self.client.subscribe(self.request("offers")))
        self.assertEqual(refusal.exception.kind, Cause.UNAUTHORIZED)
        self.assertRaises(InvalidInput, self.client.set_max_silence, 0)

    async def test_an_answer_that_is_no_list_of_headers_is_an_error(self):
        for answer in None, {"authorization": "fresh"}:
            with self.assertRaisesRegex(RequestError.NotProcessed, "list of Header"):
                await anext(self.client.subscribe(self.request("events"), lambda _, answer=answer: answer))

    async def test_a_cancelled_wait_loses_no_event(self):
        request = Request(url=f"{URL}/offers/{self.name}", headers=[Header(name="authorization", value="fresh")])
        offers, given = self.client.subscribe(request), []
        while len(given) < 9:
            waiting = asyncio.ensure_future(anext(offers))
            await asyncio.sleep(0.001)
            if not waiting.cancel():
                given.append(int(waiting.result().id))
        self.assertEqual(given, list(range(1, 10)))

    async def test_waits_that_time_out_do_not_cancel_the_token(self):
        is_ready, asked = asyncio.Event(), []

        async def token(was_unauthorized):
            asked.append(was_unauthorized)
            await is_ready.wait()
            return []

        async with self.client.subscribe(self.request("events"), token) as ticks:
            while not asked:
                with self.assertRaises(TimeoutError):
                    await asyncio.wait_for(anext(ticks), 0.05)
            is_ready.set()
            self.assertEqual(((await anext(ticks)).data, asked), ("tick", [False]))

    async def test_leaving_it_closes_the_stream_at_the_backend(self):
        self.client.set_max_silence(60_000)
        async with self.client.subscribe(self.request("events")) as ticks:
            self.assertEqual((await anext(ticks)).data, "tick")
        self.assertEqual([tick async for tick in ticks], [])
        while (await self.client.send(self.request("count"))).body == b"0":
            await asyncio.sleep(0.02)


if __name__ == "__main__":
    unittest.main()
