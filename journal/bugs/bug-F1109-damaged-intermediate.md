# F1109: a chain with a damaged key or signature passed `--check` and a reload

The case `upkeep/damaged_intermediate_is_served.py` shows it: handshakes fail after the reload. **It is narrowed.**

**Cause.** Only each certificate's outer length was checked.

**Fix.** Each signature is checked whose issuer is among the edge's certificates or the system's roots. That finds a changed key in any intermediate that has signed, and a change in what it has signed.
An issuer is known by its key identifier, since an authority may keep its name for a new key. A system's root must have the name too, since two authorities may pick one identifier. What cannot be parsed or checked passes, so that no good chain is refused.

**What is left.** The last certificate's signature under a root that the system lacks, which is what the case changes. Only its root can tell a good one from a bad one, and to refuse every chain whose root is unknown would refuse good private ones.

**Test.** `config::a_chain_whose_signatures_do_not_fit_its_keys_is_refused`, which failed first, and the command's `edge::check_holds_a_chains_last_signature_against_the_systems_roots`.
With the check against the system's roots taken out, the second fails: `--check` calls the damaged chain valid.

**Cost.** A damaged certificate is refused even if no client needed it. Loading a config reads the system's roots, once for each chain.
