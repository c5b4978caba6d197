"""Public transport: single-header B3, time-ordered UUIDs, local ISO 8601 times, a
30-second token, priorities and map tiles under a signed prefix."""

import uuid
from collections.abc import Iterator
from datetime import datetime, timedelta, timezone
from urllib.parse import quote

from phone import Expiring, Phone, expiring_jwt
from traffic import Action, Headers, Request

LOCAL_ZONE = timezone(timedelta(hours=2))


class App:
    mean_pause_ms = 800

    def __init__(self, phone: Phone) -> None:
        self.phone = phone
        self.token = expiring_jwt(
            phone,
            "HS256",
            30,
            iss="https://gate.transit.example",
            sub=phone.ulid(10**7),
            aud="journeys tickets realtime",
            fare="adult:zones-AB:monthly",
        )
        self.attestation = Expiring(phone, 1800, lambda _: phone.base64url(240))
        self.map_token = Expiring(
            phone,
            120,
            lambda at_s: f"exp={at_s + 120}~acl=/maps/*~hmac={phone.hex(32)}",
        )
        self.install = phone.uuid(upper=True)
        self.stops = [f"de:11000:900{phone.rng.randrange(10**6):06}" for _ in range(6)]
        self.etags = {stop: self.board_etag() for stop in self.stops}
        self.x = phone.rng.randrange(17_580, 17_620)
        self.y = phone.rng.randrange(10_730, 10_760)

    def actions(self) -> dict[Action, int]:
        return {self.departures: 60, self.plan: 20, self.pan_map: 15, self.buy: 5}

    def departures(self) -> Iterator[Request]:
        rng = self.phone.rng
        trace = self.phone.hex(8)
        for stop in rng.sample(self.stops, rng.randint(1, 3)):
            headers = [
                *self.api(trace, "u=2"),
                ("if-none-match", str(self.etags[stop])),
            ]
            path = f"/realtime/stops/{stop}/departures?duration=30"
            yield Request("ride", "GET", path, headers, 1300)

    def plan(self) -> Iterator[Request]:
        start, end = self.phone.rng.sample(self.stops, 2)
        path = f"/journeys?from={start}&to={end}&departure={quote(self.local_time())}"
        yield Request("other", "GET", path, self.api(self.phone.hex(8), "u=3"), 8000)

    def pan_map(self) -> Iterator[Request]:
        rng = self.phone.rng
        self.x += rng.randint(-2, 2)
        self.y += rng.randint(-2, 2)
        for n in range(rng.choice([3, 6, 9])):
            tile = f"15/{self.x + n % 3}/{self.y + n // 3}"
            path = f"/maps/network/{tile}.mvt?token={self.map_token}"
            headers = [
                *self.client("u=6, i"),
                ("accept", "application/vnd.mapbox-vector-tile"),
            ]
            yield Request("tile", "GET", path, headers, 9000)

    def buy(self) -> Iterator[Request]:
        trace = self.phone.hex(8)
        headers = [*self.api(trace, "u=0"), ("content-type", "application/json")]
        yield Request("payment", "POST", "/tickets", headers, 500, 380)
        path = f"/tickets/{self.phone.ulid()}/barcode"
        yield Request("ride", "GET", path, self.api(trace, "u=1"), 900)

    def board_etag(self) -> Expiring:
        return Expiring(self.phone, 20, lambda _: f'W/"{self.phone.base64url(20)}"')

    def local_time(self) -> str:
        return datetime.fromtimestamp(self.phone.unix_s, LOCAL_ZONE).isoformat()

    def uuid7(self) -> str:
        """RFC 9562 section 5.7: 48 bits of time and 74 random ones."""
        bits = self.phone.rng.getrandbits
        value = self.phone.unix_ms << 80 | 7 << 76 | bits(12) << 64 | 2 << 62 | bits(62)
        return self.phone.record(str(uuid.UUID(int=value)), 74)

    def client(self, priority: str) -> Headers:
        phone = self.phone
        return [
            ("user-agent", f"Transit/4.7.2 (iPhone; iOS {phone.ios}; Scale/3.00)"),
            ("accept-encoding", "gzip, deflate, br"),
            ("accept-language", phone.locale),
            ("x-app-attestation", str(self.attestation)),
            ("x-client", f"install={self.install}; request={phone.sequence}"),
            ("priority", priority),
        ]

    def api(self, trace: str, priority: str) -> Headers:
        return [
            *self.client(priority),
            ("accept", "application/json"),
            ("x-access-token", str(self.token)),
            ("b3", f"{trace}-{self.phone.hex(8)}-1"),
            ("request-id", self.uuid7()),
            ("x-local-time", self.local_time()),
        ]
