"""Additions to kit.py: signed tokens, a backend that redirects, and Larkwire's own client."""

import base64

from kit import *

USER = 'user = { jwks = "keys.json" }\n'
REDIRECTS = "refused_statuses = [401, 421, 429, 431, 307, 308]\n"


def bearer(sub, more=""):
    """A fresh token each time. `sub` is JSON text. It writes keys.json once."""
    b64 = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    run = lambda *words, **more: subprocess.run(words, cwd=DIR, check=True, capture_output=True, **more).stdout
    if not (DIR / "jwt.key").exists():
        run("openssl", "genrsa", "-out", "jwt.key", "2048")
        modulus = bytes.fromhex(run("openssl", "rsa", "-in", "jwt.key", "-noout", "-modulus").decode().split("=")[1])
        (DIR / "keys.json").write_text(json.dumps({"keys": [{"kty": "RSA", "n": b64(modulus), "e": "AQAB"}]}))
    claims = f'{{"sub":{sub},{more}"jti":"{key()}","exp":{int(time.time()) + 3600}}}'
    text = b64(b'{"alg":"RS256"}') + "." + b64(claims.encode())
    return f"Bearer {text}." + b64(run("openssl", "dgst", "-sha256", "-sign", "jwt.key", input=text.encode()))


class Shop:
    """Charges for each POST, unless `moved` has its path: that gets 307 and nothing is done. For a key in `drops` it
    charges and drops the connection, and for one in `loses` it only drops it."""

    def __init__(self, moved=None):
        self.runs, self.drops, self.loses, self.delay, self.port = collections.Counter(), set(), set(), 0, port()
        self.url, self.moved, shop, lock = f"http://127.0.0.1:{self.port}", moved or {}, self, threading.Lock()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def answer(self, status, body=b"", more=b""):
                self.wfile.write(b"HTTP/1.1 %d X\r\n%scontent-length: %d\r\n\r\n%s" % (status, more, len(body), body))

            def do_GET(self):
                self.answer(200)

            do_OPTIONS = do_GET

            def do_POST(self):
                self.rfile.read(int(self.headers.get("content-length", 0)))
                name = self.headers.get("idempotency-key", "").strip('"')
                shop.headers = self.headers
                if name in getattr(shop, "limited", ()):
                    shop.limited.discard(name)
                    return self.answer(429)
                if self.path in shop.moved:
                    return self.answer(307, b"", f"location: {shop.moved[self.path]}\r\n".encode())
                if name not in shop.loses:
                    with lock:
                        shop.runs[name] += 1
                        count = shop.runs[name]
                if name in shop.drops or name in shop.loses:
                    shop.drops.discard(name), shop.loses.discard(name)
                    self.close_connection = True
                    return
                time.sleep(shop.delay)
                self.answer(201, f"charge {count} of {name}".encode())

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 512

            def handle_error(self, *_):
                pass

        threading.Thread(target=Server(("127.0.0.1", self.port), Handler).serve_forever, daemon=True).start()


def connect(edge):
    connection = http.client.HTTPSConnection("localhost", edge.port, context=tls(), timeout=70)
    plain = socket.create_connection(("127.0.0.1", edge.port), 70)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sock = tls().wrap_socket(plain, server_hostname="localhost")
    return connection


def post(edge, path, name, token="Bearer demo", body="amount=10", headers=None, method="POST", over=None):
    """As a third-party client. It follows no redirect."""
    location, connection = None, over
    try:
        connection = over or connect(edge)
        connection.request(method, path, body, {"idempotency-key": name, "authorization": token, **(headers or {})})
        response = connection.getresponse()
        status, verdict, text = response.status, response.getheader("larkwire-verdict"), response.read().decode()
        location = response.getheader("location")
    except (OSError, http.client.HTTPException) as error:
        status, verdict, text = None, None, repr(error)
    if connection and not over:
        connection.close()
    reason = text.split(":")[0].split()[0] if verdict and verdict != "replayed" and text else ""
    words = " ".join(str(word) for word in (status, verdict, reason) if word) or text
    return types.SimpleNamespace(status=status, verdict=verdict, body=text, location=location, text=words)


def follow(edge, path, name, *rest, **more):
    """As `curl -L`."""
    for _ in range(6):
        answer = post(edge, path, name, *rest, **more)
        if answer.status != 307:
            break
        path = answer.location
    return answer


def client(binary, edge, path, *flags, token="Bearer demo"):
    words = [binary, "request", edge.url + path, "--ca", "cert.pem", "-i", "-H", f"authorization: {token}", *flags]
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, cwd=DIR, env=ENV, check=False)
    lines = done.stdout.splitlines()
    verdict = next((line.split()[1] for line in lines if line.startswith("larkwire-verdict")), "")
    done.status = int(lines[0].split()[1]) if lines and lines[0].startswith("HTTP") else None
    done.text = (
        f"exit {done.returncode} {done.status or done.stdout.strip()} {verdict} {done.stderr.strip()[:160]}".strip()
    )
    return done


def ask(edge, path, name, token="Bearer demo", headers=None):
    return post(edge, path, name, token, None, {"larkwire-query": "status", **(headers or {})}, "OPTIONS")


def route(path, rules=""):
    return f'[[route]]\npath = "{path}"\n{rules}'
