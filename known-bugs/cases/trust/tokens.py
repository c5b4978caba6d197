"""Makes RSA keys with openssl, and signs bearer tokens with them."""

import base64
import json

from common import FOLDER, subprocess, time


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def openssl(*words, **options):
    return subprocess.run(["openssl", *words], cwd=FOLDER, check=True, capture_output=True, **options).stdout


class Issuer:
    def __init__(self, kid="1", **members):
        self.file = f"jwt-{kid}.key"
        if not (FOLDER / self.file).exists():
            openssl("genrsa", "-out", self.file, "2048")
        modulus = bytes.fromhex(openssl("rsa", "-in", self.file, "-noout", "-modulus").decode().split("=")[1])
        self.jwk = {"kty": "RSA", "kid": kid, "n": b64(modulus), "e": "AQAB", **members}

    def publish(self, *others):
        (FOLDER / "keys.json").write_text(json.dumps({"keys": [it.jwk for it in (self, *others)]}))

    def bearer(self, claims, life=3600, **header):
        """`claims` is JSON text with no braces, so that numbers stay as they are written."""
        parts = [
            json.dumps({"alg": "RS256", "kid": self.jwk["kid"], **header}),
            f'{{{claims},"exp":{int(time.time()) + life}}}',
        ]
        text = ".".join(b64(part.encode()) for part in parts)
        return f"authorization: Bearer {text}." + b64(
            openssl("dgst", "-sha256", "-sign", self.file, input=text.encode())
        )
