# F731: through URLSession, an older value could replace the newest

A tester found it before any release. Of 30 tasks that one thread resumed in turn, the last failed in 4 of 20 rounds. A protocol is started on another queue, and is not told the order of the calls to `resume`.

**Fix.** The protocol refuses `larkwire-latest`, and names `Client.start`, which takes its place at the call. A task's identifier gives only the order of creation in one session, so it would be a guess.

**Test.** "a latest value is refused, since tasks start in any order" replaces the header's test.
