"""Stores as databases of one PostgreSQL server, and a relay that can be cut."""

from kit import *


class Relay:
    def __init__(self, to):
        self.port, self.sockets, self.is_cut = port(), [], False
        listener = socket.create_server(("127.0.0.1", self.port))

        def pump(a, b):
            try:
                while data := a.recv(1 << 16):
                    b.sendall(data)
                b.shutdown(socket.SHUT_WR)
            except OSError:
                pass

        def run():
            while True:
                a = listener.accept()[0]
                if self.is_cut:
                    a.close()
                    continue
                b = socket.create_connection(("127.0.0.1", to))
                self.sockets += [a, b]
                for pair in ((a, b), (b, a)):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=pump, args=pair, daemon=True).start()

        threading.Thread(target=run, daemon=True).start()

    def cut(self):
        self.is_cut = True
        for it in self.sockets:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def url(via, name):
    return f"postgres://postgres@127.0.0.1:{via.port}/{name}"


def stores(pg, *names):
    for name in names:
        pg.sql(f"CREATE DATABASE {name}")
    return [url(pg, name) for name in names]


def pay_all(edge, keys):
    return dict(collections.Counter(edge.pay(it).text for it in keys))


def twice(backend):
    count = sum(runs > 1 for runs in backend.runs.values())
    say(count, "keys were charged twice")
    return count > 0
