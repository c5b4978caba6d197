"""Stock proxies before the edge on 4433, and a backend with a JSON document."""

import gzip
import json
import socket
import subprocess
import time
from pathlib import Path

from common import LARKWIRE, RUNS, Backend, until

TEXT = json.dumps([{"ride": it, "cents": it * 7919 % 10007} for it in range(2000)]).encode()
SEEN = []


def answer(self):
    """Words in the path: len (a length), gz (gzip if accepted), cache (for 2 s), cut (breaks off), sNNN (status)."""
    self.rfile.read(int(self.headers.get("content-length", 0)))
    RUNS[self.path] += 1
    words, body = self.path.split("/"), TEXT
    status = next((int(it[1:]) for it in words if it[:1] == "s" and it[1:].isdigit()), 200)
    status = 304 if '"v1"' in self.headers.get("if-none-match", "") else status
    SEEN.append((self.path, status))
    self.send_response(status)
    self.send_header("etag", '"v1"')
    self.send_header("vary", "Accept-Encoding")
    self.send_header("cache-control", "public, max-age=2" if "cache" in words else "no-store")
    if status in (204, 304):
        return self.end_headers()
    self.send_header("content-type", "text/event-stream" if "sse" in words else "application/json")
    if "gz" in words and "gzip" in self.headers.get("accept-encoding", ""):
        body = gzip.compress(body, mtime=0)
        self.send_header("content-encoding", "gzip")
    self.send_header(*(("content-length", len(body)) if "len" in words else ("transfer-encoding", "chunked")))
    self.end_headers()
    if self.command == "HEAD":
        return None
    for piece in body[: len(body) // 2], body[len(body) // 2 :], b"":
        self.wfile.write(piece if "len" in words else b"%x\r\n%s\r\n" % (len(piece), piece))
        self.wfile.flush()
        time.sleep(0.03)
        if "cut" in words:
            time.sleep(0.1)
            self.close_connection = True
            break


Backend.do_GET = Backend.do_POST = Backend.do_HEAD = answer


def start(port, *words):
    subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0)
    return port


def nginx(port, lines="", to="https://127.0.0.1:4433", top=""):
    Path(f"{port}.conf").write_text(
        f"daemon off; master_process off; user root; pid {port}.pid; events {{}} http {{ access_log off; client_body_temp_path body;"
        f"proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi; {top}"
        f"proxy_cache_path cache{port} keys_zone=all:1m; server {{ listen 127.0.0.1:{port} ssl http2; ssl_protocols TLSv1.3;"
        f"listen 127.0.0.1:{port + 1000}; ssl_certificate cert.pem; ssl_certificate_key key.pem; location / {{ proxy_pass {to};"
        f"proxy_ssl_protocols TLSv1.3; proxy_set_header host $host; {lines} }} }} }}"
    )
    return start(port, "nginx", "-p", Path.cwd(), "-c", f"{port}.conf", "-e", "stderr")


def haproxy(port, lines="", alpn="h2"):
    Path("both.pem").write_text(Path("cert.pem").read_text() + Path("key.pem").read_text())
    Path(f"{port}.cfg").write_text(
        "cache all\n total-max-size 8\n max-object-size 200000\n process-vary on\n"
        "listen all\n mode http\n timeout connect 2s\n timeout client 60s\n timeout server 60s\n"
        f" bind 127.0.0.1:{port} ssl crt both.pem alpn h2\n {lines}\n server edge 127.0.0.1:4433 ssl verify none alpn {alpn}\n"
    )
    return start(port, "haproxy", "-n", "200", "-f", f"{port}.cfg")


def ask(port, path, *flags, program=LARKWIRE):
    """The exit code, head, body and error of one call."""
    words = (
        f"request https://api.test{path} --edge 127.0.0.1:{port} --server-name api.test --ca cert.pem -i --timeout 6"
    )
    done = subprocess.run([program, *words.split(), *flags], capture_output=True, check=False)
    head, _, body = done.stdout.partition(b"\r\n\r\n" if b"\r\n" in done.stdout[:40] else b"\n\n")
    return done.returncode, head.decode(), body, done.stderr.decode().strip()
