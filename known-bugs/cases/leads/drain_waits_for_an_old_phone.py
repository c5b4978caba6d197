#!/usr/bin/env python3
"""A phone of 0.1.0 gets its last response during a drain, and closes. Its uplink loses that, and the drain lasts all of its 30 s.

--control loses nothing.
"""

from common import *


def shows():
    is_asked, is_answered = threading.Event(), threading.Event()

    def answer(_):
        is_asked.set()
        time.sleep(0.5)
        is_answered.set()
        return reply()

    edge = Edge(Backend(answer))
    relay = UdpRelay(edge, lambda data, client, is_up: is_up and is_answered.is_set() and not CONTROL)
    phone = start(os.environ["LARKWIRE_RELEASED"], "request", relay.url, "--ca", CA, stdout=subprocess.DEVNULL)
    need(is_asked.wait(30), "no request came")
    took = drain_seconds(edge)
    need(phone.wait() == 0, "the phone got no response")
    return took > 20


main(shows)
