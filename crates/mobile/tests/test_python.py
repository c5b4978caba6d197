"""The Python binding against a live edge. Run it with test.sh."""

import asyncio
import copy
import os
import pickle
import socket
import subprocess
import sys
import tempfile
import unittest
import uuid
from pathlib import Path
from unittest import mock

from larkwire import (
    Cause,
    Client,
    Config,
    DeviceNetwork,
    Handle,
    Header,
    InvalidInput,
    Request,
    RequestError,
    SecondPath,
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

    async def test_the_bindings_own_question_to_an_edge_leaves_no_record(self):
        records = self.client.records()
        self.assertIsNotNone(await self.client.live_peer(Request(url=URL + "/")))
        await self.count()
        self.assertEqual((await anext(records)).method, "GET")

    async def count(self):
        return int(await self.get(f"/count/{self.name}"))

    async def test_with_no_indexing_a_right_guess_costs_as_much_as_a_wrong_one(self):
        client = new_client(tcp_fallback=False)

        async def size(text, **fields):
            request = Request(url=f"{URL}/count/{text}", headers=[Header(name="x-shop", value=text)], **fields)
            return (await client.send(request)).metrics.request_header_bytes

        secret = "margaretoftheoldharbourroad"
        indexed = [await size(secret) for _ in range(8)][-1]
        # Some requests take a few bytes more, whichever guess they hold.
        sizes = [await size(guess, no_indexing=True) for guess in [secret, secret[::-1]] * 20]
        right, wrong = min(sizes[::2]), min(sizes[1::2])
        self.assertEqual(right, wrong)
        self.assertGreater(right, indexed + 20)

    def payment(self, action, handle=None):
        return Request(url=f"{URL}/{action}/{self.name}", method="POST", body=b"12.50", handle=handle, add_key=True)

    async def test_many_requests_run_at_once(self):
        bodies = await asyncio.gather(*(self.get(f"/bytes/{size}") for size in range(200)))
        self.assertEqual([len(body) for body in bodies], list(range(200)))

    async def test_a_binder_ties_sockets_to_networks_and_one_that_fails_is_passed_over(self):
        bound = {}

        class Binder:
            def bind(self, network, descriptor):
                with socket.socket(fileno=os.dup(descriptor)) as it:
                    bound[network] = it.type
                if network == "raises":
                    raise OSError("the network has gone")
                return network == "works"

        self.client = new_client(second_path=SecondPath.ALWAYS, tcp_fallback=False)
        self.client.set_bulk_on_both_networks(True)
        names = ["refuses", "raises", "works"]
        self.client.set_networks([DeviceNetwork(name=name, metered=True) for name in names], Binder())
        self.assertEqual(len(await self.get("/bytes/50000")), 50000)
        self.assertEqual(bound, dict.fromkeys(names, socket.SOCK_DGRAM))
        self.assertGreater(self.client.metered_bytes(), 50000)
        with self.assertRaisesRegex(InvalidInput, "cap"):
            self.client.set_metered_cap(-1)

    async def test_headers_urgency_and_minted_ids_reach_the_backend(self):
        self.assertEqual(await self.get("/header/priority", urgency=1), b"u=1")
        ids = [self.client.mint_trace_id(), self.client.mint_span_id(), self.client.mint_uuid(), "café"]
        headers = [Header(name="X-Id", value=value) for value in ids]
        self.assertEqual((await self.get("/header/x-id", headers=headers)).decode(), ",".join(ids))
        self.assertEqual((len(ids[0]), len(ids[1]), uuid.UUID(ids[2]).version), (32, 16, 4))

    async def test_a_header_that_is_not_utf8_keeps_its_bytes(self):
        head = (await self.client.send(Request(url=f"{URL}/latin1/x"))).head
        location = next(header for header in head.headers if header.name == "location")
        self.assertEqual((location.value, location.is_latin1), ("/café", True))
        self.assertEqual(await self.get("/header/location", headers=[location]), b"/caf\xe9")
        with self.assertRaises(RequestError.NotProcessed):
            await self.get("/header/x-id", headers=[Header(name="x-id", value="€", is_latin1=True)])

    async def test_a_payment_whose_response_is_too_long_has_its_handle(self):
        with self.assertRaises(RequestError.OutcomeUnknown) as raised:
            await self.client.send(self.payment("huge"))
        self.assertEqual(raised.exception.kind, Cause.TOO_LARGE)
        self.assertIsNotNone(raised.exception.handle)

    async def test_releasing_a_call_after_its_head_does_not_cut_its_upload(self):
        call = self.client.start(Request(url=f"{URL}/open/early/{self.name}", method="POST", body=bytes(20_000_000)))
        self.assertEqual((await call.head()).status, 202)
        del call
        while not await self.count():
            await asyncio.sleep(0.02)
        self.assertEqual(await self.count(), 20_000_000)

    async def test_a_declared_stream_gives_its_head_at_once_and_is_cancelled_with_its_call(self):
        call = self.client.start(Request(url=f"{URL}/open/lines/{self.name}", method="POST", body=b"1", streaming=True))
        self.assertEqual((await call.head()).status, 200)
        del call
        async with asyncio.timeout(20):
            while not await self.count():
                await asyncio.sleep(0.02)

    async def test_send_gives_no_success_for_an_upload_that_its_server_never_reads(self):
        url = f"https://{os.environ['NO_LEDGER']}/early-stalled/{self.name}"
        upload = Request(url=url, method="POST", body=bytes(40_000_000))
        sending = asyncio.ensure_future(new_client(edges=[]).send(upload))
        await self.get(f"/answered/{self.name}")
        await asyncio.wait([sending], timeout=1)
        await self.get(f"/release/{self.name}")
        with self.assertRaises(RequestError.OutcomeUnknown):
            await sending

    async def test_a_copy_of_a_handle_stays_that_of_its_payment(self):
        for copied in (copy.copy, copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))):
            keys, copies = [], []
            for _ in range(20):
                handle = await self.client.prepare(self.payment("pay"))
                keys.append(handle.key())
                copies.append(copied(handle))
            self.assertEqual([handle.key() for handle in copies], keys)

    async def test_an_error_can_be_copied_and_pickled(self):
        handle = await self.client.prepare(self.payment("pay"))
        doubt = RequestError.OutcomeUnknown(Cause.NETWORK, "cut", handle)
        others = (RequestError.NotProcessed(Cause.TLS, "no"), RequestError.Cancelled(), InvalidInput.Malformed("bad"))
        for copied in (copy.copy, copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))):
            same = copied(doubt)
            self.assertIsInstance(same, RequestError.OutcomeUnknown)
            self.assertEqual((same.kind, same.reason, same.handle.stored()), (Cause.NETWORK, "cut", handle.stored()))
            for error in others:
                self.assertEqual(repr(copied(error)), repr(error))

    async def test_a_client_or_a_call_is_its_own_copy_and_cannot_be_pickled(self):
        for each in (self.client, self.client.start(Request(url=f"{URL}/bytes/1"))):
            self.assertIs(copy.copy(each), each)
            self.assertIs(copy.deepcopy(each), each)
            self.assertRaises(TypeError, pickle.dumps, each)

    async def test_a_streamed_body_is_whole_even_if_reads_are_cancelled(self):
        call, body = self.client.start(Request(url=f"{URL}/bytes/3000000")), b""
        await call.head()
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

    async def test_a_new_list_of_edges_is_taken_whole_or_not_at_all(self):
        edges = [f"near={edge}" for edge in self.client.edges()]
        self.client.set_edges(edges)
        for bad in [[], [*edges, "https://edge.test"]]:
            with self.assertRaises(InvalidInput.Malformed):
                self.client.set_edges(bad)
        self.assertEqual(self.client.config().edges, edges)
        await self.client.connect()
        self.assertEqual(await self.get("/bytes/9"), b"/bytes/9/")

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

    async def test_a_handle_is_used_once_another_object_for_it_is(self):
        handle = await self.client.prepare(self.payment("guarded"))
        refusal = await self.client.send(self.payment("guarded", handle))
        self.assertEqual((refusal.head.status, handle.is_unused()), (401, True))
        payment = self.payment("guarded", refusal.head.handle)
        payment.headers = [Header(name="authorization", value="fresh")]
        await self.client.send(payment)
        self.assertEqual((await self.count(), handle.is_unused()), (1, False))

    async def test_a_ticket_passes_from_one_client_to_the_next_and_is_used_once(self):
        with tempfile.TemporaryDirectory() as folder:
            used = set()
            for _ in range(3):
                client = new_client(ticket_folder=folder)
                self.assertEqual((await client.send(Request(url=f"{URL}/bytes/4"))).head.status, 200)
                async with asyncio.timeout(20):
                    while not set(os.listdir(folder)) - used:
                        await asyncio.sleep(0.01)
                self.assertFalse(set(os.listdir(folder)) & used)
                used.update(os.listdir(folder))
        self.assertRaises(InvalidInput.Malformed, new_client, ticket_folder="")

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

    async def test_a_pin_is_checked(self):
        wrong = f"sha256/{'A' * 43}="
        await new_client(pins=[wrong, os.environ["PIN"]]).connect()
        with self.assertRaises(RequestError.NotProcessed) as caught:
            await new_client(pins=[wrong]).connect()
        self.assertEqual(caught.exception.kind, Cause.TLS)
        self.assertRaises(InvalidInput.Malformed, new_client, pins=["sha256/short"])

    async def test_a_proxy_is_refused_unless_the_app_bypasses_it(self):
        with mock.patch.dict(os.environ, HTTPS_PROXY="http://127.0.0.1:1", no_proxy="", NO_PROXY=""):
            self.assertRaisesRegex(InvalidInput.Malformed, "names a proxy", new_client)
            await new_client(bypass_proxy=True).connect()

    async def test_a_response_has_its_metrics(self):
        # On a busy machine TCP can rightly win the first dial.
        self.client = new_client(tcp_fallback=False)
        first = (await self.client.send(self.payment("open/pay"))).metrics
        self.assertEqual((first.edge, first.http_version, first.attempts), (os.environ["EDGE"], 3, 1))
        self.assertEqual((first.request_body_bytes, first.response_body_bytes), (5, 10))
        self.assertTrue(0 < first.sent_ms <= first.head_ms <= first.finished_ms)
        call = self.client.start(Request(url=f"{URL}/events/{self.name}"))
        await call.head()
        reused = (first.reused_connection, call.metrics().reused_connection)
        self.assertEqual((reused, call.metrics().finished_ms), ((False, True), None))

    async def test_a_stream_goes_both_ways(self):
        call = self.client.open(Request(url=f"{URL}/open/echo/{self.name}", method="POST", body=b"0"))
        for offset in range(9):
            self.assertEqual(await call.read(offset), b"%d" % offset)
            await call.write(b"%d" % (offset + 1))
        call.finish()
        with self.assertRaisesRegex(RequestError.OutcomeUnknown, "finished|ended"):
            await call.write(b"late")
        self.assertEqual([await call.read(9), await call.read(10), await self.count()], [b"9", None, 10])
        with self.assertRaisesRegex(RequestError.OutcomeUnknown, "from `open`"):
            await self.client.start(Request(url=f"{URL}/hang/on")).write(b"x")

    async def test_a_writer_waits_for_its_server_and_loses_nothing_by_being_cancelled(self):
        call = self.client.open(Request(url=f"{URL}/open/echo-later/{self.name}", method="POST"))
        await call.head()
        pieces = [bytes([n]) * 2**20 for n in range(80)]
        written = 0
        with self.assertRaises(TimeoutError):
            for piece in pieces:
                await asyncio.wait_for(call.write(piece), 2)
                written += 1
        self.assertLess(written, 64)

        async def write_the_rest():
            for piece in pieces[written:]:
                await call.write(piece)
            call.finish()

        await self.get(f"/release/{self.name}")
        writing, echo = asyncio.create_task(write_the_rest()), bytearray()
        while (chunk := await call.read(len(echo))) is not None:
            echo += chunk
        await writing
        self.assertTrue(echo == b"".join(pieces))

    async def test_a_stream_that_is_released_or_cancelled_never_ends_as_a_whole_one(self):
        for way in ("released", "cancelled"):
            self.name = uuid.uuid4().hex
            call = self.client.open(Request(url=f"{URL}/open/echo/{self.name}", method="POST", body=b"half"))
            await call.read(0)
            if way == "cancelled":
                call.cancel()
                call.finish()
            del call
            while not await self.count():
                await asyncio.sleep(0.02)
            self.assertEqual(await self.count(), -1)

    async def test_a_stream_can_be_finished_after_its_response_has_ended_unless_it_has_a_gap(self):
        # Any other stream's response ends only after its upload.
        direct, grpc = new_client(edges=[]), [Header(name="content-type", value="application/grpc")]
        for way, expected in (("whole", 4), ("cancelled", -1), ("refused", -1)):
            self.name = uuid.uuid4().hex
            url = f"https://{os.environ['NO_LEDGER']}/echo-nothing/{self.name}"
            call = direct.open(Request(url=url, method="POST", headers=grpc, body=b"half"))
            self.assertIsNone(await asyncio.wait_for(call.read(0), 20))
            if way == "cancelled":
                call.cancel()
            if way == "refused":
                with self.assertRaises(RequestError.OutcomeUnknown):
                    await call.write(b"more")
            call.finish()
            del call
            async with asyncio.timeout(20):
                while not await self.count():
                    await asyncio.sleep(0.02)
            self.assertEqual(await self.count(), expected, way)

    async def test_a_writer_hears_of_its_streams_failure_although_nobody_reads_the_response(self):
        call = self.client.open(Request(url=f"{URL}/open/echo-crash/{self.name}", method="POST"))
        with self.assertRaises(RequestError.OutcomeUnknown):
            async with asyncio.timeout(20):
                while True:
                    await call.write(b"here")
                    await asyncio.sleep(0.02)

    async def test_a_client_is_offline_while_its_request_waits_unanswered(self):
        with socket.socket(type=socket.SOCK_DGRAM) as silent:
            silent.bind(("127.0.0.1", 0))
            settings = {"edges": [f"127.0.0.1:{silent.getsockname()[1]}"], "tcp_fallback": False}
            with self.assertRaises(RequestError.NotProcessed):
                await asyncio.wait_for(new_client(**settings, silence_limit_ms=300).send(Request(url=URL)), 30)
            client = new_client(**settings)
            waiting = asyncio.ensure_future(client.send(Request(url=f"{URL}/count/{self.name}")))
            await client.until_offline(True)
            self.assertTrue(client.is_offline())
            client.set_edges([os.environ["EDGE"]])
            await client.until_offline(False)
            self.assertEqual((await waiting).body, b"0")

    async def test_a_post_is_a_payment_only_if_the_app_says_so(self):
        for path, add_key, status in [("open/pay", None, 200), ("open/pay", True, 200), ("pay", None, 400)]:
            response = await self.client.send(Request(url=f"{URL}/{path}/x", method="POST", add_key=add_key))
            self.assertEqual((response.head.status, response.head.handle is not None), (status, bool(add_key)))
        self.assertTrue(response.body.startswith(b"no_key"))

    async def test_an_edge_gets_only_the_hosts_that_are_named_or_listed(self):
        request = Request(url=f"https://other.test/open/pay/{self.name}", method="POST")
        with self.assertRaisesRegex(RequestError.NotProcessed, "does not name other.test"):
            await self.client.send(request)
        self.assertEqual(await self.count(), 0)
        await new_client(edge_hosts=["other.test"]).send(request)
        request.is_for_edges = True
        request.handle = await self.client.prepare(request)
        await self.client.send(request)
        self.assertEqual(await self.count(), 2)


class Exit(unittest.TestCase):
    def test_a_program_ends_cleanly_whatever_is_under_way(self):
        for case in ["late_wake_up", "daemon_thread", "request_at_exit", "fork"]:
            with self.subTest(case):
                program = [sys.executable, Path(__file__).with_name("exiting.py"), case]
                ended = subprocess.run(program, capture_output=True, text=True, timeout=60, check=False)
                self.assertEqual((ended.returncode, ended.stdout, ended.stderr), (0, "200\n", ""))


if __name__ == "__main__":
    unittest.main()
