# F199: `reconcile` stored the first of two records

The second operator tester found it. A log had a 401 and then a 201 for one key. Retries of the charged payment got the 401
for good.

**Cause.** The first record that ran was kept, whatever its status and whatever followed.

**Fix.** A status that asks for another attempt is no outcome, and alone it keeps the doubt. Other records that disagree
keep it too. Taking the last row was rejected, since an export's order means nothing.

**Cost.** A payment whose true outcome has such a status needs `resolve`.

**Test.** `doubts::an_earlier_attempts_record_is_not_stored`.
