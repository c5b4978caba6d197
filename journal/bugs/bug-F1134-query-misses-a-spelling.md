# F1134: The manual's query freed a payment that ran

The outside test of the ledger's fixes found it. Five forms of key, such as `"id";v=1`, were charged twice.

**Cause.** `list` prints a key unquoted, and the backend held it as it was sent. The query turned the miss into `ran` false.

**Fix.** `reconcile` frees only a key that was sent as it is listed, but for one pair of quotes, and that has nothing to parse or decode. Listing the sent form too would not do: the ledger cannot know which form a backend stores, or which a query compared.

**Test.** `freeing::a_key_that_a_search_for_its_listed_form_can_miss_is_freed_only_by_hand`.

**Cost.** Other keys need `resolve`. For a plain key, `ran` false is still the operator's word.

The same test noticed that records which say both true and false settled a key as ran, though they may be of two keys that a spreadsheet merged. Now it stays in doubt (`freeing::records_that_contradict_each_other_settle_nothing`), so an export with a row for each attempt must be grouped by key.

**Later.** [Another rule](../freeing-by-record.md) has replaced this one and its test.
