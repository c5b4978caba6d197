"""Runs any client against any server, over a wire. Every client checks every answer.

A path ends in the size of its body, and the body is the path repeated, as `larkwire backend` serves it.
"""

import base64
import datetime
import hashlib
import json
import os
import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

from aioquic_peer import right_body
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat, PublicFormat
from dissect import Packet, Type, dissect
from rig import HOST, PATIENCE_S, Rig, run
from test_chromium import OFFLINE
from test_ngtcp2 import free_port
from wire import Wire

HERE = Path(__file__).parent
AIOQUIC = [sys.executable, HERE / "aioquic_peer.py"]
H3_NO_ERROR = 0x100
PROGRAMS = {"larkwire": "larkwire", "released": os.environ.get("RELEASED", "")}
REPLAYERS = {"quinn": ["compare", "replay-stock"], "quiche": ["quiche-peer", "replay"], "s2n": ["s2n-peer", "replay"]}
PROXIES = {"quinn": ["compare", "serve-quinn"], "quiche": ["quiche-peer", "serve"], "s2n": ["s2n-peer", "serve"]}

NGINX = """
daemon off; master_process off; {user} pid {folder}/nginx.pid; error_log stderr info;
events {{ worker_connections 4096; }}
http {{
  access_log off; client_max_body_size 0; keepalive_requests 100000;
  client_body_temp_path {folder}/body; proxy_temp_path {folder}/proxy;
  fastcgi_temp_path {folder}/f; uwsgi_temp_path {folder}/u; scgi_temp_path {folder}/s;
  server {{
    listen {address} quic; ssl_certificate {cert}; ssl_certificate_key {key}; {settings}
    location / {{ proxy_pass http://{backend}; proxy_http_version 1.1; proxy_set_header Host $host; }}
  }}
}}
"""


@dataclass
class Request:
    response_bytes: int
    request_bytes: int = 0
    """aioquic, ngtcp2 and Chromium send no body here."""
    phone: int = 0
    """Each has a connection of its own. Chromium has one in all."""
    at_ms: int = 0
    headers: list[tuple[str, str]] = field(default_factory=list)


