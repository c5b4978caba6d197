# F361: Two `proceed`s at once charged twice

The third client tester found it. A hedging interceptor had 22 of 300 payments run twice.

**Cause.** Both passes could look at the call's history before either had written to it.

**Fix.** Passes through OkHttp's own stages take turns, so the later is a repeat of the earlier.

**Cost.** Such a hedge gains nothing. OkHttp itself does not support one.

**Test.** `OkHttpLookalikesTest.kt`: "two passes at once charge once".
