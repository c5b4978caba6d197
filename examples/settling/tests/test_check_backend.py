"""`larkwire check-backend` against correct and broken backends."""

import re
import sys
from pathlib import Path

import pytest
from rig import LARKWIRE, check_backend, free_port, larkwire, query

SCHEMA = """CREATE TABLE attempts (attempt text PRIMARY KEY, payment text UNIQUE, response bytea);
CREATE TABLE charges (id serial, payment text)"""

# Words of each rule.
NAMES_RESULT = "names its attempt"
FRAMES = "content-length or chunks"
KEEPS_ROW = "has run is never voided"
REPLAYS = "gives its response"
UNKNOWN = "has not run gives 204"
BY_PAYMENT = "whatever the idempotency-key"
BARS = "arrives after its void"
SPARES = "a new attempt of that payment runs"
ONE_ROW = "each further attempt gets 409"
SHARES = "share one table"
RACE = "races a handler"
TWINS = "arrive together"


def start(rig, url, *flaws):
    port = free_port()
    rig.serve(port, sys.executable, Path(__file__).with_name("flawed.py"), port, url, *flaws)
    return port


def assert_breaks(done, *rules, perhaps=()):
    """Exactly these rules are reported, each with an exchange."""
    text = done.stdout + done.stderr
    broken = re.findall(r"(?m)^BROKEN +(.*)", done.stdout)
    assert all(any(rule in line for line in broken) for rule in rules), text
    assert all(any(rule in line for rule in [*rules, *perhaps]) for line in broken), text
    assert done.returncode == bool(rules), text
    details = done.stdout.split("\nBroken in ")[1:]
    assert len(details) == len(broken) and all("> larkwire-payment: " in detail for detail in details), text


@pytest.mark.parametrize("flaws", [[], ["inserts late"], ["has a uuid column"]])
def test_correct_backends_pass_and_make_no_more_payments_than_it_says(rig, database, flaws):
    url = database(SCHEMA)
    done = check_backend([start(rig, url, *flaws) for _ in range(2)])
    assert_breaks(done)
    assert len(re.findall(r"(?m)^kept ", done.stdout)) == 12
    [(charges, payments)] = query(url, "SELECT count(*), count(DISTINCT payment) FROM charges")
    assert 100 < charges == payments <= int(re.search(r"up to (\d+) real payments", done.stderr)[1])


@pytest.mark.parametrize(
    ("flaws", "rules", "perhaps"),
    [
        (["skips the insert"], [KEEPS_ROW, BARS, ONE_ROW], []),
        (["merges the statements"], [RACE], []),
        (["merges the statements", "inserts late"], [RACE], []),
        (["merges the statements", "names no result"], [RACE, NAMES_RESULT], []),
        (["selects before it voids"], [RACE], []),
        (["selects before it inserts"], [RACE], [TWINS]),
        (["voids the unfinished"], [RACE], []),
        (["names no result"], [NAMES_RESULT], []),
        (["names its result in a trailer"], [NAMES_RESULT], []),
        (["gives no length"], [FRAMES], []),
        (["voids without a row"], [BARS], []),
        (["ignores a conflict"], [BARS, ONE_ROW], []),
        (["voids the payment"], [SPARES], [RACE]),
        (["names the asker"], [REPLAYS], []),
        (["forgets the status"], [REPLAYS], []),
        (["needs a login"], [REPLAYS, UNKNOWN], []),
        (["only looks up", "names no result"], [NAMES_RESULT], []),
        (["charges before it inserts"], [RACE], [TWINS]),
        (["goes by the key"], [BY_PAYMENT], []),
        (["goes by the key", "only looks up"], [BY_PAYMENT], []),
        (["marks a conflict"], [BARS, ONE_ROW], []),
        (["crashes on a conflict"], [BARS, ONE_ROW], []),
        (["cuts the saved response"], [REPLAYS], []),
        (["looks up the attempt"], [REPLAYS], []),
        (["deletes what it has given"], [REPLAYS], [ONE_ROW]),
        (["voids by the payment's name"], [UNKNOWN], []),
        (["adds a stray result"], [UNKNOWN], []),
        (["names the payment"], [REPLAYS], []),
    ],
    ids=lambda words: ", ".join(words),
)
def test_each_mistake_is_reported_as_the_rule_that_it_breaks(rig, database, flaws, rules, perhaps):
    assert_breaks(check_backend([start(rig, database(SCHEMA), *flaws)]), *rules, perhaps=perhaps)


