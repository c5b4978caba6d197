#!/usr/bin/env python3
"""On a clone of an edge's machine with the same host name, `resolve --did-not-run` frees a payment of the paused edge.

The backend is still running it, so it runs twice.

Machines restored from one memory snapshot share a boot ID, and every machine's first PID namespace has the same number.
This is a stand-in for one: new PID, mount and host-name namespaces, whose /proc/self/ns shows the edge's numbers.
It needs root and `unshare`. --control gives the clone a name of its own.
"""

import signal

from common import *


def shows():
    charges, may_answer = [], threading.Event()

    def answer(request):
        charges.append(request.headers["idempotency-key"])
        if len(charges) == 1:
            may_answer.wait(50)
        return reply(201, b"charge %d" % len(charges))

    backend = Backend(answer)
    edge, value = Edge(backend), key()
    payment = [
        edge.url + "/pay",
        "-H",
        f"idempotency-key: {value}",
        "-H",
        "authorization: Bearer ann",
        "-d",
        "cents=1250",
    ]
    (first := threading.Thread(target=lambda: print("first:  ", curl(*payment).text))).start()
    time.sleep(1)
    need(charges, "the payment did not start")

    (links := FOLDER / "ns").mkdir()
    for link in pathlib.Path(f"/proc/{edge.process.pid}/ns").iterdir():
        (links / link.name).symlink_to(os.readlink(link))
    setup = "hostname clone && " * CONTROL + f"mount --bind {links} /proc/1/ns"
    on_clone = lambda *words: command(
        "unshare",
        "--pid",
        "--fork",
        "--mount-proc",
        "--uts",
        "sh",
        "-c",
        setup + ' && exec "$@"',
        "-",
        LARKWIRE,
        "ledger",
        *words,
        "--ledger",
        edge.ledger,
    )
    edge.process.send_signal(signal.SIGSTOP)
    time.sleep(7)
    listed = on_clone("list", "--all")
    need(listed.code == 0, listed.error)
    print("list:   ", listed.out.decode().splitlines()[-1].strip())
    print("resolve:", (resolved := on_clone("resolve", value, "--did-not-run")).out.decode().strip(), resolved.error)
    if resolved.code == 0:
        print("retry:  ", curl(Edge(backend).url + "/pay", *payment[1:]).text)
    edge.process.send_signal(signal.SIGCONT)
    may_answer.set()
    first.join()
    print(f"{len(charges)} charge(s)")
    return len(charges) > 1


main(shows)
