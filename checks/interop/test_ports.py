"""Configurations that were ported from nginx and Envoy. Backends and clients must see what they saw before."""

import base64
import hashlib
import os
import re
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from urllib.parse import parse_qs, urlsplit

import pytest
from proxies import free_port, is_listening
from rig import HOST, PATIENCE_S, Rig, run

PORTS = Path(__file__).with_name("ports")
VERSIONS = ["--http1.1", "--http2", "--http3-only"]
EDGE = f'listen = "{HOST}:0"\ncert = "cert.pem"\nkey = "key.pem"\nledger = "ledger.sqlite"\nworkers = 1\n'
NGINX = """
daemon off; master_process off; {user} pid nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off; proxy_http_version 1.1;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;
  {site}
}}
"""
# Each hop sets these for itself, or only the edge does.
REQUEST_OWN = {"connection", "via", "x-forwarded-host", "x-request-id"}
RESPONSE_OWN = {
    "connection",
    "content-length",
    "date",
    "server",
    "alt-svc",
    "x-request-id",
    "cache-status",
    "age",
    "vary",
}
RESPONSE_OWN |= {"access-control-expose-headers", "etag", "last-modified", "accept-ranges"}
ANN = "authorization: Basic " + base64.b64encode(b"ann:secret").decode()


@dataclass(frozen=True)
class Ask:
    target: str
    fields: tuple[str, ...] = ()
    method: str = "GET"
    body: str | None = None


@dataclass
class Seen:
    status: int
    fields: dict[str, str]
    body: str
    # The pool, the request line, the fields and the body of each request that a backend has got for it.
    arrivals: list[tuple[str, str, dict[str, str], bytes]] = field(default_factory=list)


class Pool(ThreadingHTTPServer):
    def __init__(self, name: str, arrivals: list[tuple[str, str, dict[str, str], bytes]]) -> None:
        super().__init__((HOST, 0), Recorder)
        self.name = name
        self.arrivals = arrivals


class Recorder(BaseHTTPRequestHandler):
    """Answers with the `status` and the `location` that the query names."""

    server: Pool

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        fields = {name.lower(): value for name, value in self.headers.items() if name.lower() not in REQUEST_OWN}
        if (self.command, self.path) != ("OPTIONS", "/"):
            self.server.arrivals.append((self.server.name, f"{self.command} {self.path}", fields, body))
        wishes = {name: values[0] for name, values in parse_qs(urlsplit(self.path).query).items()}
        self.send_response(int(wishes.get("status", 200)))
        sent = {"content-type": "text/plain", "content-length": "2", "content-disposition": "inline"}
        sent |= {"access-control-allow-origin": "*", "x-long": "a" * int(wishes.get("long", 1))}
        for name, value in (sent | {name: wishes[name] for name in wishes.keys() & {"location"}}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else b"ok")

    do_HEAD = do_POST = do_PUT = do_DELETE = do_OPTIONS = do_GET

    def log_message(self, *_: object) -> None:
        pass


