"""Runs a scene of OkHttpApp.java against an edge."""

from common import *


def okhttp(edge, scene):
    """What the app's call ended with."""
    built = pathlib.Path(os.environ["BINDINGS"])
    path = ":".join((built / f"{name}.classpath").read_text().strip() for name in ("larkwire", "okhttp"))
    java = ["java", "-Xmx512m", "-XX:-UsePerfData", f"-Djna.library.path={built}/kotlin", "-cp", path]
    app = pathlib.Path(__file__).with_name("OkHttpApp.java")
    done = command(*java, app, edge.port, CA, scene, str(CONTROL), timeout=200)
    need(done.code == 0, done.error)
    print("the app got:", (ending := done.out.decode().strip()))
    return ending
