# F202: `reconcile` freed payments whose keys were typed JSON values

The second operator tester found it, with keys such as `{"S": "KEY"}`. Every charged payment was freed.

**Cause.** Any JSON value was printed and taken for the key's text.

**Fix.** An object or a list is refused in every field but `body`.

**Cost.** Such an export must be flattened first.

**Test.** `doubts::a_key_that_is_a_typed_value_is_refused`.
