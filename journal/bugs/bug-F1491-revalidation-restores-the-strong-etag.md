# F1491 (open)

Behind a proxy, a 304 or HEAD keeps the strong `etag` of a gzip that the edge unpacks. An app that resumes with it joins packed bytes to unpacked ones. The outside test of unpacked responses found it.

**Cause.** F1411's fix weakens only the validators of a response whose body it unpacks. No fix has been tried.

**Test.** known-bugs/cases/record/revalidation_restores_the_strong_etag.py.
