"""A bank on iOS: B3 headers, upper-case UUIDs, a one-minute token, changing cookies,
sequence numbers and HTTP message signatures (RFC 9421) on transfers."""

from collections.abc import Iterator

from phone import Expiring, Phone, expiring_jwt
from traffic import Action, Headers, Request


class App:
    mean_pause_ms = 1200

    def __init__(self, phone: Phone) -> None:
        self.phone = phone
        self.token = expiring_jwt(
            phone,
            "ES256",
            60,
            iss="https://login.bank.example",
            sub=phone.hex(10),
            acr="urn:bank:sca:biometric",
            scope="accounts cards payments",
        )
        self.device = phone.uuid(upper=True)
        self.session = phone.record(phone.hex(16).upper(), 128)
        self.affinity = Expiring(phone, 300, lambda _: phone.base64(48))
        self.risk = Expiring(phone, 45, lambda at_s: f"{phone.hex(20)}~{at_s}~0")
        self.last_message = phone.http_date(phone.rng.randrange(10**6))
        self.accounts = [phone.uuid(upper=True) for _ in range(3)]

    def actions(self) -> dict[Action, int]:
        return {self.overview: 30, self.history: 30, self.inbox: 30, self.transfer: 10}

    def overview(self) -> Iterator[Request]:
        trace = self.trace()
        for account in self.accounts:
            path = f"/retail/v3/accounts/{account}/balances"
            yield Request("ride", "GET", path, self.headers(trace), 450)
        yield Request("other", "GET", "/retail/v3/cards", self.headers(trace), 1800)

    def history(self) -> Iterator[Request]:
        phone = self.phone
        trace = self.trace()
        first = f"/retail/v3/accounts/{phone.rng.choice(self.accounts)}/transactions"
        path = f"{first}?limit=50&bookedBefore={phone.iso_time()}"
        for _ in range(phone.rng.randint(1, 3)):
            yield Request("other", "GET", path, self.headers(trace), 6000)
            path = f"{first}?limit=50&cursor={phone.base64url(18)}"

    def inbox(self) -> Iterator[Request]:
        headers = self.headers(self.trace())
        headers.append(("if-modified-since", self.last_message))
        yield Request("other", "GET", "/retail/v3/messages/unread", headers, 200)

    def transfer(self) -> Iterator[Request]:
        phone = self.phone
        trace = self.trace()
        yield Request("ride", "GET", "/retail/v3/limits", self.headers(trace), 300)
        covered = '("@method" "@path" "content-digest" "date" "idempotency-key")'
        parameters = f'created={phone.unix_s};keyid="{self.device}"'
        headers = [
            *self.headers(trace),
            ("content-type", "application/json"),
            ("content-digest", f"sha-256=:{phone.base64(32)}:"),
            ("signature-input", f"sig1={covered};{parameters}"),
            ("signature", f"sig1=:{phone.base64(64)}:"),
        ]
        yield Request("payment", "POST", "/retail/v3/transfers", headers, 500, 420)

    def trace(self) -> Headers:
        return [
            ("x-b3-traceid", self.phone.hex(16)),
            ("x-b3-parentspanid", self.phone.hex(8)),
            ("x-b3-sampled", "1" if self.phone.rng.random() < 0.1 else "0"),
        ]

    def headers(self, trace: Headers) -> Headers:
        phone = self.phone
        cookie = f"JSESSIONID={self.session}; lb={self.affinity}; risk={self.risk}"
        return [
            ("accept", "application/vnd.bank.v3+json"),
            ("authorization", f"Bearer {self.token}"),
            ("x-fapi-interaction-id", phone.uuid(upper=True)),
            *trace,
            ("x-b3-spanid", phone.hex(8)),
            ("date", phone.http_date()),
            ("x-client-time", phone.iso_time()),
            ("x-request-sequence", str(phone.sequence)),
            ("x-device-id", self.device),
            ("accept-language", f"{phone.locale};q=1.0, en;q=0.9"),
            ("accept-encoding", "br;q=1.0, gzip;q=0.9, deflate;q=0.8"),
            (
                "user-agent",
                f"Bank/9.41.0 (build:4107; iOS {phone.ios}) Alamofire/5.9.1",
            ),
            ("cookie", cookie),
        ]
