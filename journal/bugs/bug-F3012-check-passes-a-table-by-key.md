# F3012: `check-backend` passed a table that goes by the key

The outside test that followed other areas' leads found it. A second user with the same key was told `completed`, and never charged.

**Cause.** No two of the command's payments shared a key.

**Fix.** It asks about a new payment under a paid key, and about a paid payment under another key.

**Test.** The flaw `goes by the key` in `examples/settling/tests/test_check_backend.py`.

**Cost.** Two more requests for each backend, and no more payments.