def test_a_table_whose_payments_are_not_unique_is_reported(rig, database):
    assert_breaks(check_backend([start(rig, database(SCHEMA.replace(" UNIQUE", "")))]), ONE_ROW, TWINS)


@pytest.mark.parametrize("flaws", [[], ["only looks up"]])
def test_a_backend_with_a_table_of_its_own_is_reported(rig, database, flaws):
    shared = database(SCHEMA)
    assert_breaks(check_backend([start(rig, url, *flaws) for url in [shared, shared, database(SCHEMA)]]), SHARES)


def test_a_backend_that_only_looks_up_passes_as_such(rig, database):
    done = check_backend([start(rig, database(SCHEMA), "only looks up")])
    assert_breaks(done)
    assert "is lookup only" in done.stdout


def test_a_wrong_settle_path_does_not_pass_for_lookup_only(rig, database):
    url = f"http://127.0.0.1:{start(rig, database(SCHEMA))}/pay"
    done = larkwire("check-backend", url, "--settle-path=/setle", "--make-real-payments")
    assert_breaks(done, REPLAYS)
    assert "lookup only" not in done.stdout


def test_nothing_is_paid_without_consent(rig, database):
    url = database(SCHEMA)
    done = larkwire("check-backend", f"http://127.0.0.1:{start(rig, url)}/pay", "--settle-path=/settle")
    assert done.returncode == 2 and "real payments" in done.stderr
    assert query(url, "SELECT count(*) FROM attempts") == [(0,)]


def test_a_sample_that_is_not_taken_proves_nothing_and_its_secrets_are_not_shown(rig, database):
    url = f"http://127.0.0.1:{start(rig, database(SCHEMA))}/pay?token=hidden"
    done = larkwire("check-backend", url, "--settle-path=/settle", "--make-real-payments", "-Hcookie: hidden")
    assert done.returncode == 2 and "did not run the sample" in done.stderr and "404" in done.stderr
    assert "hidden" not in done.stdout + done.stderr
    done = check_backend([free_port()])
    assert done.returncode == 2 and "cannot connect" in done.stderr


@pytest.mark.parametrize("scheme", ["http", "h2c"])
def test_the_demo_backend_passes(rig, scheme):
    ports = [free_port(), free_port()]
    for port in ports:
        rig.serve(port, LARKWIRE, "backend", f"--listen=127.0.0.1:{port}", "--attempts=attempts", "--payment-ms=10")
    urls = [f"{scheme}://127.0.0.1:{port}/pay/{{key}}" for port in ports]
    assert_breaks(larkwire("check-backend", *urls, "--settle-path=/settle", "--make-real-payments"))


@pytest.mark.parametrize(("flaws", "rules"), [([], []), (["merged"], [RACE]), (["crashes"], [BARS, ONE_ROW])])
def test_a_grpc_backend_is_checked_over_tls(rig, database, flaws, rules):
    port = free_port()
    rig.write_certificate()
    rig.serve(port, sys.executable, Path(__file__).with_name("grpc_backend.py"), port, database(SCHEMA), *flaws)
    (rig.folder / "message").write_bytes(b"\0\0\0\0\x02\x08\x07")
    sample = [f"h2://127.0.0.1:{port}/pay.Payments/Pay", "-Hcontent-type: application/grpc", f"-d@{rig.folder}/message"]
    flags = ["--settle-path=/pay.Payments/Settle", "--settle-is-grpc", f"--ca={rig.folder}/cert.pem"]
    assert_breaks(larkwire("check-backend", *sample, *flags, "--make-real-payments"), *rules)
