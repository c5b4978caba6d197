"""Photo sharing on AWS: X-Ray traces, ULIDs, SigV4 presigned URLs, conditional
requests and a five-minute token."""

from collections.abc import Iterator
from datetime import UTC, datetime
from urllib.parse import quote, urlencode

from phone import Expiring, Phone, expiring_jwt
from traffic import Action, Headers, Request


class App:
    mean_pause_ms = 1500

    def __init__(self, phone: Phone) -> None:
        self.phone = phone
        self.token = expiring_jwt(
            phone,
            "RS256",
            300,
            sub=phone.uuid(),
            iss="https://idp.photos.example/eu-west-1_users",
            token_use="access",
            scope="photos/read photos/write prints/order",
        )
        self.credentials = Expiring(phone, 900, lambda _: self.security_token())
        self.feed_etag = Expiring(phone, 40, lambda _: f'"{phone.hex(16)}"')
        self.feed_date = Expiring(phone, 40, lambda at_s: phone.http_date(phone.unix_s - at_s))
        self.albums = [phone.ulid(phone.rng.randrange(10**7)) for _ in range(4)]
        self.photo = phone.ulid()

    def actions(self) -> dict[Action, int]:
        return {
            self.scroll: 35,
            self.refresh: 30,
            self.like: 25,
            self.upload: 7,
            self.order: 3,
        }

    def scroll(self) -> Iterator[Request]:
        phone = self.phone
        album = phone.rng.choice(self.albums)
        path = f"/prod/albums/{album}/photos?after={self.photo}&limit=12"
        yield Request("ride", "GET", path, self.api(), 4000)
        signed_s = phone.unix_s
        for _ in range(phone.rng.randint(3, 12)):
            self.photo = phone.ulid(phone.rng.randrange(10**6))
            path = self.presign(f"/thumbnails/{album}/{self.photo}_320.heic", signed_s)
            headers = [*self.client(), ("accept", "image/heic,image/*;q=0.8")]
            yield Request("tile", "GET", path, headers, 10_000)

    def refresh(self) -> Iterator[Request]:
        headers = [
            *self.api(),
            ("if-none-match", str(self.feed_etag)),
            ("if-modified-since", str(self.feed_date)),
        ]
        yield Request("other", "GET", "/prod/feed", headers, 1500)

    def like(self) -> Iterator[Request]:
        headers = [*self.api(), ("content-type", "application/json")]
        yield Request("ride", "POST", f"/prod/photos/{self.photo}/likes", headers, 90, 40)

    def upload(self) -> Iterator[Request]:
        phone = self.phone
        path = self.presign(f"/previews/{phone.ulid()}.heic", phone.unix_s)
        headers = [
            *self.client(),
            ("content-type", "image/heic"),
            ("content-md5", phone.base64(16)),
        ]
        yield Request("other", "PUT", path, headers, 60, phone.rng.randrange(8000, 20_000))

    def order(self) -> Iterator[Request]:
        headers = [*self.api(), ("content-type", "application/json")]
        yield Request("payment", "POST", "/prod/prints/orders", headers, 600, 800)

    def security_token(self) -> str:
        return self.phone.record(quote(self.phone.base64(420), safe=""), 420 * 8)

    def presign(self, path: str, signed_s: int) -> str:
        signed = datetime.fromtimestamp(signed_s, UTC)
        scope = f"{signed:%Y%m%d}/eu-west-1/s3/aws4_request"
        query = {
            "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
            "X-Amz-Credential": f"EXAMPLEACCESSKEYID42/{scope}",
            "X-Amz-Date": f"{signed:%Y%m%dT%H%M%SZ}",
            "X-Amz-Expires": "900",
            "X-Amz-SignedHeaders": "host",
        }
        return f"{path}?{urlencode(query)}&X-Amz-Security-Token={self.credentials}&X-Amz-Signature={self.phone.hex(32)}"

    def client(self) -> Headers:
        return [
            ("user-agent", "Photos/2204 CFNetwork/3826.500.131 Darwin/24.5.0"),
            ("accept-language", f"{self.phone.locale},en;q=0.9"),
            ("accept-encoding", "gzip, deflate, br"),
        ]

    def api(self) -> Headers:
        phone = self.phone
        root = f"1-{phone.unix_s:08x}-{phone.hex(12)}"
        return [
            *self.client(),
            ("accept", "application/json"),
            ("authorization", f"Bearer {self.token}"),
            ("x-amzn-trace-id", f"Root={root};Parent={phone.hex(8)};Sampled=0"),
            ("x-correlation-id", phone.ulid()),
        ]
