# F75: Over TCP, a response head of over 16 KiB was lost

The client tester found it. A payment with five large cookies ran, and neither its response nor any replay could be read.

**Cause.** hyper's default limit, and its stream error was taken for a lost connection.

**Fix.** The limit is `Config::headers.section_bytes`, as over HTTP/3. A head past it fails that request alone.

**Cost.** None.

**Test.** `wires::a_response_head_may_be_as_large_as_the_settings_say`.
