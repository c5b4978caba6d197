"""Long transfers through an edge's death, and the records of requests. Run it with test.sh."""

import asyncio
import os
import tempfile
import unittest
import uuid

from larkwire import Cause, Client, Config, Header, Request, RequestEnding, RequestError
from test_python import URL, new_client

SIZE = 20_000_000


class Transfers(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.client = new_client()
        self.name = uuid.uuid4()

    async def doomed(self):
        """A client that is at an edge of its own and knows another, and the query that kills the first."""
        edge = (await self.client.send(Request(url=f"{URL}/start-edge/api.test"))).body.decode()
        client = Client(Config(edges=[edge], root_pem=os.environ["ROOT_PEM"]))
        await client.connect()
        client.set_edges([edge, os.environ["EDGE"]])
        return client, f"kill={edge}"

    def file(self):
        file = self.enterContext(tempfile.NamedTemporaryFile())
        file.truncate(SIZE)
        return file.name

    async def test_a_download_goes_on_at_another_edge(self):
        client, kill = await self.doomed()
        call = client.start(Request(url=f"{URL}/open/ranged/{self.name}?{kill}"))
        self.assertTrue((await call.response()).body == bytes(range(250)) * (SIZE // 250))
        record = call.record()
        self.assertEqual([record.attempts[0].status, record.attempts[-1].status], [200, 206])
        self.assertEqual((record.status, record.response_body_bytes), (200, SIZE))

    async def test_a_file_is_sent_again_at_another_edge(self):
        client, kill = await self.doomed()
        url = f"{URL}/open/upload-and-strike/{self.name}?{kill}"
        response = await client.send(Request(url=url, method="PUT", body_file=self.file(), safe_to_run_late=True))
        self.assertEqual((int(response.body), response.metrics.request_body_bytes), (SIZE, SIZE))
        self.assertGreater(response.metrics.attempts, 1)

    async def test_a_long_upload_that_states_its_length_is_sent_again_within_its_first_megabytes(self):
        client, kill = await self.doomed()
        url = f"{URL}/open/upload/{self.name}"
        length = Header(name="content-length", value=str(SIZE))
        call = client.upload(Request(url=url, method="PUT", headers=[length], safe_to_run_late=True))

        async def pieces():
            for index in range(20):
                if index == 3:
                    await self.client.send(Request(url=f"{URL}/open/token/valid?{kill}", method="POST"))
                yield bytes(SIZE // 20)

        await call.write_all(pieces())
        self.assertEqual(int((await call.response()).body), SIZE)

    async def test_a_file_that_cannot_be_sent_is_refused_at_once(self):
        paths = [{"body_file": path} for path in ("/no/such/file", "/", "/dev/zero")]
        for fields in [*paths, {"body_file": self.file(), "body": b"both"}]:
            with self.assertRaises(RequestError.NotProcessed) as caught:
                await self.client.send(Request(url=f"{URL}/open/upload/{self.name}", method="PUT", **fields))
            self.assertEqual(caught.exception.kind, Cause.INVALID_REQUEST)

    async def test_every_request_has_a_record(self):
        records = aiter(self.client.records())
        await self.client.send(Request(url=f"{URL}/bytes/5"))
        record = await anext(records)
        self.assertEqual((record.ending, record.status, record.response_body_bytes), (RequestEnding.COMPLETE, 200, 5))
        self.assertEqual(record.attempts[0].edge, os.environ["EDGE"])

        held = f"{URL}/open/held/{self.name}"
        with self.assertRaises(RequestError.OutcomeUnknown):
            await self.client.send(Request(url=held, method="POST", timeout_ms=300))
        record = await anext(records)
        self.assertEqual(
            (record.url, record.ending, record.failure), (held, RequestEnding.OUTCOME_UNKNOWN, Cause.TIMEOUT)
        )

        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(self.client.send(Request(url=held, method="POST")), 0.3)
        self.assertEqual((await anext(records)).ending, RequestEnding.CANCELLED)
        await self.client.send(Request(url=f"{URL}/release/{self.name}"))


if __name__ == "__main__":
    unittest.main()
