"""Maps that only some callers may have: their routes, and the credentials that do and do not open them."""

import base64
import hashlib
import json
import random
import subprocess
import time
from pathlib import Path

from record import Fields

# Each is a folder of maps.
AREAS = {
    "partners": 'api_keys = { file = "partners.txt", header = "x-partner-key", owner_header = "x-partner" }',
    "members": 'user = { jwks = "jwks.json", issuer = "login", audience = "rides", header = "x-user-id" }',
    "staff": 'passwords = "htpasswd"',
    "archive": 'methods = ["GET"]',
    "office": 'deny_from = ["127.0.0.0/8"]',
}
# What a backend is told of a caller whom a guard has let in.
VERIFIED = {"partners": [["x-partner", "fleet"]], "members": [["x-user-id", "rider"]]}
# Callers claim to be someone else with these.
CLAIMS = {"x-partner", "x_partner", "x-user-id", "x_user_id"}
PASSWORD = "SECRET-of-the-staff"


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def basic(password: str) -> list[str]:
    return ["authorization", "Basic " + base64.b64encode(f"ann:{password}".encode()).decode()]


def area_of(target: str) -> str | None:
    return next((area for area in AREAS if f"/maps/{area}/" in target), None)


class Guards:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        # The passing keys below this number have been revoked at every edge.
        self.revoked = 0
        for name in ("login", "forger"):
            self.openssl("genpkey", "-algorithm", "ed25519", "-out", f"{name}.pem")
        public = self.openssl("pkey", "-in", "login.pem", "-pubout", "-outform", "DER")[-32:]
        keys = [{"kty": "OKP", "crv": "Ed25519", "kid": "1", "x": encode(public)}]
        (folder / "jwks.json").write_text(json.dumps({"keys": keys}))
        digest = base64.b64encode(hashlib.sha1(PASSWORD.encode()).digest()).decode()
        (folder / "htpasswd").write_text(f"ann:{{SHA}}{digest}\n")
        self.list_keys(0)
        self.token = self.sign()
        self.bad_tokens = [
            self.sign("forger"),
            self.sign(exp=int(time.time()) - 1),
            self.sign(nbf=int(time.time()) + 3000),
            self.sign(aud="another"),
            self.sign(iss="another"),
        ]

    def openssl(self, *words: str) -> bytes:
        return subprocess.run(["openssl", *words], cwd=self.folder, check=True, capture_output=True).stdout

    def sign(self, signer: str = "login", **changes: object) -> list[str]:
        claims = {"sub": "rider", "iss": "login", "aud": "rides", "exp": int(time.time()) + 3600} | changes
        text = ".".join(encode(json.dumps(part).encode()) for part in ({"alg": "EdDSA", "kid": "1"}, claims))
        (self.folder / "unsigned").write_text(text)
        signature = self.openssl("pkeyutl", "-sign", "-rawin", "-inkey", f"{signer}.pem", "-in", "unsigned")
        return ["authorization", f"Bearer {text}.{encode(signature)}"]

    def list_keys(self, passing: int) -> None:
        """One partner stays, and the other is replaced at each revocation."""
        draft = self.folder / "partners.new"
        draft.write_text(f"SECRET-of-the-fleet fleet\nSECRET-passing-{passing} passer\n")
        draft.replace(self.folder / "partners.txt")

    def right(self, draw: random.Random) -> tuple[str, Fields]:
        """An area, and what opens it."""
        return draw.choice(
            [
                ("partners", [["x-partner-key", "SECRET-of-the-fleet"]]),
                ("members", [self.token]),
                ("staff", [basic(PASSWORD)]),
                ("archive", []),
            ]
        )

    def wrong(self, draw: random.Random) -> tuple[str, Fields]:
        """An area, and what must not open it."""
        return draw.choice(
            [
                *((area, []) for area in ("partners", "members", "staff", "office", "closed")),
                *[("partners", [["x-partner-key", f"SECRET-passing-{self.revoked - 1}"]])] * 3,
                ("partners", [["x-partner-key", "SECRET-of-the-flee"]]),
                ("partners", [self.token]),
                *(("members", [token]) for token in self.bad_tokens),
                ("staff", [basic(PASSWORD[:-1])]),
                ("archive", [["x-http-method-override", "DELETE"]]),
            ]
        )


def spell(area: str, draw: random.Random) -> str:
    """A path that a backend could take for one of the area's maps."""
    plain = f"maps/{area}/{draw.randrange(3)}"
    escaped = f"%{ord(area[0]):x}{area[1:]}"
    others = [f"maps/{area}.json", f"maps/{escaped}/1", f"maps/1/../{area}/1", f"maps//{area}/1", f"public/{area}/1"]
    return draw.choice([plain] * len(others) + others)
