"""A marketplace in a web view: Datadog traces in decimal and in W3C form, a large
cookie jar, persisted GraphQL queries and a ten-minute session."""

import hashlib
from collections.abc import Iterator
from urllib.parse import quote

from phone import Expiring, Phone, compact_json
from traffic import Action, Class, Headers, Request


class App:
    mean_pause_ms = 1100

    def __init__(self, phone: Phone) -> None:
        self.phone = phone
        self.session = Expiring(phone, 600, lambda _: phone.base64url(120))
        self.bot_check = Expiring(phone, 90, lambda at_s: f"{phone.base64url(32)}-{at_s}-1.0.1.1")
        self.rum_expiry = Expiring(phone, 10, lambda at_s: f"{(at_s + 900) * 1000}")
        self.rum_session = phone.uuid()
        self.visitor = self.decimal(31)
        self.csrf = phone.base64url(24)
        self.first_seen_s = phone.unix_s - phone.rng.randrange(10**7)
        self.views = 1
        self.viewed_s = phone.unix_s
        self.listing = self.decimal(36)
        self.page = "/"
        self.known_queries: set[str] = set()

    def actions(self) -> dict[Action, int]:
        return {
            self.search: 15,
            self.view: 30,
            self.offers: 35,
            self.beacon: 15,
            self.buy: 5,
        }

    def search(self) -> Iterator[Request]:
        term = self.phone.rng.choice(["road bike", "oak table", "film camera", "boots"])
        self.navigate(f"/search?q={quote(term)}")
        yield self.query("ride", "SearchListings", {"query": term, "first": 24}, 9000)
        yield from self.images(self.phone.rng.randint(4, 10))

    def view(self) -> Iterator[Request]:
        self.listing = self.decimal(36)
        self.navigate(f"/listing/{self.listing}")
        yield self.query("ride", "ListingDetail", {"id": self.listing}, 3500)
        for operation in ("SellerReviews", "ShippingQuote", "SimilarListings"):
            yield self.query("other", operation, {"id": self.listing}, 2000)
        yield from self.images(self.phone.rng.randint(0, 2))

    def offers(self) -> Iterator[Request]:
        yield self.query("ride", "OpenOffers", {"id": self.listing}, 400)

    def beacon(self) -> Iterator[Request]:
        path = f"/collect?seq={self.phone.sequence}&t={self.phone.unix_ms}"
        headers = [*self.browser("*/*", "empty"), ("content-type", "text/plain")]
        yield Request("other", "POST", path, headers, 20, self.phone.rng.randrange(400, 3000))

    def buy(self) -> Iterator[Request]:
        self.navigate(f"/checkout/{self.listing}")
        headers = [*self.api(), ("content-type", "application/json")]
        yield Request("payment", "POST", "/graphql?operationName=Buy", headers, 800, 900)
        self.csrf = self.phone.base64url(24)

    def navigate(self, page: str) -> None:
        self.page = page
        self.views += 1
        self.viewed_s = self.phone.unix_s

    def images(self, count: int) -> Iterator[Request]:
        for _ in range(count):
            path = f"/img/{self.phone.base64url(12)}/s-400.webp"
            headers = self.browser("image/avif,image/webp,image/*,*/*;q=0.8", "image")
            yield Request("tile", "GET", path, headers, 11_000)

    def query(self, kind: Class, operation: str, variables: object, size: int) -> Request:
        digest = hashlib.sha256(operation.encode()).hexdigest()
        if digest not in self.known_queries:
            self.known_queries.add(self.phone.record(digest, 256))
        extensions = {"persistedQuery": {"version": 1, "sha256Hash": digest}}
        path = (
            f"/graphql?operationName={operation}"
            f"&variables={quote(compact_json(variables))}"
            f"&extensions={quote(compact_json(extensions))}"
        )
        return Request(kind, "GET", path, self.api(), size)

    def decimal(self, bits: int) -> str:
        return self.phone.record(str(self.phone.rng.getrandbits(bits)), bits)

    def browser(self, accept: str, destination: str) -> Headers:
        phone = self.phone
        agent = (
            f"Mozilla/5.0 (Linux; Android {phone.android}; {phone.model}; wv) "
            "AppleWebKit/537.36 (KHTML, like Gecko) Version/4.0 "
            "Chrome/138.0.7204.63 Mobile Safari/537.36 Market/8.3.1"
        )
        cookies = [
            f"_ga=GA1.1.{self.visitor}.{self.first_seen_s}",
            f"consent=v2%7Cnecessary%7Canalytics; locale={phone.locale}",
            f"sid={self.session}; csrftoken={self.csrf}; bm={self.bot_check}",
            f"visit={self.views}.{self.viewed_s}",
            f"_dd_s=rum=1&id={self.rum_session}&expire={self.rum_expiry}",
        ]
        return [
            ("user-agent", agent),
            ("accept", accept),
            ("sec-fetch-site", "same-origin"),
            ("sec-fetch-dest", destination),
            ("referer", f"https://m.market.example{self.page}"),
            ("accept-encoding", "gzip, deflate, br, zstd"),
            ("accept-language", f"{phone.locale},en;q=0.9"),
            ("cookie", "; ".join(cookies)),
        ]

    def api(self) -> Headers:
        trace, span = self.decimal(64), self.decimal(63)
        return [
            ("x-datadog-origin", "rum"),
            ("x-datadog-trace-id", trace),
            ("x-datadog-parent-id", span),
            ("x-datadog-sampling-priority", "1"),
            ("traceparent", f"00-{int(trace):032x}-{int(span):016x}-01"),
            ("tracestate", "dd=s:1;o:rum"),
            ("x-csrftoken", self.csrf),
            *self.browser("application/graphql-response+json", "empty"),
        ]
