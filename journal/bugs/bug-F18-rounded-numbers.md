# F18: `reconcile` rounded long JSON numbers

The operator tester found it. A `body` was replayed with other numbers, and a key of 22 digits matched nothing and was
freed.

**Cause.** Values were parsed into floats and printed again.

**Fix.** Values that are not strings keep their source text. A key that the export has already rounded is refused if it has
an exponent, and otherwise keeps the doubt that rounds to it.

**Cost.** A `body` that is an object is replayed with the file's own spaces and order.

**Test.** `doubts::json_is_taken_as_it_is_written`.
