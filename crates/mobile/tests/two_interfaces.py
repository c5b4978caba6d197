"""The Python binding on two real interfaces, to an edge of four workers. Run it with test.sh.

    unshare --map-root-user --net two_interfaces.py LARKWIRE FOLDER

This process holds the edge. The phone is a second one in a namespace of its own, and two veth pairs join them.
"""

import asyncio
import os
import subprocess
import sys
import threading
import unittest
import uuid
from contextlib import ExitStack
from http.server import ThreadingHTTPServer
from pathlib import Path

from larkwire import Client, Config, DeviceNetwork, Request
from live_edge import CONFIG, Backend, make_certificates, serving

URL = "https://api.test"
EDGE = "192.0.2.1"
SUBNETS = {"wifi": "198.51.100", "cell": "203.0.113"}
NETWORKS = [DeviceNetwork(name="wifi", metered=False), DeviceNetwork(name="cell", metered=True)]
MEGABYTE = 1_000_000


def ip(command):
    subprocess.run(["ip", *command.split()], check=True)


def bring_up(name):
    ip(f"link set {name} up")
    ip(f"route replace default via {SUBNETS[name]}.1 dev {name} metric {list(SUBNETS).index(name)}")


def silence_wifi():
    """Frames go to a station that is not there, and the system sees nothing wrong."""
    ip(f"neighbour replace {SUBNETS['wifi']}.1 dev wifi lladdr 02:00:00:00:00:99")


class Phone(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        ip("neighbour flush dev wifi nud all")
        bring_up("wifi")
        self.client = Client(
            Config(
                edges=[EDGE],
                server_name="api.test",
                root_pem=os.environ["ROOT_PEM"],
                tcp_fallback=False,
                bypass_proxy=True,
            )
        )
        self.client.set_networks(NETWORKS)

    async def metered_by(self, size):
        before = self.client.metered_bytes()
        response = await self.client.send(Request(url=f"{URL}/bytes/{size}"))
        self.assertEqual(len(response.body), size)
        return self.client.metered_bytes() - before

    async def write_through(self, fault):
        """A write with no key is never sent again, so its answer shows that its connection lived."""
        name = uuid.uuid4().hex
        write = asyncio.ensure_future(
            self.client.send(Request(url=f"{URL}/open/held/{name}", method="POST", body=b"x"))
        )
        count = Request(url=f"{URL}/count/{name}")
        # Three full datagrams open the second path.
        while (await self.client.send(count)).body == b"0" or self.client.metered_bytes() <= 3600:
            await asyncio.sleep(0.02)
        fault()
        await self.client.send(Request(url=f"{URL}/release/{name}"))
        self.assertLess((await write).head.status, 300)
        self.assertEqual((await self.client.send(count)).body, b"1")
        self.assertGreater(await self.metered_by(MEGABYTE), MEGABYTE)

    async def test_a_connection_outlives_silent_wifi_and_goes_back_to_it(self):
        await self.write_through(silence_wifi)
        ip("neighbour flush dev wifi nud all")
        async with asyncio.timeout(120):
            while await self.metered_by(100_000) > 10_000:
                await asyncio.sleep(0.1)

    async def test_a_connection_outlives_an_interface_that_goes_down(self):
        await self.write_through(lambda: ip("link set wifi down"))

    async def test_a_connection_outlives_a_network_that_the_app_withdraws(self):
        await self.write_through(lambda: self.client.set_networks(NETWORKS[1:]))

    async def test_the_first_request_finds_the_network_that_works(self):
        silence_wifi()
        self.assertGreater(await self.metered_by(MEGABYTE), MEGABYTE)


def run_phone():
    print("in a namespace", flush=True)
    sys.stdin.readline()
    for name, subnet in SUBNETS.items():
        # Answers come by an interface that the default route does not use.
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("2")
        ip(f"address add {subnet}.2/24 dev {name}")
        bring_up(name)
    unittest.main()


def run_edge(larkwire, folder):
    ip("link set lo up")
    ip(f"address add {EDGE}/32 dev lo")
    make_certificates(folder)
    backend = ThreadingHTTPServer(("127.0.0.1", 0), Backend)
    threading.Thread(target=backend.serve_forever, daemon=True).start()
    with ExitStack() as servers:
        fast, _ = servers.enter_context(serving(larkwire, "backend", "--listen", "127.0.0.1:0", "--threads", "1"))
        config = CONFIG.format(test_port=backend.server_port, fast=fast)
        config = config.replace("127.0.0.1:0", f"{EDGE}:443", 1).replace("workers = 1", "workers = 4")
        (folder / "edge.toml").write_text(config)
        servers.enter_context(serving(larkwire, "edge", "--config", str(folder / "edge.toml")))
        phone = subprocess.Popen(
            ["unshare", "--net", sys.executable, __file__],
            env={**os.environ, "ROOT_PEM": (folder / "ca.pem").read_text()},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        phone.stdout.readline()
        for name, subnet in SUBNETS.items():
            ip(f"link add name to-{name} type veth peer name {name} netns {phone.pid}")
            ip(f"address add {subnet}.1/24 dev to-{name}")
            ip(f"link set to-{name} up")
        phone.communicate(b"go\n")
        return phone.returncode


if __name__ == "__main__":
    sys.exit(run_edge(sys.argv[1], Path(sys.argv[2])) if sys.argv[1:] else run_phone())
