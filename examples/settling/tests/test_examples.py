"""Each example passes `larkwire check-backend`, and charges once behind a real edge although it is killed."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Thread

import psycopg
import pytest
from processor import Processor
from rig import LARKWIRE, check_backend, free_port, larkwire, query, wait_until

EXAMPLES = Path(__file__).resolve().parent.parent
JSON = "-Hcontent-type: application/json"


class Wallet:
    """The example in Python."""

    def __init__(self, rig, database):
        self.fare = {"rider": "ann", "cents": 1250}
        self.refused_fare = {"rider": "ann", "cents": 10**12}
        self.rig = rig
        schema = (EXAMPLES / "python/schema.sql").read_text()
        self.url = database(f"{schema} INSERT INTO wallets VALUES ('ann', 100000000)")

    def start(self, port):
        command = [sys.executable, "-B", "-m", "uvicorn", "wallet:app", f"--app-dir={EXAMPLES}/python"]
        return self.rig.serve(port, *command, f"--port={port}", "--no-access-log", DATABASE_URL=self.url)

    def charges(self):
        rides = [ride for (ride,) in query(self.url, "SELECT ride FROM charges ORDER BY id")]
        assert query(self.url, "SELECT cents FROM wallets") == [(100000000 - 1250 * len(rides),)]
        return rides

    @contextmanager
    def holding(self):
        """Holds a handler up after its insert and its debit. Gives the test of whether one has come so far."""
        with psycopg.connect(self.url) as holder:
            holder.execute("LOCK charges")
            yield lambda: query(self.url, "SELECT FROM pg_locks WHERE NOT granted")


class Cards:
    """The example in Node."""

    def __init__(self, rig, database):
        self.fare = {"card": "4242", "cents": 1250}
        self.refused_fare = {"card": "declined", "cents": 1250}
        self.rig = rig
        self.url = database((EXAMPLES / "node/schema.sql").read_text())
        self.processor = rig.cleanup.enter_context(Processor())
        Thread(target=self.processor.serve_forever, daemon=True).start()
        rig.cleanup.callback(self.processor.shutdown)

    def start(self, port):
        environment = {"PORT": str(port), "DATABASE_URL": self.url, "PROCESSOR_URL": self.processor.url}
        return self.rig.serve(port, "node", EXAMPLES / "node/cards.js", **environment)

    def charges(self):
        return list(self.processor.charges)

    @contextmanager
    def holding(self):
        """Holds a handler up after the card has been charged. Gives the test of whether one has come so far."""
        before = len(self.charges())
        self.processor.answers.clear()
        try:
            yield lambda: len(self.charges()) > before
        finally:
            self.processor.answers.set()


@pytest.fixture(params=[Wallet, Cards])
def example(request, rig, database):
    return request.param(rig, database)


class Edge:
    def __init__(self, rig, backends):
        self.folder = rig.folder
        self.port = free_port()
        rig.write_certificate()
        flags = [f"--listen=127.0.0.1:{self.port}", "--cert=cert.pem", "--key=key.pem", "--ledger=ledger.db"]
        flags += ["--workers=1", "--settle-path=/settle", *(f"--backend=http://127.0.0.1:{it}" for it in backends)]
        rig.serve(self.port, LARKWIRE, "edge", *flags, LARKWIRE_WITNESS=str(rig.folder / "witnesses"))

    def pay(self, ride, fare):
        """One call of an app. A later one for the same ride resumes it."""
        url = f"https://127.0.0.1:{self.port}/pay"
        flags = [f"--ca={self.folder}/cert.pem", f"--handle={self.folder}/{ride}.handle", "--include"]
        done = larkwire("request", url, *flags, JSON, "-d", json.dumps(fare | {"ride": ride}))
        assert done.returncode == 0, done.stderr
        head, _, body = done.stdout.partition("\n\n")
        return int(head.split()[1]), body

    def doubts(self):
        done = larkwire("ledger", "list", f"--ledger={self.folder}/ledger.db", "--json")
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()


def test_it_keeps_the_contract(example):
    ports = [free_port(), free_port()]
    for port in ports:
        example.start(port)
    done = check_backend(ports, JSON, "-d", json.dumps(example.fare | {"ride": "{key}"}))
    assert done.returncode == 0 and "lookup only" not in done.stdout, done.stdout + done.stderr
    charges = example.charges()
    assert len(charges) == len(set(charges)) > 100


@pytest.mark.parametrize("restarts", [False, True], ids=["another takes over", "it restarts"])
def test_a_rider_whose_backend_is_killed_in_mid_payment_gets_one_charge_and_its_receipt(rig, example, restarts):
    port, other = free_port(), free_port()
    backend = example.start(port)
    edge = Edge(rig, [port, other])
    assert edge.pay("ride-6", example.fare)[0] == 201
    with ThreadPoolExecutor() as background:
        with example.holding() as is_held:
            paying = background.submit(edge.pay, "ride-7", example.fare)
            wait_until(lambda: paying.done() or is_held())
            assert not paying.done(), paying.result()
            if not restarts:
                example.start(other)
            backend.kill()
            backend.wait()
        if restarts:
            example.start(port)
        status, receipt = paying.result()
    assert (status, json.loads(receipt)["ride"]) == (201, "ride-7")
    assert edge.pay("ride-7", example.fare) == (status, receipt)
    assert example.charges() == ["ride-6", "ride-7"]
    assert not edge.doubts()


def test_a_refusal_is_a_result_and_is_replayed(rig, example):
    port = free_port()
    example.start(port)
    edge = Edge(rig, [port])
    first = edge.pay("ride-7", example.refused_fare)
    assert first[0] == 402 and edge.pay("ride-7", example.refused_fare) == first
    assert not example.charges() and not edge.doubts()


def test_a_card_that_the_processor_does_not_know_leaves_no_doubt(rig, database):
    cards = Cards(rig, database)
    port = free_port()
    cards.start(port)
    edge = Edge(rig, [port])
    assert edge.pay("ride-7", cards.fare | {"card": "nonsense"})[0] == 400
    assert not cards.charges() and not edge.doubts()
