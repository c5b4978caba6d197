"""A backend on PostgreSQL that makes the mistakes that it is told to: flawed.py PORT URL [FLAW]...

Its handler commits its row in one statement and does nothing slow, which leaves a race the least time to show a mistake.
"""

import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from psycopg_pool import ConnectionPool

PORT, URL, *FLAWS = sys.argv[1:]
POOL = ConnectionPool(URL, min_size=12, kwargs={"autocommit": True})
INSERT = "INSERT INTO attempts VALUES (%s, %s) ON CONFLICT DO NOTHING"
SELECT = "SELECT attempt, response FROM attempts WHERE payment = %s"


def pay(database, attempt, payment):
    if "inserts late" in FLAWS:
        time.sleep(0.03)
    if "selects before it inserts" in FLAWS:
        taken = "SELECT FROM attempts WHERE attempt = %s OR payment = %s"
        if database.execute(taken, [attempt, payment]).rowcount:
            return 409, {}, b""
        database.execute(INSERT, [attempt, payment])
    elif "skips the insert" not in FLAWS:
        is_inserted = database.execute(INSERT, [attempt, payment]).rowcount
        if not is_inserted and "ignores a conflict" not in FLAWS:
            return 409, {}, b""
    [(charge,)] = database.execute("INSERT INTO charges (payment) VALUES (%s) RETURNING id", [payment])
    response = b"charge %d" % charge
    database.execute("UPDATE attempts SET response = %s WHERE attempt = %s", [response, attempt])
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
    is_unfinished = row is not None and row[1] is None
    if row is None and "only looks up" in FLAWS:
        return 404, {}, b""
    if row is None or is_unfinished and {"voids the unfinished", "voids the payment"} & {*FLAWS}:
        return 204, {"larkwire-void": attempt}, b""
    if is_unfinished:
        return 503, {}, b""
    author = attempt if "names the asker" in FLAWS else row[0]
    return 200 if "forgets the status" in FLAWS else 201, {"larkwire-result": author}, row[1]


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        payment = self.headers["larkwire-payment"]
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
