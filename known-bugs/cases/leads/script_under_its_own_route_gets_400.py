#!/usr/bin/env python3
"""The API is the route "/", with require_key. A PHP application has the route /cloud and a pool of its own. Every write to a
path behind one of its scripts is refused. --control writes to a path with no script."""

from common import *


def shows():
    api, php = Backend(lambda request: reply(200, b"api")), Backend(lambda request: reply(200, b"php"))
    edge = Edge(
        api,
        f'[pool.php]\nbackends = ["{php.url}"]\n[[route]]\npool = "main"\nrequire_key = true\n'
        '[[route]]\npath = "/cloud"\npool = "php"\n[[route]]\npath = "/cloud/remote.php"\npool = "php"',
    )
    paths = (
        [("POST", "/cloud/login")]
        if CONTROL
        else [("POST", "/cloud/index.php/login"), ("PUT", "/cloud/remote.php/dav/a.txt")]
    )
    got = [curl(edge.url + path, "-X", method, "-d", "x") for method, path in paths]
    print(*(it.text for it in got), sep="\n")
    return any(it.body != b"php" for it in got)


main(shows)
