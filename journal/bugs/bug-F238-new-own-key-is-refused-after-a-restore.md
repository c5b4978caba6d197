# F238: the manual said that every new payment from Larkwire's client runs after a restore

The ledger's fix tester found it. After `identity --change`, new payments with an app's own keys got `may_be_lost`.

**Cause.** The fix to F21 refuses them on purpose, since the ledger cannot tell a new one from a lost one. The manual and the help of
`--accept-loss` still spoke only of third-party clients.

**Fix.** Both now name an app's own keys. The behaviour is unchanged.

**Cost.** Such an app cannot pay for one retention after a restore, unless the operator accepts the loss.

**Test.** None is new, as only words changed.
