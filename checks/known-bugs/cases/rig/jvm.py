"""A JVM app on the bindings, and a gRPC backend.

They need what `crates/mobile/test.sh install` fetches. $OKHTTP is 4 (default) or 5. The compiled bindings are kept beside
those tools, under a hash of their sources. An app prints `name=value` lines, and its case judges them.
"""

import fcntl
import hashlib
import os
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path

from rig import CHECKOUT, CONTROL, FOLDER, await_port, need, port, start

HERE = Path(__file__).resolve().parent
TOOLS = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "larkwire"
KOTLIN = Path(os.environ.get("KOTLIN_HOME", TOOLS / "kotlin/libexec/kotlin"))
QUICK = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"]


class GrpcBackend:
    """grpc_backend.py, under the Python that has Debian's grpcio."""

    def __init__(self):
        self.port = port()
        self.url = f"h2c://127.0.0.1:{self.port}"
        self.process = start(shutil.which("python3", path=os.defpath), "-B", HERE / "grpc_backend.py", self.port)
        await_port(self.port, self.process)


def jars(okhttp):
    allure = {"4": "2.32.0", "5": "2.46.2"}[okhttp]
    found = [*TOOLS.glob(f"okhttp-of-allure-{allure}/*.jar"), *TOOLS.glob(f"retrofit-of-allure-{allure}/*.jar")]
    need(found, "run crates/mobile/test.sh install")
    debian = [f"/usr/share/java/{name}.jar" for name in ("jna", "grpc-api", "grpc-context", "grpc-stub", "guava")]
    kotlin = [KOTLIN / "lib/kotlin-stdlib.jar", KOTLIN / "lib/kotlinx-coroutines-core-jvm.jar"]
    return ":".join(map(str, found + debian + kotlin))


def kotlinc(path, out, *sources):
    flags = [f"-J{flag}" for flag in QUICK]
    subprocess.run([KOTLIN / "bin/kotlinc", *flags, "-nowarn", "-cp", path, "-d", out, *sources], check=True)


def javac(path, out, *sources):
    flags = [f"-J{flag}" for flag in QUICK]
    subprocess.run(["javac", *flags, "-nowarn", "-encoding", "UTF-8", "-cp", path, "-d", out, *sources], check=True)


def library():
    """The classes of the bindings and of GrpcChannel."""
    folder = Path(os.environ["BINDINGS"]) / "kotlin/larkwire"
    sources = [*sorted(folder.iterdir()), CHECKOUT / "crates/mobile/grpc/GrpcChannel.kt"]
    out = TOOLS / "case-classes" / hashlib.sha256(b"".join(path.read_bytes() for path in sources)).hexdigest()[:16]
    out.mkdir(parents=True, exist_ok=True)
    with (out / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (out / "done").exists():
            kotlinc(jars("4"), out, "-module-name", "larkwire", *sources)
            javac(f"{out}:{jars('4')}", out, *folder.glob("*.java"))
            (out / "done").touch()
    return out


IMPORTS = """
import io.grpc.*; import io.grpc.stub.*; import java.io.*; import java.util.*; import java.util.concurrent.*;
import java.util.concurrent.atomic.*; import larkwire.*; import larkwire.LarkwireInterceptor.Kind; import larkwire.grpc.*;
import okhttp3.*; import okhttp3.Call; import okhttp3.Request; import okhttp3.Response; import okio.*;
"""


def app(code, *edges, on_line=None, seconds=120, kotlin=False, members="", **settings):
    """Runs `code`, the body of a method of a subclass of Kit, or a whole Kotlin file. Gives what it has said."""
    work = Path(tempfile.mkdtemp(dir=FOLDER))
    path = f"{work}:{library()}:{jars(os.environ.get('OKHTTP', '4'))}"
    if kotlin:
        (work / "App.kt").write_text(code)
        javac(path, work, HERE / "Kit.java")
        kotlinc(path, work, work / "App.kt")
    else:
        (work / "App.java").write_text(
            f"{IMPORTS} public class App extends Kit {{ {members} static void run() throws Exception {{ {code} }}\n"
            "public static void main(String[] words) { try { run(); } catch (Throwable failure) {"
            " failure.printStackTrace(); Runtime.getRuntime().halt(2); } Runtime.getRuntime().halt(0); } }"
        )
        javac(path, work, HERE / "Kit.java", work / "App.java")
    settings.update(control=str(CONTROL).lower(), ca=FOLDER / "ca.pem", ports=",".join(str(it.port) for it in edges))
    settings.update(
        {"java.io.tmpdir": work, "jna.tmpdir": work, "jna.library.path": f"{os.environ['BINDINGS']}/kotlin"}
    )
    flags = [f"-D{name}={value}" for name, value in settings.items()]
    process = start(
        "java", *QUICK, "-Xmx256m", *flags, "-cp", path, "AppKt" if kotlin else "App", stdout=subprocess.PIPE, text=True
    )
    limit = threading.Timer(seconds, process.kill)
    limit.daemon = True
    limit.start()
    said = {}
    for line in process.stdout:
        print(line, end="", flush=True)
        name, _, value = line.rstrip("\n").partition("=")
        said[name] = value
        if on_line:
            on_line(name)
    need(process.wait() == 0, f"the app ended with {process.returncode}")
    return said
