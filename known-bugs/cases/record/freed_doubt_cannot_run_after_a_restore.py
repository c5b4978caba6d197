#!/usr/bin/env python3
"""P29 and L18: a doubt that a restored ledger holds can be freed, "so that a retry can run".

A backend breaks off before it acts, which leaves a doubt. The ledger is backed up and restored as docs/ledger.md prints, and
loses nothing. The operator frees the doubt and accepts the loss, and the app resumes. The control leaves out the restore.
"""

from common import CONTROL, LARKWIRE, RUNS, Backend, Edge, main, pay, sh, until


def ledger(words):
    print(sh(f"LARKWIRE_LEDGER=ledger.db {LARKWIRE} ledger {words} 2>&1").strip())


def shows():
    edge, handler = Edge(4433), Backend.do_POST
    Backend.do_POST = lambda self: setattr(self, "close_connection", bool(self.rfile.read(14)))
    assert not pay(edge, "order").succeeds()
    Backend.do_POST = handler
    until(edge.doubts)
    sh("""sqlite3 ledger.db ".timeout 60000" "VACUUM INTO 'backup.db'" """)
    edge.process.terminate()
    edge.process.wait()
    if not CONTROL:
        sh('sqlite3 ledger.db ".timeout 60000" ".restore backup.db"')
        ledger("identity --change")
    edge.start()
    [doubt] = edge.doubts()
    ledger(f"resolve {doubt['key']} --did-not-run --claim {doubt['claim']}")
    if pay(edge, "order").succeeds():
        return False
    ledger("identity --accept-loss")
    is_paid = pay(edge, "order").succeeds()
    print("runs:", RUNS["/order"], "doubts:", edge.doubts())
    return not is_paid


main(shows)
