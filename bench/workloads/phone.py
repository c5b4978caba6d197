"""One phone: its clock, its random values and the account of their entropy."""

import base64
import json
import random
import uuid
from collections.abc import Callable
from datetime import UTC, datetime
from email.utils import formatdate

START_MS = 1_790_000_000_000
CROCKFORD = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"


class Phone:
    """Every random value comes from here, so that `take_fresh_bytes` can count it."""

    def __init__(self, number: int, seed: str) -> None:
        self.number = number
        self.rng = random.Random(f"{seed}/{number}")
        self.at_ms = 0
        self.sequence = self.rng.randrange(1, 3000)
        self.locale = self.rng.choice(["en-US", "en-GB", "pt-BR", "es-MX", "de-DE"])
        self.android = self.rng.choice(["13", "14", "15"])
        self.model = self.rng.choice(["Pixel 8", "SM-A546B", "SM-S921U", "CPH2591"])
        self.ios = self.rng.choice(["17.6.1", "18.3.2", "18.5"])
        self._start_ms = START_MS + self.rng.randrange(-2000, 2000)
        self._unsent_bits: dict[str, int] = {}

    @property
    def unix_ms(self) -> int:
        return self._start_ms + self.at_ms

    @property
    def unix_s(self) -> int:
        return self.unix_ms // 1000

    def iso_time(self) -> str:
        now = datetime.fromtimestamp(self.unix_s, UTC)
        return f"{now:%Y-%m-%dT%H:%M:%S}.{self.unix_ms % 1000:03}Z"

    def http_date(self, age_s: int = 0) -> str:
        return formatdate(self.unix_s - age_s, usegmt=True)

    def record(self, text: str, bits: int) -> str:
        """Notes that the first request to contain `text` carries `bits` of entropy."""
        self._unsent_bits[text] = bits
        return text

    def take_fresh_bytes(self, request_text: str) -> float:
        """The entropy of the values in `request_text` that no earlier call saw."""
        sent = [text for text in self._unsent_bits if text in request_text]
        return sum(self._unsent_bits.pop(text) for text in sent) / 8

    def hex(self, size: int) -> str:
        return self.record(self.rng.randbytes(size).hex(), size * 8)

    def base64(self, size: int) -> str:
        text = base64.b64encode(self.rng.randbytes(size)).decode()
        return self.record(text, size * 8)

    def base64url(self, size: int) -> str:
        return self.record(base64url(self.rng.randbytes(size)), size * 8)

    def uuid(self, *, upper: bool = False) -> str:
        text = str(uuid.UUID(int=self.rng.getrandbits(128), version=4))
        return self.record(text.upper() if upper else text, 122)

    def ulid(self, age_s: int = 0) -> str:
        """48 bits of time in milliseconds, then 80 random ones."""
        value = (self.unix_ms - age_s * 1000) << 80 | self.rng.getrandbits(80)
        digits = (CROCKFORD[value >> shift & 31] for shift in range(125, -1, -5))
        return self.record("".join(digits), 80)

    def jwt(self, alg: str, claims: dict[str, str], issued_s: int, life_s: int) -> str:
        """A token whose signature is random bytes of the algorithm's length."""
        jti = self.rng.randbytes(12).hex()
        head = {"alg": alg, "typ": "JWT", "kid": "2026-09"}
        body = {**claims, "iat": issued_s, "exp": issued_s + life_s, "jti": jti}
        signed = f"{base64url(compact_json(head))}.{base64url(compact_json(body))}"
        signature = self.base64url({"HS256": 32, "ES256": 64, "RS256": 256}[alg])
        # A claim that outlives the token, such as the subject, counts only once.
        bits = sum(self._unsent_bits.pop(claim, 0) for claim in claims.values())
        return f"{self.record(signed, 96 + bits)}.{signature}"


class Expiring:
    """A value that `make(issued_s)` renews. The first is part-way through its life."""

    def __init__(self, phone: Phone, life_s: int, make: Callable[[int], str]) -> None:
        self._phone = phone
        self._life_s = life_s
        self._make = make
        self._issue(phone.unix_s - phone.rng.randrange(life_s))

    def __str__(self) -> str:
        if self._phone.unix_s >= self._expires_s:
            self._issue(self._phone.unix_s)
        return self._value

    def _issue(self, issued_s: int) -> None:
        self._value = self._make(issued_s)
        self._expires_s = issued_s + self._life_s


def expiring_jwt(phone: Phone, alg: str, life_s: int, **claims: str) -> Expiring:
    return Expiring(phone, life_s, lambda at_s: phone.jwt(alg, claims, at_s, life_s))


def base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def compact_json(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":")).encode()
