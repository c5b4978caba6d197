"""Food delivery on Android: W3C trace context, a 15-minute token, etags, priorities
and CloudFront signed URLs."""

from collections.abc import Iterator

from phone import Phone, expiring_jwt
from traffic import Action, Headers, Request

CLOUDFRONT_ALPHABET = str.maketrans("+=/", "-_~")


class App:
    mean_pause_ms = 900

    def __init__(self, phone: Phone) -> None:
        self.phone = phone
        self.token = expiring_jwt(
            phone,
            "RS256",
            900,
            iss="https://auth.food.example/",
            sub=phone.uuid(),
            aud="consumer-api",
            scope="openid profile orders:read orders:write wallet",
        )
        self.device = phone.uuid()
        self.session = phone.uuid()
        self.order = phone.uuid()
        self.stores = [phone.uuid() for _ in range(15)]
        self.etags: dict[str, str] = {}
        self.photos: dict[int, str] = {}

    def actions(self) -> dict[Action, int]:
        return {self.track: 55, self.browse: 22, self.edit_cart: 18, self.pay: 5}

    def track(self) -> Iterator[Request]:
        trace = self.phone.hex(16)
        for part in ("status", "courier-location"):
            path = f"/v2/orders/{self.order}/{part}"
            yield Request("ride", "GET", path, self.api(trace, "tracking", 1), 600)

    def browse(self) -> Iterator[Request]:
        phone = self.phone
        store = phone.rng.choice(self.stores)
        headers = self.api(phone.hex(16), "store", 3)
        if store in self.etags:
            headers.append(("if-none-match", self.etags[store]))
        else:
            self.etags[store] = f'W/"{phone.hex(16)}"'
        yield Request("other", "GET", f"/v2/stores/{store}/menu", headers, 7000)
        for photo in phone.rng.sample(range(60), phone.rng.randint(2, 6)):
            if photo not in self.photos:
                self.photos[photo] = self.signed_photo()
            headers = [
                *self.client(),
                ("accept", "image/avif,image/webp,image/*;q=0.8"),
                ("priority", "u=5, i"),
            ]
            yield Request("tile", "GET", self.photos[photo], headers, 12_000)

    def edit_cart(self) -> Iterator[Request]:
        headers = self.api(self.phone.hex(16), "cart", 2)
        headers.append(("content-type", "application/json; charset=utf-8"))
        yield Request("other", "PATCH", "/v2/carts/current", headers, 1400, 220)

    def pay(self) -> Iterator[Request]:
        headers = self.api(self.phone.hex(16), "checkout", 0)
        headers.append(("content-type", "application/json; charset=utf-8"))
        yield Request("payment", "POST", "/v2/checkout", headers, 700, 650)
        self.order = self.phone.uuid()

    def signed_photo(self) -> str:
        """A canned policy, signed with a 2048-bit RSA key."""
        phone = self.phone
        signature = phone.record(phone.base64(256).translate(CLOUDFRONT_ALPHABET), 2048)
        return (
            f"/media/dishes/{phone.uuid()}.webp?width=360&Expires={phone.unix_s + 3600}"
            f"&Signature={signature}&Key-Pair-Id=K2EXAMPLEQ7F4N"
        )

    def client(self) -> Headers:
        phone = self.phone
        system = f"Android {phone.android}; {phone.model}"
        return [
            ("user-agent", f"FoodApp/15.212.4 ({system}) okhttp/4.12.0"),
            ("accept-encoding", "gzip, br"),
            ("accept-language", phone.locale),
            ("x-device-id", self.device),
            ("x-session-id", self.session),
        ]

    def api(self, trace: str, screen: str, urgency: int) -> Headers:
        span = self.phone.hex(8)
        return [
            *self.client(),
            ("accept", "application/json"),
            ("authorization", f"Bearer {self.token}"),
            ("x-request-id", self.phone.uuid()),
            ("traceparent", f"00-{trace}-{span}-01"),
            ("tracestate", f"food={span},ot=th:0"),
            ("baggage", f"session.id={self.session},app.screen={screen},tier=plus"),
            ("x-experiments", "feed_rank=v7,fee_banner=control,group_order=on"),
            ("priority", f"u={urgency}"),
        ]