class Stage:
    """One client, one server and the wire between them. The flags of a case are in each peer's own words."""

    def __init__(self, rig: Rig, client: str, server: str) -> None:
        self.rig, self.client, self.server = rig, client, server
        self.host, self.ca = HOST, rig.cert
        self.workload, self.key_log = rig.folder / "workload.jsonl", rig.folder / "keys.log"
        self.ours_is_up = client == "larkwire"
        self.report: dict[str, dict[str, float]] = {}

    def serve(self, requests: Iterable[Request], *flags: str) -> Wire:
        """Starts the server, and gives the wire to it."""
        self.lines: list[dict[str, Any]] = [
            asdict(request)
            | {"path": f"/{number}-{request.response_bytes}", "class": "ride"}
            | {"method": "PUT" if request.request_bytes else "GET"}
            for number, request in enumerate(requests)
        ]
        self.workload.write_text("".join(json.dumps(line) + "\n" for line in self.lines))
        port = free_port()
        process = self.rig.start("server", *self.server_command(port, flags))
        table = Path("/proc/net/udp6" if ":" in self.host else "/proc/net/udp")
        self.rig.wait_until("server", process, lambda: f":{port:04X} 0000" in table.read_text())
        self.wire = self.rig.cleanup.enter_context(Wire(self.host, port))
        return self.wire

    def address(self, port: int) -> str:
        return f"[{self.host}]:{port}" if ":" in self.host else f"{self.host}:{port}"

    def server_command(self, port: int, flags: tuple[str, ...]) -> list[object]:
        rig, config = self.rig, self.rig.folder / "server.conf"
        if self.server == "aioquic":
            return [*AIOQUIC, "serve", self.host, port, f"--cert={rig.cert}", f"--key={rig.key}", *flags]
        if self.server == "ngtcp2":
            files = rig.folder / "files"
            files.mkdir()
            for line in self.lines:
                (files / line["path"][1:]).write_bytes(right_body(line["path"], line["response_bytes"]))
            options = ["--quiet", f"--htdocs={files}", "--handshake-timeout=60s", *flags]
            return ["gtlsserver", *options, self.host, port, rig.key, rig.cert]
        backend = f"{HOST}:{rig.serve('backend', f'--workload={self.workload}')}"
        values = {"address": self.address(port), "cert": rig.cert, "key": rig.key, "backend": backend}
        if self.server in PROXIES:
            options = [f"--{name.replace('address', 'listen')}={value}" for name, value in values.items()]
            return [*PROXIES[self.server], *options, *flags]
        values["settings"] = "\n".join(flags)
        if self.server == "nginx":
            config.write_text(NGINX.format(user="user root;" * (os.geteuid() == 0), folder=rig.folder, **values))
            return ["nginx", "-e", "stderr", "-c", config]
        settings = f"key_log = true\n{values['settings']}"
        config = rig.edge_config(self.address(port), f"http://{backend}", settings)
        return ["env", f"SSLKEYLOGFILE={self.key_log}", PROGRAMS[self.server], "edge", f"--config={config}"]

    def fetch(self, *flags: str) -> None:
        """Runs the client. Every answer must be right, and neither end may close a connection with an error."""
        if self.client == "aioquic":
            run(*AIOQUIC, "replay", self.host, self.wire.port, f"--workload={self.workload}", f"--ca={self.ca}", *flags)
        elif self.client == "ngtcp2":
            with ThreadPoolExecutor(64) as pool:
                list(pool.map(lambda phone: self.ngtcp2(phone, *flags), {line["phone"] for line in self.lines}))
        elif self.client == "chromium":
            self.chromium()
        elif self.client == "larkwire" and len(self.lines) == 1:
            self.request(**self.lines[0])
        else:
            self.replay(*flags)
        self.__dict__.pop("packets", None)
        for packet in self.packets:
            for close in packet.all(Type.TRANSPORT_CLOSE) + packet.all(Type.APPLICATION_CLOSE):
                # 0x0c stands for any code of the application's during a handshake.
                assert close.numbers[0] in (0, 0x0C, H3_NO_ERROR) or self.is_farewell(packet), (
                    packet.datagram.up,
                    close,
                )

    def is_farewell(self, packet: Packet) -> bool:
        """Chromium reports its own shutdown as an error."""
        return self.client == "chromium" and packet.datagram.up

    def request(self, path: str, response_bytes: int, request_bytes: int, **_: object) -> None:
        """This has the client's own sockets, which the phones of `larkwire fleet` do not."""
        upload = self.rig.folder / "upload"
        upload.write_bytes(os.urandom(request_bytes))
        url = f"https://{self.address(self.wire.port)}{path}"
        flags = [f"--ca={self.ca}", "--server-name=localhost"]
        flags += ["--http3-only", f"--timeout={PATIENCE_S}", *["-XPUT", f"--data=@{upload}"] * bool(request_bytes)]
        done = run("env", f"SSLKEYLOGFILE={self.key_log}", "larkwire", "request", *flags, url)
        assert done.stdout.encode() == right_body(path, response_bytes)

    def replay(self, *flags: str) -> None:
        command = [*REPLAYERS.get(self.client, []), f"--patience-seconds={PATIENCE_S // 2}"]
        if self.client in PROGRAMS:
            log = [] if self.server in PROGRAMS else ["env", f"SSLKEYLOGFILE={self.key_log}"]
            command = [*log, PROGRAMS[self.client], "fleet"]
        target = [f"--edge={self.address(self.wire.port)}", f"--ca={self.ca}", "--server-name=localhost"]
        self.report = json.loads(
            run(*command, *target, f"--workload={self.workload}", "--cold", "--json", *flags).stdout
        )
        counts: list[object] = [self.report[key] for key in ("requests", "failed", "wrong", "unfinished")]
        assert counts == [len(self.lines), 0, 0, 0], self.report

    def ngtcp2(self, phone: int, *flags: str) -> None:
        own = {line["path"]: line["response_bytes"] for line in self.lines if line["phone"] == phone}
        options = ["--quiet", "--exit-on-all-streams-close", "--handshake-timeout=60s", f"--download={self.rig.folder}"]
        run("gtlsclient", *options, *flags, self.host, self.wire.port, *(f"https://localhost{path}" for path in own))
        for path, size in own.items():
            download = self.rig.folder / path[1:]
            assert download.read_bytes() == right_body(path, size), path
            download.unlink()

    def chromium(self) -> None:
        rig, address, page = self.rig, f"localhost:{self.wire.port}", self.rig.folder / "replay.html"
        text = (HERE / page.name).read_text().replace("@ORIGIN@", f"https://{address}")
        page.write_text(text.replace("@REQUESTS@", json.dumps(self.lines)))
        key = x509.load_pem_x509_certificate(rig.cert.read_bytes()).public_key()
        pin = base64.b64encode(
            hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()
        )
        flags = [
            *["--headless", "--disable-gpu", "--enable-logging=stderr", f"--user-data-dir={rig.folder / 'profile'}"],
            # The page is a file, so its requests are to another origin.
            "--disable-web-security",
            f"--origin-to-force-quic-on={address}",
            f"--ignore-certificate-errors-spki-list={pin.decode()}",
            *(flag.replace("MAP *", f"MAP {address} {self.address(self.wire.port)}, MAP *") for flag in OFFLINE),
            *(["--no-sandbox"] if os.geteuid() == 0 else []),
        ]
        browser = rig.start("chromium", "chromium", *flags, page.as_uri())
        rig.wait_until("chromium", browser, lambda: "verdict: " in rig.log("chromium"))
        browser.terminate()
        browser.wait(PATIENCE_S)
        assert f"verdict: {len(self.lines)} right." in rig.log("chromium"), rig.log("chromium")[-2000:]

    @cached_property
    def packets(self) -> list[Packet]:
        return dissect(self.wire.datagrams[:], self.key_log.read_text())

    def sent(self, up: bool, type: Type | None = None) -> list[Packet]:
        """The packets of one direction, or those of them with a frame of this type."""
        return [packet for packet in self.packets if packet.datagram.up == up and (not type or packet.all(type))]

    def lengthen_chain(self) -> int:
        """Gives the server a leaf of about 6 kB under five intermediates. Returns the chain's size."""
        now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
        names = [x509.Name.from_rfc4514_string(f"CN={name}") for name in ["root", *"abcde", "localhost"]]
        keys, chain = [ec.generate_private_key(ec.SECP256R1()) for _ in names], list[x509.Certificate]()
        for depth, (name, key) in enumerate(zip(names, keys)):
            above, leaf = max(depth - 1, 0), name is names[-1]
            builder = x509.CertificateBuilder(names[above], name, key.public_key(), depth + 1, now - day, now + day)
            builder = builder.add_extension(x509.BasicConstraints(not leaf, None), critical=True)
            if leaf:
                # Random, so that compressing the chain gains little.
                hosts = ["localhost", *(f"{os.urandom(30).hex()}.test" for _ in range(90))]
                builder = builder.add_extension(x509.SubjectAlternativeName(map(x509.DNSName, hosts)), critical=False)
            chain.insert(0, builder.sign(keys[above], hashes.SHA256()))
        self.ca = self.rig.folder / "root.pem"
        self.ca.write_bytes(chain.pop().public_bytes(Encoding.PEM))
        self.rig.cert.write_bytes(b"".join(cert.public_bytes(Encoding.PEM) for cert in chain))
        self.rig.key.write_bytes(keys[-1].private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        return sum(len(cert.public_bytes(Encoding.DER)) for cert in chain)
