"""Payments through the Python binding and an HTTP proxy, against a live edge. Run it with test.sh."""

import asyncio
import http.client
import os
import ssl
import tempfile
import threading
import unittest
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from larkwire import Header, Request
from live_edge import make_certificates
from test_python import URL, new_client


class Proxy(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward(self):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(cadata=os.environ["ROOT_PEM"])
        edge = http.client.HTTPSConnection(os.environ["EDGE"], context=tls)
        body = self.rfile.read(int(self.headers["content-length"] or 0))
        edge.request(self.command, self.path, body or None, dict(self.headers))
        response = edge.getresponse()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.read())
        edge.close()

    do_GET = do_HEAD = do_OPTIONS = do_POST = forward


class Proxied(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        make_certificates(folder)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(folder / "cert.pem", folder / "key.pem")
        server = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.client = new_client(edges=[f"127.0.0.1:{server.server_port}"], root_pem=(folder / "ca.pem").read_text())

    async def test_a_held_payments_writer_does_not_wait_for_the_link(self):
        for waits_between_writes in False, True:
            headers = [Header(name="authorization", value="ann")]
            payment = Request(url=f"{URL}/upload/{uuid.uuid4().hex}", method="POST", headers=headers)
            payment.handle = await self.client.prepare(payment)
            call = self.client.upload(payment)
            async with asyncio.timeout(20):
                for pieces in range(1, 11):
                    await call.write(bytes(50_000))
                    if waits_between_writes:
                        self.assertEqual(await call.until_uploaded(pieces * 50_000), 0)
                call.finish()
                self.assertEqual(await call.until_uploaded(500_000), 500_000)
                self.assertEqual((await call.response()).body, b"500000")

    async def test_a_progress_loop_leaves_the_event_loop_to_a_held_payments_writer(self):
        headers = [Header(name="authorization", value="ann")]
        payment = Request(url=f"{URL}/upload/{uuid.uuid4().hex}", method="POST", headers=headers)
        payment.handle = await self.client.prepare(payment)
        call = self.client.upload(payment)
        await call.write(bytes(1000))
        self.assertEqual(await call.until_uploaded(1), 0)
        asyncio.get_running_loop().call_soon(call.finish)
        turns = 0
        while await call.until_uploaded(1) == 0:
            turns += 1
            self.assertLess(turns, 100)
        self.assertEqual((await call.response()).body, b"1000")


if __name__ == "__main__":
    unittest.main()
