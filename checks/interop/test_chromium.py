"""Headless Chromium loading a page through the edge. The page's script checks every answer."""

import base64
import hashlib
import json
import os
from collections import Counter
from statistics import median
from typing import Protocol

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from mirror import POLICY, Mirror
from proxies import start_both
from rig import HOST, PATIENCE_S, Rig

OFFLINE = [
    f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {HOST}",
    "--no-proxy-server",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


class Judged(Protocol):
    verdict: object


def browse(rig: Rig, mirror: Judged, port: int, page: str, transport: list[str] | None = None) -> None:
    """Opens a page, and waits for its verdict. Without flags for its `transport`, the browser uses QUIC alone."""
    key = x509.load_pem_x509_certificate(rig.cert.read_bytes()).public_key()
    pin = base64.b64encode(hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest())
    flags = [
        "--headless",
        "--disable-gpu",
        f"--user-data-dir={rig.folder / 'profile'}",
        f"--log-net-log={rig.folder / 'net.json'}",
        *(transport or [f"--origin-to-force-quic-on={HOST}:{port}"]),
        f"--ignore-certificate-errors-spki-list={pin.decode()}",
        *OFFLINE,
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ]
    browser = rig.start("chromium", "chromium", *flags, f"https://{HOST}:{port}/{page}")
    rig.wait_until("chromium", browser, lambda: mirror.verdict)
    browser.terminate()
    browser.wait(PATIENCE_S)


@pytest.mark.parametrize("proxy", ["nginx", "edge"])
def test_a_large_upload_that_is_answered_early_gets_its_answer(rig: Rig, mirror: Mirror, proxy: str) -> None:
    browse(rig, mirror, getattr(start_both(rig, mirror.server_port), proxy), "early.html")
    assert mirror.verdict == {"protocol": "h3", "results": ["404 early", "413 early", "200 early", "204 "] * 5}


def test_a_page_and_its_requests_load_with_both_tables_in_use(rig: Rig, mirror: Mirror, port: int) -> None:
    browse(rig, mirror, port, "page.html")
    assert mirror.verdict == {"protocol": "h3", "right": 300, "problems": []}

    # One event a line. The end of the log may be cut off.
    lines = (rig.folder / "net.json").read_text().splitlines()[:-1]
    entries = [json.loads(line.rstrip("],")) for line in lines if line.startswith('{"params"')]
    events = [entry["params"] for entry in entries]
    received = [event["compressed_headers_length"] for event in events if "compressed_headers_length" in event]
    stream_bytes: Counter[int] = Counter()
    for frame in (event for event in events if event.keys() == {"stream_id", "fin", "offset", "length"}):
        if frame["fin"] and frame["stream_id"] % 4 == 0:
            end = int(frame["offset"]) + frame["length"]
            stream_bytes[frame["stream_id"]] = min(end, stream_bytes.get(frame["stream_id"], end))
    # Either direction has a value of this length or more, which Huffman coding alone cannot halve.
    assert median(received) < len(POLICY) / 2
    sent = [size for _, size in sorted(stream_bytes.items())]
    bursts, singles = sent[:240], sent[240:]
    assert median(bursts) < len(POLICY) / 2
    # With prompt acknowledgements these are references alone, in 23 bytes. Late ones leave no room for inserts.
    assert len(singles) > 40 and median(singles) < 40
    kinds = json.loads(lines[0].rstrip(",") + "}")["constants"]["logEventTypes"]
    offer = next(entry["params"] for entry in entries if entry["type"] == kinds["HTTP3_SETTINGS_RECEIVED"])
    assert offer["SETTINGS_QPACK_MAX_TABLE_CAPACITY"] >= 4096 and offer["SETTINGS_QPACK_BLOCKED_STREAMS"] >= 100
