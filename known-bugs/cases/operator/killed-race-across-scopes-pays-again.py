#!/usr/bin/env python3
"""A route with `backend_deduplicates` gains `user` in a rolling restart. A payment at an edge without it races with its retry, in
quotes and with a fresh token, at an edge with it, which is killed. The next retry takes over the row that the killed one left, and
a backend that knows keys by their text charges again.

It races. --control stops that edge gently.
"""

import base64

from plain import *


def tokens(*claims):
    b64 = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    run = lambda *words, **more: subprocess.run(words, cwd=DIR, check=True, capture_output=True, **more).stdout
    run("openssl", "genrsa", "-out", "jwt.key", "2048")
    modulus = bytes.fromhex(run("openssl", "rsa", "-in", "jwt.key", "-noout", "-modulus").decode().split("=")[1])
    (DIR / "keys.json").write_text(json.dumps({"keys": [{"kty": "RSA", "n": b64(modulus), "e": "AQAB"}]}))
    for it in claims:
        text = ".".join(b64(json.dumps(part).encode()) for part in [{"alg": "RS256"}, {**it, "exp": 1 << 32}])
        signature = run("openssl", "dgst", "-sha256", "-sign", "jwt.key", input=text.encode())
        yield {"authorization": f"Bearer {text}.{b64(signature)}"}


def case():
    backend, pg, confirmed = Backend(), Postgres("pg"), []
    first, fresh = tokens({"sub": "ann", "jti": "1"}, {"sub": "ann", "jti": "2"})
    relay, route = Relay(pg.port), "backend_deduplicates = true\n"
    before = Edge(backend, [pg.url], route=route)
    far = pg.url.replace(f":{pg.port}/", f":{relay.port}/")
    after = Edge(backend, [far], route=route + 'user = { jwks = "keys.json" }')

    def race():
        retry = threading.Thread(target=after.pay, args=[f'"{(name := key())}"'], kwargs={"headers": fresh})
        retry.start(), time.sleep(random.uniform(0.05, 0.35))
        if before.pay(name, headers=first).text == "201":
            confirmed.append(name)
        retry.join()

    for _ in range(4):
        relay.delay, races = 0.2, [threading.Thread(target=race) for _ in range(50)]
        for it in races:
            it.start(), time.sleep(0.02)
        after.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
        for it in races:
            it.join()
        relay.delay = 0
        after.start()
    time.sleep(8)
    need(confirmed, "no payment was confirmed")
    say("retries:", dict(collections.Counter(after.pay(f'"{it}"', headers=fresh).text for it in confirmed)))
    say(twice := sum(backend.runs[it] > 1 for it in confirmed), f"of {len(confirmed)} confirmed payments ran twice")
    return twice > 0


main(case)
