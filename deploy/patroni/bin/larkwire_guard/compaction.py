"""Keeps etcd from filling. By default it keeps every revision, and once it is full nobody can take the leader key."""

import re
from contextlib import suppress
from typing import Any

from patroni.dcs.etcd3 import Etcd3ClientError, GRPCCode
from urllib3.exceptions import HTTPError

from .node import Node, log

PERIOD_SECONDS = 2
# Compaction takes the history of all of etcd's users, so an etcd that stays below this by itself is left alone.
SHARE_OF_QUOTA = 0.25
DEFAULT_QUOTA_BYTES = 2 << 30


class Compaction:
    def __init__(self, node: Node) -> None:
        self.node = node
        # It has its own, so that it holds up no failover.
        self.client: Any = None
        self.quota: float | None = None
        self.last_revision: str | None = None
        self.was_full = False

    def step(self) -> float:
        self.client = self.client or self.node.connect_to_dcs()._client
        status = self.client.call_rpc("/maintenance/status", {})
        self.quota = self.quota or self.read_quota()
        if self.last_revision and int(status.get("dbSizeInUse", status["dbSize"])) > self.quota * SHARE_OF_QUOTA:
            self.compact(self.last_revision)
        self.last_revision = status["header"]["revision"]
        is_full = any("NOSPACE" in alarm for alarm in status.get("errors", []))
        if is_full and not self.was_full:
            log.warning(
                "etcd is full, so no failover can follow: run `etcdctl defrag --cluster` and `etcdctl alarm disarm`"
            )
        self.was_full = is_full
        return PERIOD_SECONDS

    def read_quota(self) -> float:
        """Before version 3.6 only the metrics have it, and a proxy may not pass those on."""
        with suppress(HTTPError):
            metrics = self.client.http.request("GET", f"{self.client.base_uri}/metrics", timeout=5).data
            if found := re.search(rb"^etcd_server_quota_backend_bytes (\d\S*)$", metrics, re.MULTILINE):
                return float(found[1]) or DEFAULT_QUOTA_BYTES
        return DEFAULT_QUOTA_BYTES

    def compact(self, revision: str) -> None:
        try:
            self.client.call_rpc("/kv/compaction", {"revision": revision})
        except Etcd3ClientError as error:
            # Another guard may have come first.
            if error.code != GRPCCode.OutOfRange:
                raise
