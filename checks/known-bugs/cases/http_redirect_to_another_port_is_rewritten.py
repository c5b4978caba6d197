#!/usr/bin/env python3
"""docs/reference/gateway.md: `rewrite_redirects` maps the backend's own `location` back to the route's prefix.

/app rewrites to /. Its backend sends the client to a plain HTTP service on another port of the same name, and the
edge sends the client to /app instead. --control has that service on another name.
"""

from kits.gateway import Gateway
from rig import CONTROL, Backend, main, reply, run

SERVICE = f"http://{'status.test' if CONTROL else 'api.test'}:8080/status"


def shows():
    backend = Backend(lambda _: reply(302, b"", f"location: {SERVICE}"))
    route = '[[route]]\npath = "/app"\nrewrite_prefix = "/"\nrewrite_redirects = true'
    edge = Gateway(f'[pool.main]\nbackends = ["{backend.url}"]\n{route}').started()
    flags = ["-sS", "--cacert", "ca.pem", "-H", "host: api.test", "-w", "%header{location}"]
    location = run("curl", *flags, edge.url + "/app/account").decode()
    print(f"the backend said {SERVICE}, and the client is sent to {location}")
    return location != SERVICE


main(shows)
