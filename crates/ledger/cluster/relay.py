"""Carries all traffic of a cluster on one machine, so that a node can be cut off without root.

A cut holds bytes back and closes nothing, as a partition does. They arrive late once it heals.
"""

import asyncio
import contextlib
import functools
import re
import sys
from pathlib import Path

from nodes import BEHIND_RELAY, ETCD, POSTGRES, REST, Cluster, Node

# A replica names itself in PostgreSQL's startup message, the first or second thing that it sends.
REPLICA_NAME = re.compile(rb"application_name\0node(\d)\0")


async def relay(node: Node, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    marks = {node.cut_mark}

    async def wait_while_cut() -> None:
        while any(mark.exists() for mark in marks):
            await asyncio.sleep(0.05)

    async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter, chunks_to_inspect: int) -> None:
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                if chunks_to_inspect > 0 and (replica := REPLICA_NAME.search(data)):
                    marks.add(Node(node.cluster, int(replica[1])).cut_mark)
                chunks_to_inspect -= 1
                await wait_while_cut()
                sink.write(data)
                await sink.drain()
        await wait_while_cut()
        sink.close()

    await wait_while_cut()
    try:
        server_reader, server_writer = await asyncio.open_connection(node.host, port + BEHIND_RELAY)
    except OSError:
        writer.close()
        return
    await asyncio.gather(pump(reader, server_writer, 3), pump(server_reader, writer, 0))


async def main(cluster: Cluster) -> None:
    ports = [ETCD, *(port + shard.index for shard in cluster.shards() for port in (POSTGRES, REST))]
    servers = [
        await asyncio.start_server(functools.partial(relay, node, port), node.host, port, backlog=1024)
        for node in cluster.nodes()
        for port in ports
    ]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(main(Cluster.load(Path(sys.argv[1]))))
