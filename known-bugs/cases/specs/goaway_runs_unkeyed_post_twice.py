#!/usr/bin/env python3
"""Over HTTP/2, a graceful GOAWAY can make the Rust client send a POST with no key again after the server has taken it.

The app (goaway_app.rs) uses the library from $CHECKOUT on three runtime threads. The control has one thread. The
server (goaway_server.rs) retires each connection with the same call as a draining edge, only far more often, since
about one GOAWAY in a thousand meets the race.
"""

from common import *

ROUNDS, SECONDS = (3 if CONTROL else 6), 25


def case():
    programs, twice, goaways, sent, errors = pathlib.Path(os.environ["APPS"]), [], 0, 0, 0
    for _ in range(ROUNDS):
        at = port()
        server = start(programs / "goaway_server", at)
        need(until(lambda: listens(at), 10), "the server did not start")  # noqa: B023
        words = [
            programs / "goaway_app",
            f"https://127.0.0.1:{at}",
            DIR / "cert.pem",
            str(SECONDS),
            "1" if CONTROL else "3",
        ]
        lines = subprocess.run(
            words, check=False, capture_output=True, text=True, timeout=SECONDS + 100
        ).stdout.splitlines()
        server.kill()
        need(lines and lines[-1].startswith("sent"), "the app failed")
        log = server.log.read_text().splitlines()
        twice += [line.split()[1] for line in log if line.startswith("twice")]
        goaways, sent, errors = goaways + log.count("goaway"), sent + int(lines[-1].split()[1]), errors + len(lines) - 1
        if twice:
            break
    print(f"{sent} POSTs, each sent once by the app, of which {errors} ended in an error. {goaways} GOAWAYs.")
    print(f"{len(twice)} ran twice", *twice[:5])
    need(twice or goaways > 3000, "too few GOAWAYs to tell")
    return bool(twice)


main(case)
