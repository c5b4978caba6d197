#!/usr/bin/env python3
"""A form has a multipart part. Its retry has new boundaries, and gets 422.

--control keeps the inner boundary.
"""

from common import *


def multipart(boundary, kind, content):
    head = f"content-disposition: form-data; name=a\r\ncontent-type: {kind}"
    body = f"--{boundary}\r\n{head}\r\n\r\n{content}\r\n--{boundary}--\r\n"
    return f"multipart/form-data; boundary={boundary}", body


def shows():
    payment = [Edge(till()[0]).url + "/batch", "-H", "authorization: Bearer ann", "-H", f"idempotency-key: {key()}"]
    for attempt in range(2):
        kind, body = multipart(key(), *multipart(f"changes{0 if CONTROL else attempt}", "text/plain", "cents=1250"))
        print((answer := curl(*payment, "-H", f"content-type: {kind}", "--data-binary", body)).text)
        need(attempt or answer.status == 201, "it did not run")
    return answer.verdict != "replayed"


main(shows)
