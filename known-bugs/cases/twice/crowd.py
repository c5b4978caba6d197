"""Many users on a per-user host, over HTTP/1.1 with the headers of docs/protocol.md. Adds to twice/common.py."""

import asyncio

from common import *
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

ISSUER = Ed25519PrivateKey.generate()
EXPIRY = int(time.time()) + 3600
Reply = collections.namedtuple("Reply", "status verdict body headers seconds")


def _text(data: bytes | dict) -> str:
    return base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).decode().rstrip("=")


def write_keys() -> None:
    public = _text(ISSUER.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw))
    (FOLDER / "keys.json").write_text(json.dumps({"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "1", "x": public}]}))


def token(user: str) -> str:
    signed = _text({"alg": "EdDSA", "kid": "1"}) + "." + _text({"sub": user, "exp": EXPIRY})
    return signed + "." + _text(ISSUER.sign(signed.encode()))


class QuickBackend:
    """Counts charges by the body. One that begins with "slow" takes 3 s."""

    def __init__(self) -> None:
        self.port, self.charges = port(), collections.Counter()
        threading.Thread(target=asyncio.run, args=(self.serve(),), daemon=True).start()

    async def serve(self) -> None:
        await (await asyncio.start_server(self.talk, "127.0.0.1", self.port, backlog=4096)).serve_forever()

    async def talk(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            while True:
                line, _, body = await read_message(reader)
                self.charges[body] += line.startswith("POST")
                if body.startswith("slow"):
                    await asyncio.sleep(3)
                receipt = f"receipt for {body}".encode()
                writer.write(b"HTTP/1.1 201 X\r\ncontent-length: %d\r\n\r\n%s" % (len(receipt), receipt))


async def read_message(reader: asyncio.StreamReader) -> tuple[str, dict[str, str], str]:
    line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (it.partition(":") for it in lines)}
    return line, headers, (await reader.readexactly(int(headers.get("content-length", 0)))).decode()


class Caller:
    """Keeps connections to one edge."""

    def __init__(self, edge: Edge) -> None:
        self.edge, self.idle = edge, []

    async def send(self, method: str, headers: dict[str, str], body: str = "") -> Reply:
        began = time.monotonic()
        try:
            reader, writer = (
                self.idle.pop()
                if self.idle
                else await asyncio.open_connection("127.0.0.1", self.edge.port, ssl=self.edge.context)
            )
            lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            writer.write(
                f"{method} /pay HTTP/1.1\r\nhost: localhost\r\n{lines}content-length: {len(body)}\r\n\r\n{body}".encode()
            )
            line, fields, text = await read_message(reader)
        except (OSError, EOFError) as error:
            return Reply(0, None, repr(error), {}, time.monotonic() - began)
        if fields.get("connection") != "close":
            self.idle.append((reader, writer))
        return Reply(int(line.split()[1]), fields.get("larkwire-verdict"), text, fields, time.monotonic() - began)

    async def prepare(self) -> dict[str, str]:
        """The headers of a handle for the app's own key."""
        while not (stamp := (await self.send("OPTIONS", {"larkwire-query": "stamp"})).headers.get("larkwire-stamp")):
            await asyncio.sleep(0.1)
        handle = {"larkwire-stamp": stamp, "larkwire-secret": uuid.uuid4().hex, "larkwire-drawn": "no"}
        return handle | {"larkwire-client": "crowd"}

    async def pay(self, user: str, key: str, body: str, handle: dict[str, str]) -> Reply:
        return await self.send(
            "POST", {"authorization": f"Bearer {token(user)}", "idempotency-key": key, **handle}, body
        )

    async def ask(self, user: str, key: str, handle: dict[str, str]) -> Reply:
        headers = {"authorization": f"Bearer {token(user)}", "idempotency-key": key, "larkwire-query": "status"}
        return await self.send("OPTIONS", headers | handle)


def summary(replies: list[Reply]) -> str:
    times = sorted(it.seconds for it in replies)
    counts = collections.Counter(
        (it.status, it.verdict, it.body.split(":")[0][:20] * (it.status != 201)) for it in replies
    )
    return f"{dict(counts)}; median {times[len(times) // 2]:.3f} s, p99 {times[len(times) * 99 // 100]:.3f} s, most {times[-1]:.3f} s"


async def paced(rate: float, seconds: float, work: collections.abc.Callable) -> list:
    began, tasks = time.monotonic(), []
    for number in range(int(rate * seconds)):
        await asyncio.sleep(began + number / rate - time.monotonic())
        tasks.append(asyncio.create_task(work(number)))
    return await asyncio.gather(*tasks)


def option(name: str, default: int) -> int:
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default
