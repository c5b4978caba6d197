"""Reads the packets and frames in a wire's datagrams, with aioquic's cryptography and the TLS secrets of one end."""

import copy
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from enum import IntEnum

from aioquic._buffer import Buffer
from aioquic._crypto import CryptoError
from aioquic.quic.crypto import CryptoContext, CryptoPair, apply_key_phase, next_key_phase
from aioquic.quic.packet import QuicHeader, QuicPacketType, pull_ack_frame, pull_quic_header
from aioquic.tls import CipherSuite
from wire import Datagram

Kind = QuicPacketType
SUITES = {
    32: [CipherSuite.AES_128_GCM_SHA256, CipherSuite.CHACHA20_POLY1305_SHA256],
    48: [CipherSuite.AES_256_GCM_SHA384],
}
SECRETS = {
    "CLIENT_EARLY_TRAFFIC_SECRET": (Kind.ZERO_RTT, True),
    "CLIENT_HANDSHAKE_TRAFFIC_SECRET": (Kind.HANDSHAKE, True),
    "SERVER_HANDSHAKE_TRAFFIC_SECRET": (Kind.HANDSHAKE, False),
    "CLIENT_TRAFFIC_SECRET_0": (Kind.ONE_RTT, True),
    "SERVER_TRAFFIC_SECRET_0": (Kind.ONE_RTT, False),
}


class Type(IntEnum):
    ACK = 0x02
    ACK_ECN = 0x03
    CRYPTO = 0x06
    STREAM = 0x08
    MAX_DATA = 0x10
    MAX_STREAMS = 0x12
    PATH_CHALLENGE = 0x1A
    PATH_RESPONSE = 0x1B
    TRANSPORT_CLOSE = 0x1C
    APPLICATION_CLOSE = 0x1D
    PARITY = 0x2C57


# Each frame's fields: an integer, bytes after their length, 8 bytes, or a connection ID and its reset token.
LAYOUTS = {0x01: "", 0x04: "iii", 0x05: "ii", 0x06: "ib", 0x07: "b", 0x10: "i", 0x11: "ii", 0x12: "i", 0x13: "i"}
LAYOUTS |= {0x14: "i", 0x15: "ii", 0x16: "i", 0x17: "i", 0x18: "iic", 0x19: "i", 0x1A: "8", 0x1B: "8", 0x1C: "iib"}
LAYOUTS |= {0x1D: "ib", 0x1E: "", 0x1F: "", 0xAF: "iiii", 0x2C58: "i"}


@dataclass
class Frame:
    type: int
    numbers: list[int] = field(default_factory=list)
    data: bytes = b""


@dataclass
class Keys:
    context: CryptoContext
    connection: str
    generation: int = 0
    expected: int = 0


@dataclass
class Packet:
    datagram: Datagram
    header: QuicHeader
    keys: Keys | None = None
    frames: list[Frame] = field(default_factory=list)

    @property
    def connection(self) -> str | None:
        return self.keys.connection if self.keys else None

    def all(self, type: Type) -> list[Frame]:
        return [frame for frame in self.frames if frame.type == type]


