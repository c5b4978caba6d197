# F3321: After a 401, OkHttp uploaded a changed `FileBody` as half of each version

The outside test of clients showed it. The backend stored the mix, and the app got 200. The mode `OFF` and the fallback host did the same.

**Cause.** Only the library's own reading of a file was checked. Wherever the body was needed as bytes, `FileBody.writeTo` read the file by itself.

**Fix.** `writeTo` takes its pieces from the library's reader, so there is one way to read the file, and it holds back the end of one that has changed.

**Cost.** One more copy of each piece. A missing file is a plain `IOException`, and no longer a `FileNotFoundException`.

**Test.** `TransfersTest.kt`: "a FileBody that changes fails short of its end, whoever reads it".
