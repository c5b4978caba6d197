#!/usr/bin/env python3
"""Splits a profile from `scale.py --perf FILE` by stage: stages.py FILE [MICROSECONDS_A_REQUEST]."""

import collections
import re
import subprocess
import sys

# The kernel's time goes to the first of these that is on the stack.
KERNEL = {
    "page faults": "exc_page_fault",
    "UDP send": "udp_sendmsg|sys_sendm?msg",
    "UDP receive": "sys_recvm?msg",
    "backend write": "tcp_sendmsg",
    "backend read": "tcp_recvmsg",
    "wait": "epoll|nanosleep",
}
# Other time goes to the first of these that the function's name matches.
USER = {
    "cryptography": r"\bring|aes|gcm|rustls",
    "QPACK": "qpack",
    "QUIC": "noq|quic",
    "HTTP/3": "larkwire_h3|larkwire_h3",
    "proxy": "larkwire_edge|http|prometheus",
    "server and driver": "larkwire",
    "tokio": "tokio|mio",
    "allocator": r"mi_|alloc|bytes::",
    "copies": "mem(cpy|move|set|cmp)",
}


def stage(sample: str) -> str:
    thread, *frames = sample.strip().splitlines()
    if not thread.startswith("larkwire-"):
        return "other threads"
    if frames and frames[0].split()[0].startswith("ffff"):
        return "kernel: " + next((name for name, text in KERNEL.items() if re.search(text, sample)), "other")
    leaf = frames[0] if frames else ""
    return next((name for name, text in USER.items() if re.search(text, leaf)), "other")


def main() -> None:
    command = ["perf", "script", "-F", "comm,ip,sym", "-i", sys.argv[1]]
    samples = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip().split("\n\n")
    whole = float(sys.argv[2]) if len(sys.argv) > 2 else 100
    for name, count in collections.Counter(map(stage, samples)).most_common():
        print(f"|{name}|{whole * count / len(samples):.1f}|")


if __name__ == "__main__":
    main()
