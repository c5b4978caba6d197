"""Relays that stand before an edge on the loopback."""

import contextlib
import socket
import time

from rig import in_background, port


class UdpRelay:
    """Passes datagrams to an edge and back. It loses those for which `loses(data, client, is_up)` is true."""

    def __init__(self, edge, loses):
        self.port, self.target, self.loses = port(), ("127.0.0.1", edge.port), loses
        self.front = socket.socket(type=socket.SOCK_DGRAM)
        self.front.bind(("127.0.0.1", self.port))
        in_background(self.up)

    def up(self):
        backs = {}
        while True:
            data, client = self.front.recvfrom(65536)
            if client not in backs:
                backs[client] = socket.socket(type=socket.SOCK_DGRAM)
                backs[client].bind(("127.0.0.1", port()))
                in_background(self.down, backs[client], client)
            if not self.loses(data, client, True):
                backs[client].sendto(data, self.target)

    def down(self, back, client):
        while True:
            data = back.recv(65536)
            if not self.loses(data, client, False):
                self.front.sendto(data, client)


class TcpRelay:
    """Passes TCP from the port `number` to an edge, each piece after `delay` seconds."""

    delay = 0

    def __init__(self, edge, number):
        self.target, self.listener = ("127.0.0.1", edge.port), socket.create_server(("127.0.0.1", number))
        in_background(self.accept)

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(self.target)
            in_background(self.pump, near, far)
            in_background(self.pump, far, near)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(self.delay)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