class Site:
    """The backends of one port, with the edge before them."""

    def __init__(self, rig: Rig, name: str) -> None:
        self.rig = rig
        self.name = name
        self.arrivals: list[tuple[str, str, dict[str, str], bytes]] = []
        settings = (PORTS / f"{name}.toml").read_text()
        self.blanks = {"folder": str(rig.folder)}
        for pool_name in re.findall(r"//@(\w+)@", settings):
            pool = rig.cleanup.enter_context(Pool(pool_name, self.arrivals))
            Thread(target=pool.serve_forever, args=[0.05]).start()
            rig.cleanup.callback(pool.shutdown)
            self.blanks[pool_name] = f"{HOST}:{pool.server_port}"
        password = base64.b64encode(hashlib.sha1(b"secret").digest()).decode()
        files = {
            "htpasswd": f"ann:{{SHA}}{password}\n",
            "www/js-sdk/a.js": "let a",
            "edge.toml": EDGE + self.fill(settings),
        }
        files |= {
            "keys.txt": "public-key public-token\nadmin-key admin-token\n",
            "admin-keys.txt": "admin-key admin-token",
        }
        for path, text in files.items():
            (rig.folder / path).parent.mkdir(parents=True, exist_ok=True)
            (rig.folder / path).write_text(text)
        self.edge = rig.listen("edge", f"--config={rig.folder / 'edge.toml'}")

    def fill(self, text: str) -> str:
        return re.sub(r"@(\w+)@", lambda blank: self.blanks.get(blank[1], blank[0]), text)

    def start_nginx(self) -> int:
        rig, port = self.rig, free_port()
        self.blanks["listen"] = f"listen {HOST}:{port} ssl; listen {HOST}:{port} quic; http2 on; "
        self.blanks["listen"] += f"ssl_certificate {rig.cert}; ssl_certificate_key {rig.key};"
        site = self.fill((PORTS / f"{self.name}.conf").read_text())
        (rig.folder / "nginx.conf").write_text(NGINX.format(user="user root;" if os.geteuid() == 0 else "", site=site))
        nginx = rig.start("nginx", "nginx", "-e", "stderr", "-p", rig.folder, "-c", rig.folder / "nginx.conf")
        rig.wait_until("nginx", nginx, lambda: is_listening(port))
        return port

    def send(self, port: int, ask: Ask, version: str = "--http2") -> Seen:
        command = ["curl", "--silent", "--include", "--cacert", self.rig.cert, "--max-time", PATIENCE_S, version]
        command += ["https://localhost/", "--connect-to", f"::{HOST}:{port}", "--request-target", ask.target]
        command += ["--head"] if ask.method == "HEAD" else ["--request", ask.method]
        command += [] if ask.body is None else ["--data-binary", ask.body]
        head, _, body = run(*command, *(word for it in ask.fields for word in ("--header", it))).stdout.partition(
            "\n\n"
        )
        status, *lines = head.splitlines()
        fields: dict[str, str] = {}
        for name, value in (line.split(": ", 1) for line in lines if not line.startswith("larkwire-")):
            fields[name.lower()] = ", ".join(filter(None, [fields.get(name.lower()), value]))
        seen = Seen(
            int(status.split()[1]), {it: fields[it] for it in fields.keys() - RESPONSE_OWN}, body, self.arrivals[:]
        )
        self.arrivals.clear()
        # A proxy's own page is its own affair.
        if seen.status >= 300 and not seen.arrivals:
            seen.body = ""
            for name in ["content-type", "cache-control", "allow", "www-authenticate"]:
                seen.fields.pop(name, None)
        return seen


@contextmanager
def started(folder: Path, name: str) -> Iterator[Site]:
    with ExitStack() as cleanup:
        yield Site(Rig(folder, cleanup), name)


PAGE = "origin: https://www.example.com"
# Each request, its status, and how many backends it reaches.
SCRIPTS = {
    "api": [
        (Ask("/"), 200, 1),
        (
            Ask("/settings/?a=%2F&long=20000", ("cookie: a=1", "x-forwarded-for: 192.0.2.9, 192.0.2.7, 10.1.1.1")),
            200,
            1,
        ),
        (Ask("/api/store/", method="POST", body="{}"), 200, 1),
        (Ask("/api/42/envelope/?key=a", method="POST", body="x" * 100_000), 200, 1),
        (Ask("/api/0/projects/", method="PUT", body="{}"), 200, 1),
        (Ask("/api/0/relays/live/"), 200, 1),
        (Ask("/auth/?status=302&location=/login/"), 302, 1),
        (Ask("/_static/a.css"), 200, 1),
        (Ask("/_assets/chunks/a.js?v=1"), 200, 1),
        (Ask("/_assets/b.js?status=404"), 404, 1),
        (Ask("/js-sdk/a.js"), 200, 0),
        (Ask("/js-sdk/a.js", method="HEAD"), 200, 0),
        (Ask("/js-sdk/a.js", ("range: bytes=1-2",)), 206, 0),
        (Ask("/js-sdk/b.js"), 404, 0),
        (Ask("/js-sdk/a.js", method="POST", body="a"), 405, 0),
    ],
    "tiles": [
        (Ask("/"), 404, 0),
        (Ask("/favicon.ico"), 404, 0),
        (Ask("/data/v3/1/0/0.pbf", (PAGE,)), 200, 1),
        (Ask("/data/v3/1/0/0.pbf", (PAGE, "cache-control: no-cache")), 200, 0),
        (Ask("/data/v3/1/0/0.pbf", ("origin: https://other.example.com",)), 200, 0),
        (Ask("/data/v3/1/0/0.pbf", ("cookie: a=1",), method="HEAD"), 200, 0),
        (Ask("/data/v3/1/0/0.pbf?style=a", ("x-real-ip: 192.0.2.7",)), 200, 1),
        (Ask("/data/v3/9/9/9.pbf?status=500", (PAGE,)), 500, 1),
        (Ask("/data/v3/9/9/9.pbf?status=500"), 500, 1),
    ],
    "steps": [
        (Ask("/old/a%20b?c=d", method="POST", body="a"), 308, 0),
        (Ask("/ping?a"), 200, 0),
        (Ask("/ping/"), 404, 0),
        (Ask("/office/", ("x-forwarded-for: 10.1.2.3",)), 200, 1),
        (Ask("/office/", ("x-forwarded-for: 10.9.2.3",)), 403, 0),
        (Ask("/office/"), 403, 0),
        (Ask("/staff/", (ANN,)), 200, 1),
        (Ask("/staff/", ("authorization: Basic YW5uOm5v",)), 401, 0),
        (Ask("/reads/", method="HEAD"), 200, 1),
        (Ask("/reads/", method="DELETE"), 405, 0),
        (Ask("/v1/rides?page=2", ("x-build: 7", "x-debug: 1", "x-app: forged")), 200, 1),
        (Ask("/v1/rides?status=404", ("x-app: forged", "x-page: forged")), 404, 1),
        (Ask("/v1/rides?status=303&location=/v2/rides/7", method="POST", body="a"), 303, 1),
    ],
}


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("name", SCRIPTS)
def test_a_port_does_what_nginx_does(name: str, version: str, tmp_path: Path) -> None:
    with started(tmp_path, name) as site:
        nginx = site.start_nginx()
        for ask, status, arrivals in SCRIPTS[name]:
            before, after = (site.send(port, ask, version) for port in (nginx, site.edge))
            assert after == before, ask
            assert (after.status, len(after.arrivals)) == (status, arrivals), ask


