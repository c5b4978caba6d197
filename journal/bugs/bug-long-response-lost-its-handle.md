# A payment whose response was too long for `send` had no handle

The second clients tester saw it in the code. In the bindings, a response of over 64 MiB ended as unknown with no handle, unless the
app had prepared one.

**Cause.** The limit's error was made outside the client, which adds the handle to its own.

**Fix.** The bindings add the response's handle.

**Test.** `test_python.py`: `test_a_payment_whose_response_is_too_long_has_its_handle`.
