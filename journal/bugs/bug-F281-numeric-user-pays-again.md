# F281: after the upgrade, a user with a large numeric ID was charged again

The second operator tester found it. The retry had a fresh token and no secret, or its key was in quotes. The fix of F158 caused
it, and no release has it.

**Cause.** Earlier releases filed such a user under a rounded number. A row there counted only if the caller could open it, and
quoted keys were not looked for there at all.

**Fix.** A row that may be the caller's bars the key ([F46](bug-F46-reload-changes-the-scope.md)). The rounded name gets every
spelling that the exact one gets.

**Cost.** Until an old record expires, it refuses its key to other users who round to the same number, as 0.2.0 did.

**Test.** `scope_changes::a_numeric_user_whom_an_earlier_release_rounded_is_not_charged_again`, on rows that 0.1.0 and 0.2.0
wrote. The script passes.
