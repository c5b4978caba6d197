# F1028: a cancelled Swift upload kept a blocked thread

The outside test of the bindings found it. There were 97 more threads after 100 cancels.

**Cause.** Nothing ended a read that had begun. It would also have taken the first bytes of a retry from the same pipe.

**Fix.** On Linux a cancel interrupts the read with a signal, and `writeAll` returns only after it. An app's own subclass of `InputStream`, and streams on Apple's systems, must still be closed by their writer.

**Test.** SourcesTest.swift, "a cancelled upload lets go of its quiet source".

**Cost.** One real-time signal, from the first streamed body on.
