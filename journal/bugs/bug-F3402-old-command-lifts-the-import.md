# F3402: a command of 0.6.0 lifted the need for an import

**Found by** the outside test of the restores' fixes.

**How it showed.** `ledger scope` of 0.6.0 ran during a recovery. `--accept-loss` then passed with no import, and a paid key ran again.

**Cause.** 0.6.0 writes the charter without its last field, and a missing field meant that no import was needed.

**Fix.** A missing field now means that nothing is known. The next command judges each open loss by the shard's seat, which every release keeps. Unless the loss is a copy's or a long stop's, every host needs an import again.

**Cost.** Imports from before the old command have to be repeated. A long stop needs `--no-import` if 0.6.0 wrote the charter last, and the shard has had an unannounced loss or one within 30 days. A loss that was announced over 30 days before the old command passes for a long stop.

**Test.** `a_command_of_an_earlier_release_does_not_lift_the_need_for_an_import` in `crates/ledger/src/recovery.rs`.
