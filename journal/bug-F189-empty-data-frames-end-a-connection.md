# F189: An HTTP/2 backend's empty DATA frames put payments in doubt

The second core tester found it. A backend sent them as heartbeats. At the 101st the edge ended the connection, with every
payment on it.

**Cause.** h2 counts them over a connection's life, and has no setting for that.

**Fix.** On their way to h2 they are given an unknown type, which it ignores. Retiring the connection after some was rejected,
since one long stream can send them all. A frame still counts if a read ends within its first five bytes.

**Cost.** A look at each frame's header. Not measured.

**Test.** `strangers::empty_data_frames_end_no_connection_however_many_there_are`.
