# F1110: An older latest value was saved last, though both got 200

The second outside test of clients showed it, with a backend that writes its head before it saves.

**Cause.** A name was held only until the response's head.

**Fix.** `send` reads a named write's whole response, whatever its status. A stream's head is no success, and still frees the name.

**Cost.** Such a response must end within the deadline and 64 MiB.

**Test.** `latest::a_name_is_held_until_the_end_of_its_response`.
