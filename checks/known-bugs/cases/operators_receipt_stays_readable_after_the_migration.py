#!/usr/bin/env python3
"""Right: a finished payment leaves "only hashes, its status and its encrypted response" (docs/reference/ledger.md).

An operator of 0.5.0 gives a doubt its receipt. After the migration, a new backup holds that receipt in the clear.
--control gives the receipt after the migration.
"""

from pathlib import Path

from kits.recorded import OLD, back_up, old_edge, operate, put
from rig import CONTROL, LARKWIRE, Backend, key, main, need

RECEIPT = "Ann Smith, card 4242, 12 Elm Street"


def shows():
    edge, name = old_edge(Backend(lambda _: None)), key()
    need(edge.pay(name).verdict == "unknown", "a doubt")
    edge.stop()
    put("receipt", RECEIPT)
    need(not CONTROL or operate("migrate"), "the migration")
    need(operate("resolve", name, "--ran", "--body", "receipt", program=LARKWIRE if CONTROL else OLD), "the receipt")
    need(operate("migrate"), "the migration")
    back_up()
    return RECEIPT.encode() in Path("backup.db").read_bytes()


main(shows)
