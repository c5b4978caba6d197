# F1109: a chain with a damaged key or signature passed `--check` and a reload

The case `upkeep/damaged_intermediate_is_served.py` shows it: handshakes fail after the reload. **It is narrowed.**

**Cause.** Only each certificate's outer length was checked.

**Fix.** Each signature is checked whose issuer is among the edge's certificates. That finds a changed key in any intermediate that has signed, and a change in what it has signed.
An issuer is known by its key identifier, since an authority may keep its name for a new key. What cannot be parsed or checked passes, so that no good chain is refused.

**What is left.** The last certificate's signature, which is what the case changes. Only its root can tell a good one from a bad one, and a private root is not on the edge. The system's roots would serve for public chains, which was not built.

**Test.** `config::a_chain_whose_signatures_do_not_fit_its_keys_is_refused`, which failed first.

**Cost.** A damaged certificate is refused even if no client needed it.
