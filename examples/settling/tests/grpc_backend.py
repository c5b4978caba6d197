"""A gRPC backend on PostgreSQL, with TLS: grpc_backend.py PORT URL [merged | crashes]"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from psycopg_pool import ConnectionPool

PORT, URL, *FLAWS = sys.argv[1:]
POOL = ConnectionPool(URL, min_size=12, kwargs={"autocommit": True})
INSERT = "INSERT INTO attempts VALUES (%s, %s, %s) ON CONFLICT DO NOTHING"
SELECT = "SELECT attempt, response FROM attempts WHERE payment = %s"


def pay(message, context):
    names = dict(context.invocation_metadata())
    attempt = names["larkwire-attempt"]
    with POOL.connection() as database:
        if not database.execute(INSERT, [attempt, names["larkwire-payment"], message]).rowcount:
            context.abort(grpc.StatusCode.UNKNOWN if "crashes" in FLAWS else grpc.StatusCode.ABORTED, "")
    context.set_trailing_metadata([("larkwire-result", attempt)])
    return message


def settle(_, context):
    names = dict(context.invocation_metadata())
    void, payment = [names["larkwire-settle"], None, None], [names["larkwire-payment"]]
    with POOL.connection() as database:
        if "merged" in FLAWS:
            row = database.execute(f"WITH void AS ({INSERT}) {SELECT}", void + payment).fetchone()
        else:
            database.execute(INSERT, void)
            row = database.execute(SELECT, payment).fetchone()
    context.set_trailing_metadata([("larkwire-result", row[0]) if row else ("larkwire-void", void[0])])
    return row[1] if row else b""


POOL.wait()
methods = {"Pay": grpc.unary_unary_rpc_method_handler(pay), "Settle": grpc.unary_unary_rpc_method_handler(settle)}
server = grpc.server(ThreadPoolExecutor(12), [grpc.method_handlers_generic_handler("pay.Payments", methods)])
identity = Path("key.pem").read_bytes(), Path("cert.pem").read_bytes()
server.add_secure_port(f"127.0.0.1:{PORT}", grpc.ssl_server_credentials([identity]))
server.start()
server.wait_for_termination()
