"""Streams, uploads and latest values through the Python binding, against a live edge. Run it with test.sh."""

import asyncio
import contextlib
import io
import itertools
import os
import unittest
import uuid

from larkwire import Cause, Header, InvalidInput, Request, RequestError
from test_python import URL, new_client

PIECE = bytes(64 * 1024)


class Live(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.client = new_client()
        self.name = uuid.uuid4().hex

    def post(self, action, **fields):
        return Request(url=f"{URL}/open/{action}/{self.name}", method="POST", **fields)

    async def ask(self, action):
        return (await self.client.send(Request(url=f"{URL}/{action}/{self.name}"))).body

    async def first_count(self):
        while not (count := int(await self.ask("count"))):
            await asyncio.sleep(0.02)
        return count

    async def test_a_stream_goes_both_ways(self):
        call, echoes = self.client.open(self.post("echo")), asyncio.Queue()

        async def each_after_the_last_echo():
            for number in range(50):
                yield bytes([number])
                self.assertEqual(await echoes.get(), bytes([number]))

        writing = asyncio.create_task(call.write_all(each_after_the_last_echo()))
        async for echo in call.body():
            echoes.put_nowait(echo)
        await writing
        self.assertEqual((await self.first_count(), call.trailers()[0].name), (50, "grpc-status"))

    async def test_a_writer_is_never_far_ahead_of_the_edge(self):
        for begin, action, lead in [(self.client.upload, "upload", 4 << 20), (self.client.open, "echo", 17 << 20)]:
            call, written = begin(self.post(action)), 0
            reading = asyncio.create_task(call.response())
            while written < 40 << 20:
                await call.write(PIECE)
                written += len(PIECE)
                self.assertLess(written - call.uploaded(), lead)
            call.finish()
            body = (await reading).body
            self.assertEqual(int(body) if action == "upload" else len(body), written)

    async def test_a_file_is_uploaded_with_its_progress(self):
        for headers in [[], [Header(name="content-length", value="20000000")]]:
            call = self.client.upload(self.post("upload", headers=headers))
            writing = asyncio.create_task(call.write_all(io.BytesIO(bytes(20_000_000))))
            steps = [uploaded async for uploaded in call.progress()]
            await writing
            self.assertEqual(((await call.response()).body, steps[-1]), (b"20000000", 20_000_000))
            self.assertEqual(steps, sorted(set(steps)))
            self.assertGreater(len(steps), 2)

    async def test_an_upload_that_is_refused_gives_its_response(self):
        call = self.client.upload(Request(url=f"{URL}/upload/{self.name}", method="POST"))
        await call.write_all(itertools.repeat(PIECE))
        response = await call.response()
        self.assertEqual((response.head.status, response.body[:6]), (400, b"no_key"))

    async def test_a_rate_limit_that_outlasts_the_deadline_says_how_long_to_wait(self):
        await self.client.send(self.post("limited/pay"))
        with self.assertRaisesRegex(RequestError.NotProcessed, r"429 .* Try again in 3\d{3} s"):
            await self.client.send(self.post("limited/pay"))
        self.assertEqual(await self.ask("count"), b"1")

    async def test_a_source_that_fails_is_never_taken_for_a_whole_body(self):
        call = self.client.open(self.post("echo"))

        async def failing():
            yield b"half"
            await call.head()
            raise OSError("the disk has gone")

        with self.assertRaisesRegex(OSError, "disk"):
            await call.write_all(failing())
        self.assertEqual(await self.first_count(), -1)

    async def test_a_source_that_ends_because_it_was_cancelled_is_never_taken_for_a_whole_body(self):
        call, is_waiting = self.client.upload(self.post("pay")), asyncio.Event()

        async def until_cancelled():
            yield b"half"
            is_waiting.set()
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Future()

        writing = asyncio.create_task(call.write_all(until_cancelled()))
        await is_waiting.wait()
        writing.cancel()
        with self.assertRaises(RequestError.Cancelled):
            await call.response()
        self.assertEqual((writing.cancelled(), await self.ask("count")), (True, b"0"))

    async def test_a_cancelled_task_can_still_upload_as_it_cleans_up(self):
        call = self.client.upload(self.post("pay"))

        async def leaving():
            try:
                asyncio.current_task().cancel()
                await asyncio.Future()
            finally:
                await call.write_all([b"last"])

        await asyncio.wait([asyncio.create_task(leaving())])
        self.assertEqual((await call.response()).body, b"paid last")

    async def test_a_file_that_has_nothing_yet_is_not_taken_to_have_ended(self):
        reading, writing = os.pipe()
        os.set_blocking(reading, False)
        os.write(writing, b"first")
        self.addCleanup(os.close, writing)
        call = self.client.upload(self.post("pay"))
        with os.fdopen(reading, "rb") as pipe, self.assertRaises(BlockingIOError):
            await call.write_all(pipe)
        with self.assertRaises(RequestError.Cancelled):
            await call.response()

    async def test_a_piece_can_be_any_buffer(self):
        call = self.client.upload(self.post("pay"))
        await call.write_all([b"a", bytearray(b"b"), memoryview(b"cde")[::2]])
        self.assertEqual((await call.response()).body, b"paid abce")
        with self.assertRaises(TypeError):
            await self.client.upload(self.post("pay")).write_all(b"not a list")

    async def test_an_upload_of_another_length_than_it_declared_fails(self):
        for size in [9, 11]:
            call = self.client.upload(self.post("pay", headers=[Header(name="content-length", value="10")]))
            with self.assertRaisesRegex(RequestError, "length"):
                await call.write_all([bytes(size)])
                await call.response()
        self.assertEqual(await self.ask("count"), b"0")

    async def test_a_reader_that_leaves_or_is_cancelled_ends_the_request(self):
        call = self.client.start(self.post("events", streaming=True))
        async for _ in call.body():
            break
        self.assertEqual(await self.first_count(), 1)

        self.name += "-cancelled"
        call = self.client.start(self.post("events", streaming=True))
        await call.head()
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(call.response(), 0.05)
        self.assertEqual(await self.first_count(), 1)

    async def test_a_newer_value_replaces_those_that_wait(self):
        first = self.client.start(self.post("held", latest="position", body=b"0"))
        await self.first_count()
        later = [self.client.start(self.post("held", latest="position", body=b"%d" % it)) for it in range(1, 300)]
        for call in later[:-1]:
            with self.assertRaises(RequestError.NotProcessed) as caught:
                await call.head()
            self.assertEqual(caught.exception.kind, Cause.REPLACED)
        await self.ask("release")
        self.assertEqual([(await call.response()).body for call in (first, later[-1])], [b"paid 0", b"paid 299"])
        self.assertEqual(await self.first_count(), 2)

    async def test_values_reach_the_backend_with_numbers_that_rise_across_clients(self):
        value = Request(url=f"{URL}/open/header/larkwire-order", method="POST", latest="position")
        clients = [self.client, self.client, new_client(), new_client()]
        numbers = [int((await client.send(value)).body) for client in clients]
        self.assertEqual(numbers, sorted(set(numbers)))

    async def test_a_payment_with_a_name_is_refused(self):
        with self.assertRaisesRegex(RequestError.NotProcessed, "give it no name"):
            await self.client.send(self.post("pay", latest="fare", add_key=True))

    async def test_gzip_is_unpacked_in_bounded_pieces_and_a_cut_one_fails(self):
        def zeros(name):
            return self.client.start(Request(url=f"{URL}/zeros/{name}", gzip=True))

        sizes = [len(chunk) async for chunk in zeros(100_000_000).body()]
        self.assertEqual((sum(sizes), max(sizes) <= 2 << 20), (100_000_000, True))
        with self.assertRaisesRegex(RequestError.OutcomeUnknown, "over 64 MiB"):
            await zeros(100_000_000).response()
        response = await zeros(0).response()
        self.assertEqual(response.body, b"")
        self.assertFalse({"content-encoding", "content-length"} & {header.name for header in response.head.headers})
        for cut in [1, 8, 20]:
            with self.assertRaisesRegex(RequestError.OutcomeUnknown, "gzip"):
                await zeros(f"100000-{cut}").response()

    async def test_an_urgency_can_change_at_any_time_within_its_range(self):
        call = self.client.start(Request(url=f"{URL}/bytes/3000000"))
        call.set_urgency(7)
        await call.head()
        call.set_urgency(0)
        self.assertEqual(len((await call.response()).body), 3_000_000)
        call.set_urgency(3)
        self.assertRaisesRegex(InvalidInput, "from 0 to 7", call.set_urgency, 8)


if __name__ == "__main__":
    unittest.main()
