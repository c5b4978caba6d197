#!/usr/bin/env python3
"""On OkHttp 3.13, the app's own trust manager pins a key that the edge lacks. With the interceptor it is never asked.

OkHttp 3 is $OKHTTP3_CLASSPATH, or else Debian's libokhttp-java. --okhttp4 runs the same app on 4.12.
--control pins the edge's key, and both clients must then connect. See jvm.py for what else it needs.
"""

import sys

import jvm
from common import *


def shows():
    jars = lambda: [
        it
        for it in jvm.quietly("dpkg", "-L", "libokhttp-java", "libokio-java").split()
        if it.endswith(("/okhttp.jar", "/okio.jar"))
    ]
    return jvm.shows(
        "own", okhttp=None if "--okhttp4" in sys.argv else os.environ.get("OKHTTP3_CLASSPATH") or ":".join(jars())
    )


main(shows)
