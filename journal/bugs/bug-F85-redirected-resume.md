# F85: Resuming a redirected payment charged again

The bindings tester found it. OkHttp followed a 307 to a standby host, where the payment ran and timed out. The app resumed its
own request, and was charged again.

**Cause.** OkHttp follows below the app, so the key was used at a URL that the app never saw.

**Fix.** A keyed request's 307 or 308 is not followed. The transport hides `Location` from OkHttp's follow-ups and puts it back
for the app. A handle is then always for the request that the app made.

Following with the same key gives 422 on one host, and a second run on another if the handler had acted. A key derived for each
hop would be resumable, but `status` would report the 307, and that second run would remain.

**Cost.** An app whose payment route redirects must follow by itself, as on OkHttp 3. The first case passes by its branch for an
app that is told of the new URL.

**Test.** `OkHttpRepeatsTest.kt`: "a payment's 307 goes to the app", and "a payment that has run is not sent on by its 307".
