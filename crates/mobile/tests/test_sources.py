"""Uploads whose source is cancelled or cut, and their progress. Run it with test.sh."""

import asyncio
import contextlib
import gzip
import http.client
import io
import mmap
import os
import socket
import tempfile
import threading
import unittest
import uuid

from larkwire import Header, Request, RequestError
from test_python import URL, new_client


class SlowFile(io.BytesIO):
    """Its reads wait for `go`."""

    def __init__(self, can_rewind):
        super().__init__(bytes(600_000))
        self.can_rewind = can_rewind
        self.is_read, self.go = threading.Event(), threading.Event()

    def seekable(self):
        return self.can_rewind

    def read(self, size=-1):
        self.is_read.set()
        self.go.wait(20)
        return super().read(size)


def swallowing_its_failure():
    with contextlib.suppress(OSError):
        yield b"half"
        raise OSError("the card was pulled out")


class Sources(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.client = new_client()

    def post(self, action, **fields):
        return Request(url=f"{URL}/open/{action}/{uuid.uuid4()}", method="POST", **fields)

    async def upload(self, source, **fields):
        call = self.client.upload(self.post("upload", **fields))
        await call.write_all(source)
        return int((await call.response()).body)

    async def cancelled_in_a_read(self, file):
        self.addCleanup(file.go.set)
        task = asyncio.create_task(self.upload(file))
        await asyncio.to_thread(file.is_read.wait)
        for _ in range(2):
            task.cancel()
            await asyncio.sleep(0.05)
        return task

    async def test_a_cancel_ends_only_after_its_read(self):
        file = SlowFile(can_rewind=True)
        task = await self.cancelled_in_a_read(file)
        self.assertFalse(task.done())
        file.go.set()
        with self.assertRaises(asyncio.CancelledError):
            await task
        file.seek(0)
        self.assertEqual(await self.upload(file), 600_000)

    async def test_a_cancel_does_not_wait_for_a_pipe_but_bars_its_retry(self):
        file = SlowFile(can_rewind=False)
        task = await self.cancelled_in_a_read(file)
        await asyncio.wait([task], timeout=10)
        self.assertTrue(task.cancelled())
        file.go.set()
        with self.assertRaisesRegex(ValueError, "cannot be rewound"):
            await self.upload(file)

    async def test_a_pipe_serves_one_upload_however_that_ends(self):
        for is_cancelled in (True, False):
            file = SlowFile(can_rewind=False)
            file.go.set()
            call = self.client.upload(self.post("upload"))
            if is_cancelled:
                call.cancel()
            with contextlib.suppress(RequestError.Cancelled):
                await call.write_all(file)
            with self.assertRaisesRegex(ValueError, "cannot be rewound"):
                await self.upload(file)

    async def test_a_cancel_does_not_wait_for_a_gzipped_pipe(self):
        reader, writer = os.pipe()
        with io.FileIO(reader) as pipe, io.FileIO(writer, "w"):
            task = asyncio.create_task(self.upload(gzip.GzipFile(fileobj=pipe)))
            await asyncio.sleep(0.1)
            task.cancel()
            await asyncio.wait([task], timeout=10)
            self.assertTrue(task.cancelled())

    async def test_a_download_that_is_cut_is_not_uploaded_as_whole(self):
        def download(body):
            ours, theirs = socket.socketpair()
            with ours, theirs:
                theirs.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\n" + body)
                response = self.enterContext(http.client.HTTPResponse(ours))
            response.begin()
            return response

        self.assertEqual(await self.upload(download(b"whole")), 5)
        with self.assertRaises(http.client.IncompleteRead):
            await self.upload(download(b"cut"))

    async def test_a_stated_length_shows_a_swallowed_failure(self):
        with self.assertRaises(RequestError):
            await self.upload(swallowing_its_failure(), headers=[Header(name="content-length", value="8")])

    async def test_a_file_that_is_truncated_meanwhile_is_not_sent_as_whole(self):
        class Photo(io.FileIO):
            def read(self, size):
                data = super().read(size)
                os.truncate(self.name, 300_000)
                return data

        with tempfile.NamedTemporaryFile() as file:
            file.write(bytes(1 << 20))
            file.seek(0)
            self.assertEqual(await self.upload(file), 1 << 20)
            call = self.client.upload(self.post("upload"))
            with Photo(file.name) as photo, self.assertRaisesRegex(OSError, "has changed"):
                await call.write_all(photo)

    async def test_a_file_that_changes_through_a_mapping_is_not_sent_as_a_mix(self):
        class Track(io.FileIO):
            def read(self, size):
                data = super().read(size)
                mapping[:] = b"b" * len(mapping)
                os.utime(self.name, ns=(0, 0))
                return data

        with tempfile.NamedTemporaryFile() as file:
            file.truncate(1 << 20)
            with mmap.mmap(file.fileno(), 0) as mapping, Track(file.name) as track:
                os.utime(file.name, ns=(0, 0))
                with self.assertRaisesRegex(OSError, "has changed"):
                    await self.upload(track)

    async def test_limit_a_swallowed_failure_with_no_length_ends_as_a_whole_source_does(self):
        def whole():
            yield b"half"

        self.assertEqual([await self.upload(source()) for source in (whole, swallowing_its_failure)], [4, 4])

    async def test_stopping_a_progress_bar_cancels_nothing(self):
        call = self.client.upload(self.post("upload"))
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(anext(call.progress()), 0.05)
        await call.write_all([bytes(1000)])
        self.assertEqual((await call.response()).body, b"1000")

    async def test_a_streams_progress_ends_with_its_upload(self):
        whole = self.client.start(self.post("events", streaming=True, body=bytes(1000)))
        length = Header(name="content-length", value="1000")
        written = self.client.upload(self.post("events", streaming=True, headers=[length]))
        await written.write_all([bytes(1000)])
        echoed = self.client.open(self.post("echo"))
        await echoed.write_all([bytes(300_000)])
        for call, size in [(whole, 1000), (written, 1000), (echoed, 300_000)]:
            async with asyncio.timeout(20):
                self.assertEqual([uploaded async for uploaded in call.progress()][-1], size)
            call.cancel()


if __name__ == "__main__":
    unittest.main()
