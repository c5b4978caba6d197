# F1077: Packets in a suspended app's socket hid the rest

The outside test of the phone found it. The app's first write ended as unknown, and never ran.

**Cause.** A rest counted from when a packet was last read.

**Fix.** It counts from when the newest acknowledged packet left.

**Test.** `restarts::nor_do_packets_that_lay_in_a_suspended_apps_socket`.

**Cost.** A write also waits a round trip after 10 s in which the client has only received.
