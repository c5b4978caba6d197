# F1154: A Swift redirect sent a cookie that the storage had replaced

An outside test of the bindings found it, with a task that was made before a login and resumed after it.

**Cause.** Linux's Foundation puts the storage's cookies on a task when it is made. Once the storage had another value, the old one passed for the app's own.

**Fix.** On Linux, the storage's cookie replaces a request's cookie of the same name at a redirect, as in the stock session.

**Cost.** None. A cookie that the storage has only dropped stays on its task, in the stock session too.

**Test.** `BesideStockTest.swift`: "a redirect has the cookie that replaced its task's before `resume`".
