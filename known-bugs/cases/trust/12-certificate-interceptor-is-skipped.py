#!/usr/bin/env python3
"""A network interceptor that checks a TLS connection's certificate takes Larkwire's for plain HTTP, and lets it pass.

The interceptor in Trust.java only imitates a Certificate Transparency library.
--control has it accept the certificate, and both clients must then connect. See jvm.py for what it needs.
"""

import jvm
from common import *

main(lambda: jvm.shows("interceptor"))
