# F276: A resumed payment's 401 had no challenge

The second clients tester found it. An authenticator that looks for `Bearer` saw no challenge, and never got a new token.

**Cause.** The client's error kept only the status, so the interceptor made up an empty 401.

**Fix.** The error keeps the refusal's headers and body, and the interceptor passes them on.

**Cost.** A body that is over 1 KiB, or 250 ms late, is still left out.

**Test.** `OkHttpFollowUpsTest.kt`: "a resumed payment's 401 has its challenge and its body".
