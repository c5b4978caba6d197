"""Takes two waits out of Patroni's etcd client. Nothing here decides anything, and Patroni is safe without it."""

import socket
import time
from typing import Any
from urllib.parse import urlparse

from patroni.dcs.etcd3 import Etcd3, Etcd3Client
from urllib3.exceptions import HTTPError, ReadTimeoutError

# etcd elects a new leader within 2 s.
ELECTION_SECONDS = 2.5
PROBE_SECONDS = 0.3
# An etcd that has let a whole election's time pass is left to the client's own rules for so long.
DISTRUST_SECONDS = 30


class OwnEtcd:
    """The etcd on this machine, which the setting `url` names."""

    def __init__(self, url: str | None) -> None:
        self.url = url
        self.distrusted_until = 0.0

    def await_leader(self, client: Any) -> None:
        """Returns once it serves, and has the client use it.

        A call that it has passed to a lost leader is never answered. The client would wait a third of `retry_timeout`
        for that, and might then wait as long for the lost machine itself.
        """
        began = time.monotonic()
        if not self.url or began < self.distrusted_until:
            return
        read = f"{self.url}{client.version_prefix}/kv/range"
        while time.monotonic() - began < ELECTION_SECONDS:
            try:
                answer = client.http.request(
                    "POST",
                    read,
                    body='{"key":"AA=="}',
                    headers=client._get_headers(),
                    timeout=PROBE_SECONDS,
                    retries=False,
                )
            except (ReadTimeoutError, TimeoutError):
                continue
            except (HTTPError, OSError):
                return
            if answer.status < 500:
                if client.base_uri != self.url:
                    client.set_base_uri(self.url)
                return
            time.sleep(0.05)
        self.distrusted_until = time.monotonic() + DISTRUST_SECONDS


def own_first(etcd: dict[str, Any]) -> dict[str, Any]:
    """With a `url` beside the `hosts`, the guard begins there. Otherwise it first asks any host, even a lost one."""
    if not etcd.get("url") or not isinstance(etcd.get("hosts"), list):
        return etcd
    hosts = [urlparse(url).netloc for url in dict.fromkeys([etcd["url"], *etcd["hosts"]])]
    rest = {name: value for name, value in etcd.items() if name != "url"}
    return {**rest, "protocol": urlparse(etcd["url"]).scheme, "hosts": hosts, "use_proxies": True}


def own_url(etcd: dict[str, Any]) -> str | None:
    """As the client writes it."""
    url = urlparse(etcd.get("url") or "")
    return f"{url.scheme}://{url.netloc}" if url.port and not url.username else None


def send_at_once() -> None:
    """The client leaves Nagle's algorithm on, and sends a head and a body apart. Each call would take 40 ms."""
    usual = Etcd3.set_socket_options

    def set_socket_options(dcs: Etcd3, line: socket.socket, options: Any) -> None:
        usual(dcs, line, options)
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    Etcd3.set_socket_options = set_socket_options


def renew_leases_under_a_leader() -> None:
    """Patroni's loop begins its writes with that renewal, and no node is promoted while the loop waits."""
    usual = Etcd3Client.lease_keepalive
    own = OwnEtcd(None)

    def lease_keepalive(client: Etcd3Client, *arguments: Any, **options: Any) -> Any:
        own.url = own_url(client._config)
        own.await_leader(client)
        return usual(client, *arguments, **options)

    Etcd3Client.lease_keepalive = lease_keepalive
