#!/usr/bin/env python3
"""The loopback is shaped to 32 kbit/s with a 1 s buffer, as a used-up data plan is, and UDP gets no answer.

curl fetches the page at once. It needs a loopback of its own, and tc. --control has 1 Mbit/s.
"""

from common import *

SERVER = """
const [cert, key] = ['cert.pem', 'key.pem'].map(it => require('fs').readFileSync(it));
require('http2').createSecureServer({cert, key}, (request, response) => response.end('ok'))
  .listen(+process.argv[1], '127.0.0.1', () => console.log('up'));
"""


def shows():
    need([name for _, name in socket.if_nameindex()] == ["lo"], "this is no network namespace of its own")
    need(start("node", "-e", SERVER, number := port(), cwd=FOLDER, stdout=subprocess.PIPE).stdout.readline(), "no node")
    url, rate = f"https://127.0.0.1:{number}/", "1mbit" if CONTROL else "32kbit"
    need(command("ip", "link", "set", "lo", "mtu", 1400, "gso_max_size", 1400).code == 0, "ip failed")
    need(command("tc", *f"qdisc add dev lo root tbf rate {rate} burst 3000 latency 1s".split()).code == 0, "tc failed")
    with socket.socket(type=socket.SOCK_DGRAM) as sink:
        sink.bind(("127.0.0.1", number))
        need(curl(url).status == 200, "curl failed")
        began = time.monotonic()
        print((answer := ask(url)).text, f"after {time.monotonic() - began:.1f} s")
    return answer.status != 200


main(shows)
