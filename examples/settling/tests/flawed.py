"""A backend on PostgreSQL that makes the mistakes that it is told to: flawed.py PORT URL [FLAW]...

Its handler commits its row in one statement and does nothing slow, which leaves a race the least time to show a mistake.
"""

import sys
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from psycopg_pool import ConnectionPool

PORT, URL, *FLAWS = sys.argv[1:]
POOL = ConnectionPool(URL, min_size=12, kwargs={"autocommit": True})
INSERT = "INSERT INTO attempts VALUES (%s, %s) ON CONFLICT DO NOTHING"
TAKEN = "SELECT FROM attempts WHERE attempt = %s OR payment = %s"
SELECT = "SELECT attempt, response FROM attempts WHERE payment = %s"


def pay(database, attempt, payment):
    if "inserts late" in FLAWS:
        time.sleep(0.03)
    if "charges before it inserts" in FLAWS:
        if database.execute(TAKEN, [attempt, payment]).rowcount:
            return 409, {}, b""
        time.sleep(0.01)
        if not database.execute(INSERT, [attempt, payment]).rowcount:
            return 500, {}, b"duplicate key"
    elif "selects before it inserts" in FLAWS:
        if database.execute(TAKEN, [attempt, payment]).rowcount:
            return 409, {}, b""
        database.execute(INSERT, [attempt, payment])
    elif "skips the insert" not in FLAWS:
        is_inserted = database.execute(INSERT, [attempt, payment]).rowcount
        if not is_inserted and "ignores a conflict" not in FLAWS:
            marks = {"larkwire-result": attempt} if "marks a conflict" in FLAWS else {}
            return 500 if "crashes on a conflict" in FLAWS else 409, marks, b""
    [(charge,)] = database.execute("INSERT INTO charges (payment) VALUES (%s) RETURNING id", [payment])
    response = b"charge %d" % charge
    saved = response[:4] if "cuts the saved response" in FLAWS else response
    database.execute("UPDATE attempts SET response = %s WHERE attempt = %s", [saved, attempt])
    return 201, {} if "names no result" in FLAWS else {"larkwire-result": attempt}, response


def settle(database, attempt, payment):
    if "needs a login" in FLAWS:
        return 401, {}, b""
    if "merges the statements" in FLAWS:
        row = database.execute(f"WITH void AS ({INSERT}) {SELECT}", [attempt, None, payment]).fetchone()
    elif "selects before it voids" in FLAWS:
        row = database.execute(SELECT, [payment]).fetchone()
        database.execute(INSERT, [attempt, None])
    else:
        if "only looks up" not in FLAWS and "voids without a row" not in FLAWS:
            database.execute(INSERT, [attempt, payment if "voids the payment" in FLAWS else None])
        row = database.execute(SELECT, [payment]).fetchone()
    if "looks up the attempt" in FLAWS and row and row[0] != attempt:
        row = None
    if "deletes what it has given" in FLAWS and row:
        database.execute("DELETE FROM attempts WHERE payment = %s", [payment])
    is_unfinished = row is not None and row[1] is None
    if row is None and "only looks up" in FLAWS:
        return 404, {}, b""
    if row is None or is_unfinished and {"voids the unfinished", "voids the payment"} & {*FLAWS}:
        marks = {"larkwire-void": payment if "voids by the payment's name" in FLAWS else attempt}
        return 204, marks | ({"larkwire-result": "undefined"} if "adds a stray result" in FLAWS else {}), b""
    if is_unfinished:
        return 503, {}, b""
    author = attempt if "names the asker" in FLAWS else payment if "names the payment" in FLAWS else row[0]
    if "has a uuid column" in FLAWS:
        author = str(uuid.UUID(author))
    return 200 if "forgets the status" in FLAWS else 201, {"larkwire-result": author}, row[1]


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        payment = self.headers["idempotency-key" if "goes by the key" in FLAWS else "larkwire-payment"]
        with POOL.connection() as database:
            match self.path:
                case "/pay":
                    status, headers, body = pay(database, self.headers["larkwire-attempt"], payment)
                case "/settle":
                    status, headers, body = settle(database, self.headers["larkwire-settle"], payment)
                case _:
                    status, headers, body = 404, {}, b""
        if "names its result in a trailer" in FLAWS and self.path == "/pay" and status == 201:
            trailer = headers["larkwire-result"].encode()
            head = b"HTTP/1.1 201 Created\r\ntransfer-encoding: chunked\r\n\r\n"
            self.wfile.write(b"%b%x\r\n%b\r\n0\r\nlarkwire-result: %b\r\n\r\n" % (head, len(body), body, trailer))
            return
        if "gives no length" not in FLAWS:
            headers["content-length"] = len(body)
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 128


POOL.wait()
Server(("127.0.0.1", int(PORT)), Handler).serve_forever()
