"""Runs Trust.java against an edge, with the Kotlin binding that build.sh has made."""

from common import *


def quietly(*words, **options):
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, **options)
    need(done.returncode == 0, f"{words[0]} failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
    return done.stdout


def build(other_okhttp):
    bindings = pathlib.Path(os.environ["BINDINGS"])
    (FOLDER / "out").symlink_to(bindings)
    larkwire, okhttp = ((bindings / f"{name}.classpath").read_text().strip() for name in ("larkwire", "okhttp"))
    path = f"{FOLDER}/app:{larkwire}:{other_okhttp or okhttp}"
    quietly("javac", "-nowarn", "-cp", path, "-d", FOLDER / "app", pathlib.Path(__file__).with_name("Trust.java"))
    return path


def shows(scene, *options, okhttp=None, **environment):
    """Whether a token reached the backend through Larkwire, with settings under which OkHttp alone refuses the server."""
    path, tokens = build(okhttp), []

    def answer(request):
        tokens.append(request.headers.get("authorization"))
        return reply()

    edge = Edge(Backend(answer))
    java = [
        "java",
        "-Xmx256m",
        f"-Djava.io.tmpdir={FOLDER}",
        f"-Djna.library.path={FOLDER}/out/kotlin",
        *options,
        "-cp",
        path,
    ]
    done = subprocess.run(
        [*java, "Trust", scene, str(edge.port), str(CONTROL)],
        check=False,
        cwd=FOLDER,
        env={**ENVIRONMENT, **environment},
        timeout=90,
    )
    need(done.returncode == 0, "the app failed")
    print("the backend got:", tokens)
    need(("Bearer okhttp" in tokens) == CONTROL, "OkHttp alone did not act as expected")
    return ("Bearer larkwire" in tokens) != CONTROL
