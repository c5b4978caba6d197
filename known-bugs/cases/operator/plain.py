"""Primary (wal_level=logical), a standby with a slot behind a relay with a delay, an ordinary role."""

import contextlib
import queue

from kit import *


class Relay:
    def __init__(self, to):
        self.port, self.delay = port(), 0
        s = socket.create_server(("127.0.0.1", self.port))

        def pump(a, b, slow):
            q = queue.Queue()

            def out():
                # Either server may stop while bytes are still delayed.
                with b, contextlib.suppress(OSError):
                    while (it := q.get())[1]:
                        time.sleep(max(0, it[0] - time.monotonic()))
                        b.sendall(it[1])

            threading.Thread(target=out, daemon=True).start()
            try:
                while d := a.recv(1 << 18):
                    q.put((time.monotonic() + self.delay * slow, d))
            except OSError:
                pass
            q.put((0, b""))

        def run():
            while True:
                a = s.accept()[0]
                try:
                    b = socket.create_connection(("127.0.0.1", to))
                except OSError:
                    a.close()
                    continue
                for x in (a, b):
                    x.setsockopt(6, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(a, b, 0), daemon=True).start()
                threading.Thread(target=pump, args=(b, a, 1), daemon=True).start()

        threading.Thread(target=run, daemon=True).start()


def setup(level="logical", standby_conf=""):
    p = Postgres("p")
    p.sql(f"ALTER SYSTEM SET wal_level={level}"), p.stop(), p.start()
    (
        p.sql("CREATE ROLE larkwire LOGIN"),
        p.sql("CREATE DATABASE larkwire OWNER larkwire"),
        p.sql("CREATE TABLE other(x text)"),
    )
    s = Postgres("s")
    s.stop()
    shutil.rmtree(s.data)
    p.client("pg_basebackup", "-D", s.data, "-c", "fast", "--no-sync", "-C", "-S", "s1")
    r = Relay(p.port)
    (s.data / "standby.signal").touch()
    with open(s.data / "postgresql.auto.conf", "a") as f:
        f.write(
            f"primary_conninfo='host=127.0.0.1 port={r.port} user=postgres application_name=s1'\nprimary_slot_name=s1\n{standby_conf}\n"
        )
    s.start()
    p.sql("ALTER SYSTEM SET synchronous_standby_names='s1'"), p.sql("SELECT pg_reload_conf()")
    time.sleep(1)
    return p, s, r, f"postgres://larkwire@127.0.0.1:{p.port}/larkwire"


def measure(e, secs, what):
    c, ts, end = collections.Counter(), [], time.monotonic() + secs
    while time.monotonic() < end:
        t = time.monotonic()
        c[e.pay(key()).text] += 1
        ts.append(time.monotonic() - t)
    ts.sort()
    say(what, dict(c), f"median {ts[len(ts) // 2]:.3f} max {ts[-1]:.3f}")
    return c
