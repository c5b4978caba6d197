# Stored data is tested from fixtures

## The problem

Stored data has to open in every later release, and programs only back to 0.5.0. CI showed the first by building four old releases and running them. That tied the test of data to the support of programs: each rule for an old edge or phone had to stay, or the test broke. The cases of open bugs also had eleven rigs, of about 2,950 lines, most of them copies.

## Options

| Option | For | Against |
| --- | --- | --- |
| Keep building each release | It is the real program | One more build for each release. Old phones and edges would have to keep working |
| Write old rows by hand in tests | Small | It tests what we believe that a release wrote |
| Freeze what each release's programs wrote | Real data, and no old program afterwards | The data ages, and a restored file looks like a copy |

We froze it. `crates/cli/tests/stored/freeze.py` has a release make nine kinds of payment, on a shared host and on a per-user one, on SQLite and on two PostgreSQL shards. It keeps the ledgers, the handles and the saved state. That is about 650 kB for five releases, and the 15 tests took 3 s together when they were written.

0.1.0 to 0.3.0 have no `ledger init`, no directory and no `request --state`. For them the script ran without those, and a six-line program on each release's client wrote the saved state. 0.1.0 has one shard and no users.

## What we had to check

- **Does the data age?** A handle's stamp is judged by the ledger's own clock, which moves by at most 2 s for any gap. With the machine's clock 2,000 days ahead, under libfaketime, each test gave the same result. The tokens expire in 2200.
- **A restored fixture is a copy.** 0.5.0 notes a ledger's home, and a copy now fails closed. An upgrade happens in place, so the test writes the new home into the restored ledger. The migration of a ledger that really is in place runs against the real 0.5.0.

## What it found

Its first run failed on 0.2.0's ledger: a receipt went to its handle under another login. That was the open bug F1321, which pins have since ended. A third party's retry of a payment at 0.1.0 or 0.2.0 gets 403 (F1276), and the test states that.

## One rig

The cases that remain share `known-bugs/cases/rig`. Before any fix had landed, each of the 36 cases that were moved first showed its bug on 0.5.0, and passed its control. Three of them had run an old edge to make a ledger, and now start from a fixture.

A wrong guess: F961's case first passed, with the fixture's retention set to 30 days. The migration judges by the horizon, so the case sets both.
