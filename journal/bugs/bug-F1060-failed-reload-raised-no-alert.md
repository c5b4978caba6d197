# F1060: `systemctl reload` with a bad file raised no alert

The outside test of reloads and take-overs found it. The command exited with 1, and `larkwire_reload_failed` stayed 0.

**Cause.** The command failed before it had told the running edge.

**Fix.** It reports every failure. A file that cannot be read names no port, so the edge listens for that under a name made from its file's path. An edge that takes charge again after its heir's death raises the alert too.

**Cost.** One local socket. A failed `--reload` takes a second more if no edge listens.

**Test.** The command's `take_over::reloads::every_reload_that_fails_raises_the_alert`, which failed before.
