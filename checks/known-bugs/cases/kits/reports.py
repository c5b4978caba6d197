"""A mailbox of events, an app that subscribes to it, and an nginx that serves a folder."""

import json
import subprocess
import threading
from pathlib import Path

from rig import CA, FOLDER, LARKWIRE, await_port, in_background, port, reply, start


class Mailbox:
    """Keeps the contract of docs/reference/subscriptions.md, and sends no heartbeats. Backends may share one."""

    def __init__(self):
        self.events, self.changed = [], threading.Condition()

    def add(self, text):
        with self.changed:
            self.events.append(text)
            self.changed.notify_all()

    def answer(self, request):
        if request.target == "/health":
            return reply()

        def send(text):
            request.peer.sendall(b"%x\r\n%s\r\n" % (len(text), text.encode()))

        request.peer.sendall(
            b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n"
        )
        sent = int(request.headers.get("last-event-id", len(self.events)))
        if "last-event-id" not in request.headers:
            send(f"id: {sent}\n\n")
        while True:
            with self.changed:
                self.changed.wait_for(lambda: len(self.events) > sent)  # noqa: B023
            sent += 1
            send(f"id: {sent}\ndata: {self.events[sent - 1]}\n\n")


def subscribe(url, *flags):
    """Gives a list, which grows by the data of each event."""
    app, got = start(LARKWIRE, "request", "--ca", CA, url, "--subscribe", *flags, stdout=subprocess.PIPE), []
    in_background(lambda: [got.append(json.loads(line)["data"]) for line in app.stdout])
    return got


def nginx(folder, more="", host="127.0.0.1", number=None):
    """Serves `folder` with nginx's defaults and `more`, and logs to a file beside it. Gives its URL and its process."""
    number, root = number or port(), FOLDER / folder
    temporary = "".join(f"{it}_temp_path {FOLDER}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    Path(f"{root}.conf").write_text(
        f"daemon off; master_process off; pid {root}.pid; events {{}} http {{ access_log {root}.log;"
        f" {temporary} server {{ listen {host}:{number}; root {root}; {more} }} }}"
    )
    process = start("nginx", "-e", "stderr", "-c", f"{root}.conf")
    await_port(number, process, host)
    return f"http://{host}:{number}", process
