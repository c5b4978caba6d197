# F1660: A GET that writes ran twice after a POST's redirect

The outside test of the clients' fixes found it, as a regression from F1520. A POST's 303 led to a GET with `?_method=`, whose backend broke off. The client sent it again.

**Cause.** `Writes.admit` let that GET leave without the call's place, and a write with no place counts as repeatable.

**Fix.** Such a GET takes the place, as it does after a GET's redirect. The handle of an interceptor's key is dropped then, or a replay of the POST would lead to the GET again.

**Cost.** After that GET, an interceptor's retry of a keyed POST ends as unknown.

**Test.** `OkHttpRepeatsTest.kt`: "a GET whose URL makes it a write runs once after a POST's redirect".
