#!/usr/bin/env python3
"""On PostgreSQL, `ledger reconcile` settles nothing if the records take over 30 s to read, as a day's export or a query in a pipe does.

It connects before it reads, its own `idle_session_timeout = 30s` ends the connection, and it does not reconnect.
--control has the export arrive after 20 s instead of 35.
"""

from kit import *


def case():
    backend, server, k = Backend(), Postgres("ledger"), key()
    edge = Edge(backend, [server.url])
    backend.drops.add(k)
    need(edge.pay(k).verdict == "unknown", "no doubt arose")
    time.sleep(0.3)
    export = f"sleep {20 if CONTROL else 35}; echo {k}"
    done = subprocess.run(
        ["sh", "-c", f'({export}) | "$0" ledger reconcile - --ledger {server.url}', LARKWIRE],
        check=False,
        capture_output=True,
        text=True,
        env=ENV,
    )
    say(f"exit {done.returncode}:", (done.stdout + done.stderr).strip())
    answer = edge.pay(k)
    say("retry:", answer.text)
    return answer.verdict == "unknown"


main(case)
