# F759: an idle phone dialled again at every take-over

A tester showed it on the real programs, before any release. Each dial took 7 kB, and frequent releases would have kept the phone connected for good.

**Cause.** The client obeyed REDIAL on any connection.

**Fix** (f255e73b). A connection that has carried no request is let go.

**Test.** `drains::an_idle_phone_follows_only_one_take_over`, which fails without the fix.
