"""Scooter rental over gRPC: Jaeger traces, deadlines, binary metadata and a one-hour
token."""

import base64
import struct
from collections.abc import Iterator

from phone import Phone, expiring_jwt
from traffic import Action, Class, Request


class App:
    mean_pause_ms = 600

    def __init__(self, phone: Phone) -> None:
        self.phone = phone
        self.token = expiring_jwt(
            phone,
            "RS256",
            3600,
            iss="https://id.scooters.example",
            sub=phone.base64url(21),
            aud="rider-gateway",
        )
        self.install = phone.record(binary(phone.rng.randbytes(16)), 128)
        self.trip = phone.ulid()
        self.latitude = phone.rng.uniform(52.45, 52.55)
        self.longitude = phone.rng.uniform(13.3, 13.5)

    def actions(self) -> dict[Action, int]:
        return {self.ride: 70, self.pan_map: 15, self.report: 11, self.end_trip: 4}

    def ride(self) -> Iterator[Request]:
        self.latitude += self.phone.rng.gauss(0, 5e-5)
        self.longitude += self.phone.rng.gauss(0, 5e-5)
        yield self.call("ride", "trip.v1.Trips/UpdatePosition", self.trace(), 180)

    def pan_map(self) -> Iterator[Request]:
        trace = self.trace()
        yield self.call("ride", "fleet.v2.Vehicles/ListNearby", trace, 2500)
        for _ in range(self.phone.rng.randint(2, 8)):
            yield self.call("tile", "map.v1.Zones/GetZoneTile", trace, 7000)

    def report(self) -> Iterator[Request]:
        request = self.call("other", "events.v1.Events/Record", self.trace(), 20)
        request.request_bytes = self.phone.rng.randrange(600, 4000)
        yield request

    def end_trip(self) -> Iterator[Request]:
        trace = self.trace()
        yield self.call("ride", "trip.v1.Trips/EndTrip", trace, 400)
        yield self.call("payment", "billing.v1.Billing/ChargeTrip", trace, 300)
        self.trip = self.phone.ulid()

    def trace(self) -> tuple[str, str]:
        """The trace's ID and its root span's."""
        return self.phone.hex(16), self.phone.hex(8)

    def call(self, kind: Class, rpc: str, trace: tuple[str, str], size: int) -> Request:
        phone = self.phone
        # The time left to a deadline, in at most eight digits.
        deadline_us = 30_000_000 if kind == "payment" else 10_000_000
        timeout = f"{deadline_us - phone.rng.randrange(200, 9000)}u"
        # A protobuf message of two doubles.
        location = struct.pack("<BdBd", 0x09, self.latitude, 0x11, self.longitude)
        headers = [
            ("content-type", "application/grpc"),
            ("te", "trailers"),
            ("user-agent", "scooters-android/6.18.0 grpc-java-cronet/1.68.1"),
            ("grpc-accept-encoding", "gzip"),
            ("grpc-timeout", timeout),
            ("authorization", f"Bearer {self.token}"),
            ("uber-trace-id", f"{trace[0]}:{phone.hex(8)}:{trace[1]}:1"),
            ("uberctx-trip", self.trip),
            ("x-install-id-bin", self.install),
            ("x-location-bin", binary(location)),
            ("x-call-number", str(phone.sequence)),
            ("x-client-time-ms", str(phone.unix_ms)),
            ("x-device", f"android/{phone.android}/{phone.model}/{phone.locale}"),
        ]
        body_bytes = phone.rng.randrange(40, 160)
        return Request(kind, "POST", f"/scooters.{rpc}", headers, size, body_bytes)


def binary(data: bytes) -> str:
    """gRPC sends `-bin` metadata as base64 without padding."""
    return base64.b64encode(data).decode().rstrip("=")