def dissect(datagrams: list[Datagram], key_log: str) -> list[Packet]:
    """Packets as they were sent. One that cannot be opened has no frames."""
    keys: dict[tuple[Kind, bool], list[Keys]] = {(kind, up): [] for kind in Kind for up in (True, False)}
    for label, connection, secret in map(str.split, key_log.splitlines()):
        for suite in SUITES[len(secret) // 2] if label in SECRETS else []:
            context = CryptoContext()
            context.setup(cipher_suite=suite, secret=bytes.fromhex(secret), version=1)
            keys[SECRETS[label]].append(Keys(context, connection))

    packets, id_lengths = [], {True: 0, False: 0}
    for datagram in datagrams:
        buffer, up = Buffer(data=datagram.data), datagram.up
        while not buffer.eof():
            start = buffer.tell()
            try:
                header = pull_quic_header(buffer, id_lengths[up])
            except ValueError:
                # A peer may clear the fixed bit only if it was invited to, so this is padding after a packet.
                break
            packet, kind = Packet(datagram, header), header.packet_type
            packets.append(packet)
            offset, data = buffer.tell() - start, datagram.data[start : start + header.packet_length]
            buffer.seek(start + header.packet_length)
            if kind == Kind.INITIAL and header.version == 1:
                id_lengths[not up] = len(header.source_cid)
            if not unprotect(packet, data, offset, keys[kind, up]) and kind == Kind.INITIAL and up:
                pair = CryptoPair()
                pair.setup_initial(header.destination_cid, is_client=True, version=1)
                keys[kind, True].append(Keys(pair.send, header.destination_cid.hex()))
                keys[kind, False].append(Keys(pair.recv, header.destination_cid.hex()))
                unprotect(packet, data, offset, keys[kind, up])
    return packets


def unprotect(packet: Packet, data: bytes, offset: int, candidates: list[Keys]) -> bool:
    for keys in reversed(candidates):
        with suppress(CryptoError):
            _, payload, number, updated = keys.context.decrypt_packet(data, offset, keys.expected)
            if updated:
                context = copy.copy(keys.context)
                apply_key_phase(context, next_key_phase(context), "remote_update")
                keys = Keys(context, keys.connection, keys.generation + 1)
                candidates.append(keys)
            keys.expected = number + 1
            packet.keys, packet.frames = keys, list(frames(payload))
            return True
    return False


def frames(payload: bytes) -> Iterator[Frame]:
    """Ends with the first frame of an extension whose length is not known here."""
    buffer = Buffer(data=payload)
    while not buffer.eof():
        frame = Frame(buffer.pull_uint_var())
        if frame.type == 0:
            buffer.seek(len(payload) - len(payload[buffer.tell() :].lstrip(b"\0")))
            continue
        if frame.type in (Type.ACK, Type.ACK_ECN):
            pull_ack_frame(buffer)
            layout = "iii" if frame.type == Type.ACK_ECN else ""
        elif frame.type & ~7 == Type.STREAM:
            layout = "i" + ("i" if frame.type & 4 else "") + ("b" if frame.type & 2 else "*")
            frame.type = Type.STREAM
        else:
            layout = LAYOUTS.get(frame.type, "*")
        for part in layout:
            match part:
                case "i":
                    frame.numbers.append(buffer.pull_uint_var())
                case "b":
                    frame.data = buffer.pull_bytes(buffer.pull_uint_var())
                case "8":
                    frame.data = buffer.pull_bytes(8)
                case "c":
                    frame.data = buffer.pull_bytes(buffer.pull_uint8() + 16)
                case "*":
                    frame.data = buffer.pull_bytes(len(payload) - buffer.tell())
        yield frame


def hellos(packets: list[Packet], up: bool) -> list[list[dict[int, bytes]]]:
    """For each connection, the extensions of each ClientHello or ServerHello that it sent."""
    streams: dict[str | None, dict[int, int]] = {}
    for packet in packets:
        if packet.header.packet_type == Kind.INITIAL and packet.datagram.up == up:
            for frame in packet.all(Type.CRYPTO):
                streams.setdefault(packet.connection, {}).update(enumerate(frame.data, frame.numbers[0]))
    return [list(extensions(bytes(byte for _, byte in sorted(each.items())), up)) for each in streams.values()]


def extensions(stream: bytes, up: bool) -> Iterator[dict[int, bytes]]:
    """RFC 8446 sections 4.1.2 and 4.1.3."""
    buffer = Buffer(data=stream)
    while not buffer.eof():
        buffer.pull_bytes(4 + 2 + 32)
        buffer.pull_bytes(buffer.pull_uint8())
        buffer.pull_bytes(buffer.pull_uint16() + 2 if up else 3)
        block, found = Buffer(data=buffer.pull_bytes(buffer.pull_uint16())), {}
        while not block.eof():
            number = block.pull_uint16()
            found[number] = block.pull_bytes(block.pull_uint16())
        yield found
