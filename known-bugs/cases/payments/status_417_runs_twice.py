#!/usr/bin/env python3
"""One request reaches a handler twice if that answers 417, since the edge takes it for a refusal of its own `expect`.

The backend leaves out the 100 when the body has already come, as RFC 9110 section 10.1.1 allows. Its handler reads the body,
acts, and reports a later failure as 417. The client sends no `expect`, and one request. The control answers 422.
"""

from common import *


def shows():
    runs = []

    def answer(request):
        runs.append(request.target)
        return reply(422 if CONTROL else 417, b"charged, but the receipt was not mailed")

    edge = Edge(Backend(answer, tls=True), pool='ca = "ca.pem"')
    got = ask(edge.url + "/unkeyed", "-d", '{"cents":1250}')
    print(f"POST with no key, default settings, TLS backend: ran {runs.count('/unkeyed')} time(s); {got.text}")

    edge = Edge(Backend(answer), "[[route]]\nrefused_statuses = [401, 429]")
    got = ask(edge.url + "/keyed", "--keyed", "-d", '{"cents":1250}')
    print(f"payment, refused_statuses = [401, 429]: ran {runs.count('/keyed')} time(s); {got.text}")
    need({"/keyed", "/unkeyed"} <= set(runs), "a request did not arrive")
    return len(runs) > 2


main(shows)
