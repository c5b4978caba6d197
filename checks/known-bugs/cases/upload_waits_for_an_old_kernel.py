#!/usr/bin/env python3
"""Over TCP, a phone whose kernel is older than 6.15 enters a tunnel of 30 s in mid-upload. The link is back 15 s before
the write's deadline, but the kernel's next retransmission comes at about 52 s.

The kernel's back-off is real. Only its age is not: a preloaded library refuses `TCP_RTO_MAX_MS`, as an old one does.

--control leaves that library out, and needs Linux 6.15. Needs a C compiler.
"""

import contextlib
import ctypes
import os
import socket
import struct
import subprocess
import threading
import time

from rig import CA, CONTROL, FOLDER, LARKWIRE, Backend, Edge, main, need, port, reply, start

OLD_KERNEL = b"""
#include <errno.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>
#define TCP_RTO_MAX_MS 44
int setsockopt(int fd, int level, int name, const void *value, socklen_t length) {
    if (level == IPPROTO_TCP && name == TCP_RTO_MAX_MS) return errno = ENOPROTOOPT, -1;
    return syscall(SYS_setsockopt, fd, level, name, value, length);
}
"""
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
# BPF's `ret #0`.
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
UPLOAD_BYTES = 32 << 20


def tunnel(end):
    end.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
    time.sleep(30)
    end.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def copy(source, sink, limit=float("inf")):
    with contextlib.suppress(OSError):
        while limit > 0 and (data := source.recv(65536)):
            sink.sendall(data)
            limit -= len(data)


def shows():
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", FOLDER / "old.so"], input=OLD_KERNEL, check=True)
    (FOLDER / "upload").write_bytes(bytes(UPLOAD_BYTES))
    edge = Edge(Backend(lambda request: reply(body=b"%d" % len(request.body))))
    # Nothing takes UDP at the relay's port.
    relay = socket.create_server(("127.0.0.1", number := port()))
    words = ["request", f"https://localhost:{number}/", "--ca", CA, "-d", f"@{FOLDER}/upload", "--timeout", 45]
    environment = os.environ if CONTROL else {**os.environ, "LD_PRELOAD": FOLDER / "old.so"}
    phone = start(LARKWIRE, *words, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    near, far = relay.accept()[0], socket.create_connection(("127.0.0.1", edge.port))
    threading.Thread(target=copy, args=(far, near), daemon=True).start()
    copy(near, far, limit=100_000)
    tunnel(near)
    need(phone.poll() is None, "the write ended before the tunnel did")
    threading.Thread(target=copy, args=(near, far), daemon=True).start()
    returned = time.monotonic()
    said = phone.communicate()[0].decode()
    print(f"{time.monotonic() - returned:.0f} s after the tunnel: {said}")
    return said != str(UPLOAD_BYTES)


main(shows)
