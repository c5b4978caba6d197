#!/usr/bin/env python3
"""Twenty apps are suspended for 3 s, in which an HTTP/1.1 server closes their idle connections. Each POSTs as it wakes.

It races. --control lets them idle awake.
"""

import collections
import signal

from common import *

SERVER = """
const [cert, key] = ['cert.pem', 'key.pem'].map(it => require('fs').readFileSync(it));
require('https').createServer({cert, key, keepAliveTimeout: 1000}, (request, response) => (request.resume(), response.end('ok')))
  .listen(+process.argv[1], '127.0.0.1', () => console.log('up'));
"""
APP = """
import asyncio, os, sys
sys.path.insert(0, os.environ["BINDINGS"] + "/python")
import larkwire

async def run():
    client = larkwire.Client(larkwire.Config(root_pem=open(sys.argv[1]).read()))
    for _ in sys.stdin:
        try:
            print((await client.send(larkwire.Request(url=sys.argv[2], method="POST", body=b"a"))).head.status)
        except larkwire.RequestError as error:
            print(type(error).__name__)

asyncio.run(run())
"""


def post(apps):
    for app in apps:
        app.stdin.write(b"\n")
        app.send_signal(signal.SIGCONT)
    return collections.Counter(app.stdout.readline().decode().strip() for app in apps)


def shows():
    need(start("node", "-e", SERVER, number := port(), cwd=FOLDER, stdout=subprocess.PIPE).stdout.readline(), "no node")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    apps = [start(sys.executable, "-uc", APP, CA, f"https://127.0.0.1:{number}/", **pipes) for _ in range(20)]
    need(post(apps)["200"] == len(apps), "a first request failed")
    ends = collections.Counter()
    for _ in range(6):
        for app in [] if CONTROL else apps:
            app.send_signal(signal.SIGSTOP)
        time.sleep(3)
        ends += post(apps)
    print(dict(ends))
    return any("OutcomeUnknown" in end for end in ends)


main(shows)
