# F100: `Response.trailers()` threw or was empty

The bindings tester found it. The backend had sent one.

**Cause.** The response was given nothing to ask.

**Fix.** It gets what its OkHttp asks: a codec in 3.13, an exchange in 4, and a trailers source in 5. I first took 3.13 to have no
trailers, and the test showed otherwise.

**Cost.** More reflection, and two more R8 rules.

**Test.** `OkHttpBodiesTest.kt`: "a response has its trailers".
