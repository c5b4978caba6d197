#!/usr/bin/env python3
"""An edge is paused in a payment. On a clone, where its copy has exited, `resolve --did-not-run` frees the key. It runs twice.

The clone is a stand-in: its own process IDs under the edge's namespace numbers, and a copy of /dev/shm that nothing locks.
--control takes the snapshot before the edge starts, so that /dev/shm is empty.
"""

from kit import *


def case():
    backend, stores, name = Backend(), [Postgres("pg").url], key()
    edge, backend.delay = Edge(backend, stores), 200
    threading.Thread(target=edge.pay, args=(name,), daemon=True).start()
    until(lambda: backend.runs[name], 30, "the payment")
    edge.process.send_signal(signal.SIGSTOP)

    (links := DIR / "ns").mkdir(), (memory := DIR / "shm").mkdir()
    for link in pathlib.Path(f"/proc/{edge.process.pid}/ns").iterdir():
        (links / link.name).symlink_to(os.readlink(link))
    for mark in [] if CONTROL else glob.glob("/dev/shm/larkwire-*"):
        shutil.copy(mark, memory)
    (on_clone := DIR / "on-clone").write_text(
        "#!/bin/sh\nexec unshare --pid --fork --mount-proc sh -c "
        f"""'mount --bind {links} /proc/1/ns && mount --bind {memory} /dev/shm && exec "$@"' - {LARKWIRE} "$@"\n"""
    )
    on_clone.chmod(0o755)

    time.sleep(7)
    ledger(stores, "list", "--all", binary=on_clone)
    ledger(stores, "resolve", name, "--did-not-run", binary=on_clone, check=False)
    backend.delay = 0
    say("retry:", Edge(backend, stores).pay(name).text, "| charges:", backend.runs[name])
    return backend.runs[name] > 1


main(case)
