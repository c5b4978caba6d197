"""A card processor that deduplicates by key, and whose calls a test can hold up."""

import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event, Lock


class Processor(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/charges"
        self.lock = Lock()
        # The reference of each charge.
        self.charges = []
        # For each key, its call and its response. That is None while the call runs.
        self.keys = {}
        # While this is clear, a charge is made and not answered.
        self.answers = Event()
        self.answers.set()

    def take(self, key, call):
        fare = json.loads(call)
        with self.lock:
            if key in self.keys:
                first, response = self.keys[key]
                return (400, {"error": "another call"}) if call != first else response or (409, {"error": "running"})
            self.keys[key] = call, None
            if fare["card"] == "declined":
                response = 402, {"error": "declined"}
            elif not fare["card"].isdigit():
                response = 400, {"error": "no such card"}
            else:
                self.charges.append(fare["reference"])
                response = 201, {"charge": len(self.charges), "ride": fare["reference"]}
        self.answers.wait()
        self.keys[key] = call, response
        return response

    def handle_error(self, *_):
        """A backend that was killed has left its call."""


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        call = self.rfile.read(int(self.headers["content-length"]))
        status, response = self.server.take(self.headers["idempotency-key"], call)
        body = json.dumps(response).encode()
        self.send_response(status)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass
