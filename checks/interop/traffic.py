"""Ordinary requests and responses, and the rules by which the edge may treat one differently from nginx."""

import gzip
import random
from dataclasses import dataclass, field

VERSIONS = ("1.1", "2", "3")
KEY = "idempotency-key: key-of-{run}"
BEARER = "authorization: Bearer ann"


def response(status: int = 200, *fields: str, body: bytes = b"fine") -> bytes:
    return head(status, *fields, f"content-length: {len(body)}") + body


def head(status: int, *fields: str) -> bytes:
    return "\r\n".join([f"HTTP/1.1 {status} Status", *fields, "", ""]).encode("latin-1")


def chunk(data: bytes) -> bytes:
    return b"%x\r\n%s\r\n" % (len(data), data)


def noise(length: int) -> bytes:
    return random.Random(length).randbytes(length)


@dataclass(frozen=True)
class Rule:
    """A difference from nginx that is meant. docs/reference/edge.md and gateway.md state each one."""

    reason: str
    # What the edge's run must show instead.
    expected: dict[str, object]
    versions: tuple[str, ...] = VERSIONS


@dataclass(frozen=True)
class Case:
    name: str
    target: bytes = b"/"
    method: str = "GET"
    fields: list[str] = field(default_factory=list)
    body: bytes | None = None
    curl: list[str] = field(default_factory=list)
    # Bytes to write and seconds to wait. The connection is closed afterwards.
    script: list[bytes | float] = field(default_factory=lambda: [response()])
    reads_body: bool = True
    versions: tuple[str, ...] = VERSIONS
    rule: Rule | None = None


CHUNKED = "transfer-encoding: chunked"
TARGETS = [
    b'/stops?lines=["7","12"]',
    b"/search?q=<b>&filter={a|b}&caret=^&tick=`&back=\\",
    b'/odata/Rides("7")/<x>/`y`/{z}|[0]^',
    "/café/東京?q=ñ".encode(),
    b"/latin?name=caf\xe9",
    b"/sale?off=100%&bad=%zz&nul=%00",
    b"/files/a%2Fb%20c+d;v=1,2/",
    b"//double//slash",
    b"/.well-known/a..b/...",
    b"/?",
    b"/r?to=https://a.test/../x?y=1",
    b"/long?" + b"q" * 16_000,
]
REFUSED: dict[str, object] = {"status": 400, "request": None}

