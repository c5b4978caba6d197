#!/usr/bin/env python3
"""An earlier attempt's failure frees no later attempt. The backend's clock is 2 s ahead, and the export leaves out open rows.
The earlier attempt goes through an edge of 0.4.0, which leaves no note of it.

--control has the right time.
"""

from common import *

OLD, ZONE = "--old" in sys.argv, "--zone" in sys.argv and not CONTROL
BINARY = os.environ["LARKWIRE_0_4_0"] if OLD else NEW
QUERY = r"""\set doubts `cat doubts.json`
SELECT doubt.key, charged_at IS NOT NULL AS ran, extract(epoch FROM failed_at) AS failed_at
FROM string_to_table(:'doubts', E'\n') AS line, json_to_record(line::json) AS doubt (key text, "user" text), charges
WHERE btrim(idempotency_key, '"') = doubt.key AND coalesce(charged_at, failed_at) IS NOT NULL
\g (format=csv) records.csv
\echo :ROW_COUNT
"""
OLD_QUERY = (
    "SELECT idempotency_key FROM charges WHERE failed_at IS NULL\n\\g (format=csv) records.csv\n\\echo :ROW_COUNT\n"
)


def shows():
    url, stores, sent = Postgres().database(), [FOLDER / "ledger.db"], key()
    sql = lambda text: run("psql", url, "-Atc", text).stdout
    kind = "timestamp" if ZONE else "timestamptz"
    sql("ALTER DATABASE larkwire SET timezone = 'Africa/Lagos'")
    sql(f"CREATE TABLE charges (idempotency_key text, charged_at {kind}, failed_at {kind})")
    backend = Backend()
    routes = "[[route]]\nrefused_statuses = [503]\n"
    earlier = Edge(backend, stores, os.environ["LARKWIRE_0_4_0"], routes=routes).pays()
    edge = Edge(backend, stores, BINARY, routes=routes).pays()

    backend.before = lambda _: (
        sql(f"INSERT INTO charges VALUES ('{sent}', NULL, now() + '{0 if CONTROL else 2} s')") and (503,)
    )
    time.sleep(1.05 - time.time() % 1)
    need(earlier.pay(sent).status == 503, "a refusal")
    time.sleep(0.1)
    backend.before = lambda _: sql(f"INSERT INTO charges VALUES ('{sent}')") and None
    backend.after = lambda _: "drop"
    print("attempt 2 is sent at", time.time())
    need(edge.pay(sent).verdict == "unknown", "a doubt")
    backend.before = backend.after = lambda _: None

    wait_until(lambda: "abandoned" in ledger(stores, "list", "--json", binary=BINARY).stdout, "the doubt is listed")
    pathlib.Path("doubts.json").write_text(ledger(stores, "list", "--json", binary=BINARY).stdout)
    count = run("psql", url, "--set=ON_ERROR_STOP=1", input=OLD_QUERY if OLD else QUERY).stdout.strip()
    print(pathlib.Path("records.csv").read_text())
    time.sleep(3)
    words = [
        "records.csv",
        "--rest-did-not-run" if OLD else "--list",
        "doubts.json",
        "--count",
        count,
        "--host",
        "localhost",
    ]
    print(ledger(stores, "reconcile", *words, binary=BINARY, check=False).text)
    print("retry:", edge.pay(sent))
    return ran_twice(backend)


main(shows)
