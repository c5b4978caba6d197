#!/usr/bin/env python3
"""Five phones behind one address stream an upload each, to a backend with room for eight. Some get 503.

--control gives each phone an address of its own.
"""

from common import *


def shows():
    edge = Edge(till()[0], pool="max_open = 8")
    (photo := FOLDER / "photo").write_bytes(bytes(400_000))
    answers = []

    def upload(phone):
        address = f"127.0.0.{2 + phone * CONTROL}"
        answers.append(curl(edge.url + "/photo", "-T", photo, "--limit-rate", "100k", "--interface", address).status)

    phones = [threading.Thread(target=upload, args=(phone,)) for phone in range(5)]
    [it.start() for it in phones], [it.join() for it in phones]
    print(answers)
    return 503 in answers


main(shows)
