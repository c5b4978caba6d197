#!/usr/bin/env python3
"""Only /pay deduplicates. The older script /pay.php does not, and falls to the route "/". It charges, its connection
breaks, and the client retries. --control calls the script /checkout.php. --script uses /legacy.php/pay, which has a route of its own."""

from common import *


def shows():
    charged = []

    def answer(request):
        charged.append(request.target)
        return reply(201, b"paid") if len(charged) > 1 else None

    edge = Edge(
        Backend(answer),
        '[[route]]\n[[route]]\npath = "/legacy.php"\nbackend_deduplicates = false\n'
        '[[route]]\npath = "/pay"\nrequire_key = true\nbackend_deduplicates = true',
    )
    path = "/checkout.php" if CONTROL else "/legacy.php/pay" if "--script" in sys.argv else "/pay.php"
    got = ask(edge.url + path, "-X", "POST", "-d", "10 EUR", "--handle", FOLDER / "handle")
    again = ask(edge.url + path, "-X", "POST", "-d", "10 EUR", "--handle", FOLDER / "handle")
    print(got.text, again.text, f"charges: {charged}", sep="\n")
    need(charged, got.text)
    return len(charged) > 1


main(shows)
