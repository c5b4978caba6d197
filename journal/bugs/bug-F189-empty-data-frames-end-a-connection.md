# F189: An HTTP/2 backend's empty DATA frames put payments in doubt

The second core tester found it. A backend sent them as heartbeats. At the 101st the edge ended the connection, with every
payment on it.

**Cause.** h2 counts them over a connection's life, and has no setting for that.

**Fix.** They are dropped before h2 sees them, in the layer that already follows the frames of the server, the client and the backends. The
credit that a padded one took is given back from there. Retiring the connection after some was rejected, since one long stream can send them all.

The first fix changed their type in place, for backends only. It missed padded frames, and those that a read split. It is deleted.

**Cost.** An empty frame on a stream that is not open is no longer an error. Speed was not measured.

**Test.** `framing::empty_data_frames_end_no_connection_and_their_padding_is_given_back`, and
`strangers::empty_data_frames_end_no_connection_however_many_there_are`.
