"""The Python binding before a server that stands for an HTTP proxy. Run it with test.sh."""

import ssl
import tempfile
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from larkwire import Request, RequestError
from live_edge import make_certificates
from test_python import URL, new_client


class Proxy(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward(self):
        self.server.requests += 1
        self.send_error(502)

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
        server.requests = 0
        self.server, self.root_pem = server, (folder / "ca.pem").read_text()

    async def test_a_proxy_in_a_named_edges_place_is_sent_nothing(self):
        client = new_client(edges=[f"127.0.0.1:{self.server.server_port}"], root_pem=self.root_pem)
        for request in Request(url=f"{URL}/open"), Request(url=f"{URL}/pay", method="POST", add_key=True):
            with self.assertRaises(RequestError.NotProcessed) as caught:
                await client.send(request)
            self.assertIn("pass TLS through", str(caught.exception))
        self.assertEqual(self.server.requests, 0)


if __name__ == "__main__":
    unittest.main()
