# F194: Once 61 names were in use, a later token was never compressed

The core tester found it. An app called six services with ten headers each and then logged in. Its median stayed at 46%.

**Cause.** A column was freed only after 64 idle lists, whatever the newcomer would save.

**Fix.** A name with a [claim](bug-F139-token-locked-out.md) takes the column that saves least, if it saves clearly more. The worst
median of 60 generated apps went from 65.1% to 4.3%.

**Cost.** It was measured with F139, whose mechanism it shares.

**Test.** `apps::a_token_gets_a_column_when_rarer_names_have_them_all`.