# What Envoy's configuration says of each route: the pool, the path there, and the key that it needs.
GATEWAY = [
    ("/auth/v1/verify?token=a", "auth", "/verify?token=a", None),
    ("/auth/v1/callback", "auth", "/callback", None),
    ("/auth/v1/authorize", "auth", "/authorize", None),
    ("/auth/v1/.well-known/jwks.json", "auth", "/.well-known/jwks.json", None),
    ("/.well-known/oauth-authorization-server", "auth", "/.well-known/oauth-authorization-server", None),
    ("/sso/saml/acs", "auth", "/sso/saml/acs", None),
    ("/sso/saml/metadata", "auth", "/sso/saml/metadata", None),
    ("/functions/v1/hello", "functions", "/hello", None),
    ("/storage/v1/object/a%20b.png", "storage", "/object/a%20b.png", None),
    ("/auth/v1/user", "auth", "/user", "public"),
    ("/rest/v1/rides?select=*", "rest", "/rides?select=*", "public"),
    ("/graphql/v1", "rest", "/rpc/graphql", "public"),
    ("/realtime/v1/api/broadcast", "realtime", "/api/broadcast", "public"),
    ("/realtime/v1/websocket", "realtime", "/socket/websocket", "public"),
    ("/pg/tables", "meta", "/tables", "admin"),
]


def test_the_gateway_does_what_envoys_configuration_says(tmp_path: Path) -> None:
    with started(tmp_path, "gateway") as site:

        def arrival(ask: Ask) -> tuple[str, str, dict[str, str]]:
            seen = site.send(site.edge, ask)
            assert (seen.status, seen.fields["access-control-allow-origin"]) == (200, "*"), ask
            return seen.arrivals[0][:3]

        for target, pool, path, key in GATEWAY:
            got, line, fields = arrival(Ask(target, (f"apikey: {key}-key",) if key else ()))
            assert (got, line, fields["x-forwarded-port"]) == (pool, f"GET {path}", "443")
            assert target.startswith(fields["x-forwarded-prefix"]) and "x-token" not in fields
            assert fields["host"] == ("tenant.realtime" if pool == "realtime" else "localhost")
            if key:
                mirror = fields["x-api-key"] if "socket" in path else fields["authorization"].removeprefix("Bearer ")
                assert fields["apikey"] == mirror == f"{key}-token"
                assert site.send(site.edge, Ask(target)).status == 401
        assert arrival(Ask("/rest/v1/a?apikey=public-key"))[2]["authorization"] == "Bearer public-token"
        own = ("apikey: public-key", "authorization: Bearer mine")
        assert arrival(Ask("/rest/v1/a", own))[2]["authorization"] == "Bearer mine"
        assert arrival(Ask("/graphql/v1", own))[2]["content-profile"] == "graphql_public"
        assert arrival(Ask("/graphql/v1", (*own, "content-profile: mine")))[2]["content-profile"] == "mine"
        pool, _, fields = arrival(Ask("/project/default", (ANN,)))
        assert pool == "studio" and "authorization" not in fields
        preflight = Ask("/rest/v1/a", (PAGE, "access-control-request-method: PATCH"), "OPTIONS")
        closed = [(Ask(path, (ANN,)), 403) for path in ["/mcp", "/api/mcp", "/api/mcp.json"]]
        for ask, status in [(preflight, 204), (Ask("/"), 401), (Ask("/pg/tables", own), 401), *closed]:
            seen = site.send(site.edge, ask)
            assert (seen.status, seen.arrivals) == (status, []), ask