CASES = [
    *[Case(f"target {target[:30].decode('ascii', 'replace')}", target) for target in TARGETS],
    Case("dot segment", b"/a/../b", rule=Rule("Backends differ in which route such a path is under", REFUSED)),
    *[Case(method, method=method) for method in ["DELETE", "OPTIONS", "POST", "PUT", "PROPFIND", "PURGE"]],
    *[Case(f"{method} with a body", method=method, body=b"{}") for method in ["GET", "DELETE", "PATCH", "POST"]],
    Case("HEAD", method="HEAD", script=[head(200, "content-length: 5000")]),
    Case("HEAD of a chunked body", method="HEAD", script=[head(200, CHUNKED)]),
    Case(
        "HTTP/1.0",
        curl=["--http1.0"],
        versions=("1.1",),
        script=[head(200, CHUNKED), chunk(b"old"), chunk(b"")],
    ),
    Case(
        "HTTP/1.0 with a late end",
        curl=["--http1.0"],
        versions=("1.1",),
        script=[head(200, CHUNKED), chunk(b"old"), 3.0, chunk(b"")],
    ),
    Case(
        "HTTP/1.0 with no host",
        curl=["--http1.0"],
        fields=["host:"],
        versions=("1.1",),
        rule=Rule("The host decides the route and whose key it is", REFUSED),
    ),
    Case("absolute target", b"https://127.0.0.1/a?b", versions=("1.1",)),
    Case(
        "fragment",
        b"/a?b#c",
        versions=("1.1",),
        rule=Rule("A fragment is no part of a request", {"request": [b"GET", b"/a?b"]}),
    ),
    Case("TLS 1.2", curl=["--tls-max", "1.2"], versions=("1.1", "2")),
    Case(
        "key exchange on P-384",
        curl=["--curves", "P-384"],
        rule=Rule("It is slow, and every client has P-256", {"whole": False}),
    ),
    Case("odd host", fields=["host: My_App.Test.:443"]),
    # Request fields
    Case("300 fields", fields=[f"x-field-{n}: {n}" for n in range(300)]),
    Case("a token of 24 kB", fields=["authorization: Bearer " + "t" * 24_000]),
    Case("50 kB of fields", fields=[f"x-part-{n}: " + "p" * 7_000 for n in range(7)]),
    Case("150 cookies", fields=["cookie: " + "; ".join(f"c{n}={'v' * 60}" for n in range(150))]),
    Case("odd fields", fields=["x-empty;", "x_under: 1", "x-city: Zürich", "x-tab: a\tb", "x-two: 1", "x-two: 2"]),
    Case("conditions", fields=['if-none-match: W/"7"', "range: bytes=0-1", "accept-encoding: gzip, br"]),
    Case(
        "a forwarded address",
        fields=["x-real-ip: 203.0.113.9"],
        rule=Rule("A client must not name its own address", {"request fields": []}),
    ),
    # Request bodies
    *[Case(f"upload of {size}", method="POST", body=noise(size)) for size in [1, 4096, 4097, 300_000, 20_000_000]],
    Case("upload of no stated length", method="PUT", body=noise(500_000), curl=["--upload-file", "-"]),
    Case(
        "invited upload",
        method="POST",
        body=noise(100_000),
        fields=["expect: 100-continue"],
        rule=Rule("nginx 1.26 has no 1xx", {"interim": [100], "status": 200}, ("2", "3")),
    ),
    Case("payment", method="POST", body=b'{"cents":740}', fields=[KEY, BEARER], script=[response(201)]),
    Case("payment with no body", method="POST", fields=[KEY, BEARER]),
    *[
        Case(
            f"{status} before the body", method="POST", body=noise(200_000), script=[response(status)], reads_body=False
        )
        for status in [401, 413]
    ],
    # Responses
    *[Case(f"status {status}", script=[response(status)]) for status in [201, 299, 404, 418, 429, 451, 500, 503, 599]],
    Case("status 204", script=[head(204)]),
    Case("status 205", script=[response(205, body=b"")]),
    Case("status 206", script=[response(206, "content-range: bytes 0-3/90")]),
    Case("status 304", script=[head(304, 'etag: "7"', "content-length: 90")]),
    Case("redirect", script=[response(302, "location: /login?next=/a b", "set-cookie: a=1", "set-cookie: b=2")]),
    Case("no reason phrase", script=[b"HTTP/1.1 200\r\ncontent-length: 2\r\n\r\nok"]),
    Case("bare line feeds", script=[b"HTTP/1.1 200 OK\ncontent-length: 2\n\nok"]),
    Case("body until close", script=[b"HTTP/1.0 200 OK\r\n\r\n", noise(100_000)]),
    Case("chunks", script=[head(200, CHUNKED), b"3;note=1\r\nabc\r\n", 0.1, chunk(noise(70_000)), chunk(b"")]),
    Case("download of 20 MB", script=[response(body=noise(20_000_000))]),
    Case("gzip", script=[response(200, "content-encoding: gzip", body=gzip.compress(b"map" * 999, mtime=0))]),
    Case("300 response fields", script=[response(200, *[f"set-cookie: c{n}={n}" for n in range(300)])]),
    Case("a policy of 40 kB", script=[response(200, "content-security-policy: " + "p" * 40_000)]),
    Case(
        "odd response fields", script=[response(200, "x-empty:", "X-Name: caf\xe9", "x-spaced:   7  ", "keep-alive: a")]
    ),
    Case("uninvited 100", script=[head(100), response()], rule=Rule("nginx 1.26 has no 1xx", {"body": b"fine"})),
    Case(
        "early hints",
        script=[head(103, "link: </a.css>"), 0.1, response()],
        rule=Rule("nginx 1.26 has no 1xx", {"interim": [103], "status": 200, "body": b"fine"}, ("2", "3")),
        versions=("2", "3"),
    ),
    Case("folded field", script=[response(200, "x-long: a\r\n b")]),
    Case("space in a name", script=[response(200, "x bad: 1")]),
    Case(
        "control byte in a value",
        script=[response(200, "x-odd: a\x01\x7fb")],
        rule=Rule("HTTP/2 and HTTP/3 cannot carry it", {"status": 502}),
    ),
    Case("identity coding", script=[response(200, "transfer-encoding: identity")]),
    Case(
        "length and chunks",
        script=[head(200, CHUNKED, "content-length: 3"), chunk(b"abcd"), chunk(b"")],
        rule=Rule("Chunks win (RFC 9112 section 6.3)", {"body": b"abcd"}),
    ),
    Case("204 with a length", script=[head(204, "content-length: 0")]),
    Case("bytes after the body", script=[response() + b"\r\n"]),
    Case("space after a chunk size", script=[head(200, CHUNKED), b"3 \r\nabc\r\n", chunk(b"")]),
    Case(
        "chunks with bare line feeds",
        script=[head(200, CHUNKED), b"3\nabc\n0\n\n"],
        rule=Rule("Parsers disagree on where such a chunk ends", {"whole": False}),
    ),
    Case(
        "trailers",
        script=[head(200, CHUNKED, "trailer: sum"), chunk(b"abc"), b"0\r\nsum: 1\r\n\r\n"],
        rule=Rule("nginx drops them", {"whole": True, "body": b"abc", "trailers": b"sum: 1\r\n"}, ("2", "3")),
    ),
    Case("status 999", script=[response(999)]),
    Case(
        "426 with upgrade",
        script=[response(426, "upgrade: websocket")],
        rule=Rule("The field is hop-by-hop", {"status": 426, "fields": [], "whole": True}),
    ),
    Case("challenge", script=[response(401, 'www-authenticate: Basic realm="a"', "www-authenticate: Bearer")]),
    Case("body cut short", script=[head(200, "content-length: 9"), b"half", 0.5]),
    Case("no response", method="POST", body=b"x", script=[]),
    # Patience
    Case("long poll", script=[45.0, response()]),
    Case("slow payment", method="POST", body=b"{}", fields=[KEY, BEARER], script=[45.0, response(201)]),
    Case("pause in a body", script=[head(200, CHUNKED), chunk(b"{}\n"), 45.0, chunk(b"{}\n"), chunk(b"")]),
    Case(
        "payment at 40 kbit/s", method="POST", body=noise(220_000), fields=[KEY, BEARER], curl=["--limit-rate", "5000"]
    ),
]
