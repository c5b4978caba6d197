"""Watches the free disk and memory. When either runs out, many stages fail at once and none says why."""

import re
import shutil
import tempfile
import threading
import time
from pathlib import Path


def free_gigabytes() -> dict[str, float]:
    (kibibytes,) = re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())
    disk = min(shutil.disk_usage(folder).free for folder in (".", tempfile.gettempdir()))
    return {"disk": disk / 1e9, "memory": int(kibibytes) * 1024 / 1e9}


class Room:
    """What was free at the start, and the least since."""

    def __init__(self) -> None:
        self.first = free_gigabytes()
        self.least = self.first
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        while True:
            time.sleep(1)
            self.least = {kind: min(free, self.least[kind]) for kind, free in free_gigabytes().items()}

    def __str__(self) -> str:
        return "\n".join(
            f"free {kind}: {free:.1f} GB at the start, and {self.least[kind]:.1f} GB at the least"
            for kind, free in self.first.items()
        )
