# F1069: Withdrawing a network while the other's path opened ended the connection

The outside test of the transport found it. An open write ended as unknown, with a reset.

**Cause.** The client abandoned its only open path, and said so on that path. The edge had yet to see the new one, and so had none.

**Fix.** The last open path is moved, and replaces the one that was opening. With no ID to move with it is still abandoned, but the frame then goes
only by the new path. Edges of earlier releases need no change.

**Test.** `changing_networks::an_open_write_outlives_the_withdrawal_of_a_network_while_the_others_path_opens`.

**Cost.** One connection ID.
