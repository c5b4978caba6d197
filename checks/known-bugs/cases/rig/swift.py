"""Builds and runs Swift apps on the binding.

Swift is the Debian tree that `crates/mobile/test.sh swift` unpacks. $SWIFT_HOME or $SWIFT_ROOT names it, if it is not in
that script's usual place.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, FOLDER, need

HERE = Path(__file__).resolve().parent


class SwiftApp:
    """Builds `source`, which defines `func app() async throws`, with the binding and Shared.swift."""

    def __init__(self, source):
        cache = os.environ.get("XDG_CACHE_HOME", os.path.expanduser("~/.cache"))
        self.root = os.environ.get("SWIFT_HOME") or os.environ.get("SWIFT_ROOT") or f"{cache}/larkwire/swift"
        need(os.path.lexists(f"{self.root}/usr/bin/swiftc"), "run crates/mobile/test.sh swift, or set $SWIFT_HOME")
        os.makedirs(f"{self.root}/etc/ssl", exist_ok=True)
        self.folder = FOLDER / "swift"
        shutil.copytree(os.environ["BINDINGS"] + "/swift", self.folder)
        shutil.copy(HERE / "Shared.swift", self.folder)
        (self.folder / "App.swift").write_text("import Foundation\nimport FoundationNetworking\n" + source)
        (self.folder / "certs").mkdir()
        shutil.copy(FOLDER / "ca.pem", self.folder / "certs/ca-certificates.crt")
        build = (
            "swiftc -wmo -suppress-warnings -parse-as-library /mnt/*.swift -o app -module-cache-path /mnt/cache"
            " -Xcc -fmodule-map-file=/mnt/LarkwireFFI.modulemap -L /mnt -llarkwire_mobile"
        )
        subprocess.run(self.inside(build), check=True, env=self.variables())

    def inside(self, command):
        """Runs it in Swift's tree, with private mounts. There the stock session trusts only the case's authority."""
        script = (
            'mount --bind "$1" "$0/mnt" && mount --bind "$1" "$0/etc/ssl" && mount -t proc proc "$0/proc"'
            ' && exec chroot "$0" sh -c "cd /mnt && exec $2"'
        )
        return ["unshare", "--mount", "sh", "-c", script, self.root, str(self.folder), command]

    def variables(self, **more):
        return {"PATH": "/usr/sbin:/usr/bin", "HOME": "/mnt", "TMPDIR": "/mnt", "LD_LIBRARY_PATH": "/mnt", **more}

    def run(self, edge, seconds=60, **more):
        """Gives the exit status, which is None after a hang, and what the app has said as `name: value`."""
        brief = "threads=crashed,registers=none,images=none,limit=8,top=0"
        more = {"EDGE": edge.address, "CONTROL": "1" if CONTROL else "", "SWIFT_BACKTRACE": brief, **more}
        process = subprocess.Popen(self.inside("./app"), env=self.variables(**more), stdout=subprocess.PIPE)
        try:
            output, status = process.communicate(timeout=seconds)[0], process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            output, status = process.communicate()[0], None
        output = output.decode(errors="replace")
        print(output, f"(exit status {status})", sep="", flush=True)
        return status, dict(line.split(": ", 1) for line in output.splitlines() if ": " in line)
