"""The Python binding across forks and cancellations. Run it with test.sh."""

import asyncio
import ctypes
import gc
import multiprocessing
import os
import pickle
import subprocess
import sys
import unittest
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from larkwire import Client, Config, Request, RequestError

URL = "https://api.test"


def new_client() -> Any:
    return Client(Config(edges=[os.environ["EDGE"]], root_pem=os.environ["ROOT_PEM"]))


def fetch(client: Any, path: str = "/bytes/9") -> bytes:
    return bytes(asyncio.run(client.send(Request(url=URL + path))).body)


def in_fork(work: Callable[[], object]) -> object:
    context = multiprocessing.get_context("fork")
    ours, theirs = context.Pipe()
    child = context.Process(target=lambda: theirs.send(work()))
    child.start()
    try:
        return ours.recv() if ours.poll(20) else "it hangs"
    finally:
        child.kill()
        child.join()


def fetch_as_process_1_twice() -> None:
    def work() -> tuple[int, int]:
        return os.getpid(), len(fetch(new_client()))

    own = work()
    new_process_ids = 0x20000000
    assert ctypes.CDLL(None).unshare(new_process_ids) == 0
    print(own, in_fork(work))


def resident_mib() -> int:
    gc.collect()
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


class Fork(unittest.TestCase):
    def test_old_and_new_clients_work_on_both_sides(self) -> None:
        client = new_client()
        body = fetch(client)
        self.assertEqual(in_fork(lambda: (fetch(client), fetch(new_client()))), (body, body))
        self.assertEqual(fetch(client), body)

    def test_each_process_mints_its_own_ids(self) -> None:
        client = new_client()
        ids = [in_fork(mint) for mint in [client.mint_uuid, lambda: new_client().mint_uuid()] * 2]
        self.assertEqual(len({*ids, client.mint_uuid()}), 5)

    def test_an_open_call_fails_at_once_in_the_child_and_goes_on_in_the_parent(self) -> None:
        call = new_client().start(Request(url=f"{URL}/events/{uuid.uuid4()}"))
        offset = len(asyncio.run(call.read(0)))

        def read() -> bool:
            try:
                asyncio.run(call.read(offset))
            except RequestError.OutcomeUnknown as error:
                call.cancel()
                return "fork" in error.reason
            return False

        self.assertIs(in_fork(read), True)
        self.assertTrue(asyncio.run(call.read(offset)))

    def test_a_child_works_with_its_parents_process_id(self) -> None:
        program = "import test_lifetimes; test_lifetimes.fetch_as_process_1_twice()"
        command = ["unshare", "--map-root-user", "--pid", "--fork", sys.executable, "-B", "-c", program]
        self.assertEqual(subprocess.check_output(command, cwd=Path(__file__).parent), b"(1, 9) (1, 9)\n")

    def test_a_handle_that_has_left_its_process_counts_as_used(self) -> None:
        client = new_client()
        ways: list[Callable[[Any], object]] = [
            pickle.dumps,
            lambda it: it.stored(),
            lambda it: self.assertIs(in_fork(it.is_unused), False),
        ]
        for hand_over in ways:
            handle = asyncio.run(client.prepare(Request(url=f"{URL}/pay/7", method="POST")))
            self.assertTrue(handle.is_unused())
            hand_over(handle)
            self.assertFalse(handle.is_unused())
            with self.assertRaises(RequestError.OutcomeUnknown):
                asyncio.run(client.send(Request(url=f"{URL}/pay/7", method="POST", handle=handle, timeout_ms=-1)))


class Cancel(unittest.IsolatedAsyncioTestCase):
    async def test_a_result_that_nobody_takes_is_freed(self) -> None:
        call = new_client().start(Request(url=f"{URL}/bytes/20000"))
        size, before = len(await call.read(0)), resident_mib()
        for _ in range((100 << 20) // size):
            abandoned = asyncio.ensure_future(call.read(0))
            await asyncio.sleep(0)
            abandoned.cancel()
            await asyncio.wait([abandoned])
        self.assertLess(resident_mib() - before, 50)

    async def test_a_cancelled_payment_can_be_resumed(self) -> None:
        client, name = new_client(), uuid.uuid4()
        payment = Request(url=f"{URL}/held/{name}", method="POST", body=b"12.50", add_key=True)
        count = Request(url=f"{URL}/count/{name}")
        call = client.start(payment)
        while (await client.send(count)).body == b"0":
            await asyncio.sleep(0.02)
        call.cancel()
        payment.handle = await call.payment_handle()
        await client.send(Request(url=f"{URL}/release/{name}"))
        self.assertEqual((await client.send(payment)).body, b"paid 12.50")
        self.assertEqual((await client.send(count)).body, b"1")


class Prepare(unittest.IsolatedAsyncioTestCase):
    async def test_its_timeout_is_not_the_payments(self) -> None:
        client, name = new_client(), uuid.uuid4()
        await client.connect()
        payment = Request(url=f"{URL}/held/{name}", method="POST")
        payment.handle = await client.prepare(Request(url=payment.url, method="POST", timeout_ms=2000))
        sending = asyncio.ensure_future(client.send(payment))
        await asyncio.sleep(2.5)
        await client.send(Request(url=f"{URL}/release/{name}"))
        self.assertEqual((await sending).head.status, 200)

    async def test_each_order_gets_a_new_handle(self) -> None:
        client, name = new_client(), uuid.uuid4()
        payment = Request(url=f"{URL}/pay/{name}", method="POST", body=b"12.50")
        for _ in range(2):
            payment.handle = await client.prepare(payment)
            await client.send(payment)
        self.assertEqual((await client.send(Request(url=f"{URL}/count/{name}"))).body, b"2")


if __name__ == "__main__":
    unittest.main()
