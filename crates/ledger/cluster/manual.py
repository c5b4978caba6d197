"""Sets up three shards by the very text of docs/runbooks/patroni.md, and backs each up.

Only addresses, folders and the size of the buffers are changed. Its one argument is an empty folder.
"""

import os
import re
import secrets
import subprocess
import sys
from functools import partial
from pathlib import Path

from commands import START_SECONDS, check_health, down, primary
from nodes import DEPLOY, ETCD, POSTGRES, REST, USER, Cluster, ClusterError, Member, Node, Settings, Shard, retry

DOCS = DEPLOY.parents[1] / "docs"
PAGES = (DOCS / "runbooks/patroni.md").read_text() + (DOCS / "runbooks/backups.md").read_text()
PASSWORD = "CHANGE"


def main(folder: Path) -> None:
    network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    hosts = [f"{network}.{10 + index}" for index in range(3)]
    etcd = dict(re.findall(r"`--(auto-compaction-retention)=(\w+)`", PAGES))
    cluster = Cluster(folder, Settings(hosts, [0, 1, 2], 3, PASSWORD, False, None, {}, etcd_flags=etcd))
    folder.chmod(0o755)
    try:
        for node in cluster.nodes():
            install(node)
            node.start_etcd()
        for node in cluster.nodes():
            retry(node.check_etcd, START_SECONDS)
        for node in cluster.nodes():
            node.start()
        retry(partial(check_health, cluster), START_SECONDS)
        for shard in cluster.shards():
            for program in ("createuser", "createdb", "pg_basebackup"):
                run(primary(shard), re.findall(rf"^    ({program} .*)", PAGES, re.MULTILINE)[0])
    finally:
        down(cluster)


def install(node: Node) -> None:
    node.prepare()
    node.link_programs(None)
    files = "-keyout /etc/larkwire/db1.key -out /etc/larkwire/db1.crt"
    run(node.members()[0], f"openssl req -x509 -nodes -subj /CN=db1 {files}")
    for member in node.members():
        settings = PAGES.split("```yaml\n")[1].split("```")[0]
        if member != Shard(node.cluster, member.shard).preferred():
            settings = re.sub(r"tags: .*", "", settings)
        (member.conf / "2-node.yml").write_text(adapt(member, settings))


def adapt(member: Member, text: str) -> str:
    """The manual speaks of the first shard on the first machine."""
    node = member.node
    changes = {
        "url: http://10.0.0.1:2379": f"url: http://{node.host}:{ETCD}",
        **{f"10.0.0.{it.index + 1}:2379": f"{it.host}:{ETCD}" for it in node.cluster.nodes()},
        "10.0.0.0/16": "127.0.0.0/8",
        "10.0.0.0/24": "127.0.0.0/8",
        "10.0.0.1": node.host,
        "5432": str(POSTGRES + member.shard),
        "8008": str(REST + member.shard),
        "scope: larkwire": f"scope: {member.own('larkwire')}",
        "db1,db2,db3": "node0,node1,node2",
        "db1": node.name,
        "/var/lib/postgresql/shard0": str(member.data),
        "/etc/larkwire": str(node.folder),
        "12GB": f"16MB\n    unix_socket_directories: {node.folder}",
    }
    return re.sub("|".join(map(re.escape, changes)), lambda found: changes[found[0]], text)


def run(member: Member, command: str) -> None:
    """With no terminal, the passwords that it asks for come from its input."""
    login = re.findall(r"`\$URL` has the login `(\w+)`", PAGES) or ["larkwire"]
    url = f"postgres://{login[0]}:{PASSWORD}@{member.address(POSTGRES)}/larkwire"
    done = subprocess.run(
        ["sh", "-c", adapt(member, command)],
        env={**os.environ, **member.environment(), "URL": url},
        user=USER,
        cwd=member.node.folder,
        input=f"{PASSWORD}\n" * 4,
        text=True,
        start_new_session=True,
        check=False,
    )
    if done.returncode != 0:
        raise ClusterError(f"the manual's `{command}` failed")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
