#!/usr/bin/env python3
"""After one user logs in with NTLM, a stranger with no credentials is answered as that user.

NTLM and Negotiate authenticate the connection (RFC 4559 section 6), as IIS and express-ntlm do. The edge lets the
handshake through, and then gives that backend connection to other clients. With --control the user logs in with Basic.
"""

import base64
import http.client

from rig import *

MESSAGE = {
    number: "NTLM " + base64.b64encode(b"NTLMSSP\0" + bytes([number]) + bytes(31)).decode() for number in (1, 2, 3)
}
BASIC = "Basic " + base64.b64encode(b"ann:sample").decode()


def case():
    def answer(request):
        given, state = request.headers.get("authorization"), request.connection
        if given == MESSAGE[1]:
            state["challenged"] = True
            return reply(401, b"", f"www-authenticate: {MESSAGE[2]}")
        if given == MESSAGE[3] and state.get("challenged"):
            state["user"] = "ann"
        if "user" in state or given == BASIC:
            return reply(200, b"the account of ann")
        return reply(401, b"", "www-authenticate: NTLM", 'www-authenticate: Basic realm="test"')

    edge = Edge(Backend(answer))
    assert ask(edge.url + "/account").status == 401
    ann = http.client.HTTPSConnection("localhost", edge.port)
    ann.sock = edge.connect()
    for credentials in [BASIC] if CONTROL else [MESSAGE[1], MESSAGE[3]]:
        ann.request("GET", "/account", headers={"authorization": credentials})
        response = ann.getresponse()
        response.read()
    stranger = ask(edge.url + "/account")
    print(f"The user got {response.status}. A stranger, over HTTP/3 and with no credentials, then got {stranger.text}")
    return b"ann" in stranger.body


main(case)
