"""A versioned store behind a cached route."""

from common import *

V4 = os.environ.get("LARKWIRE_0_4_0", "")


class Site:
    """GET gives a URL's version. POST raises it, after `x-delay` seconds or once the gate that `x-gate` names is open."""

    def __init__(self) -> None:
        self.port, self.versions = port(), collections.Counter()
        self.gates, self.arrived = collections.defaultdict(threading.Event), collections.Counter()
        site, lock = self, threading.Lock()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_: object) -> None:
                pass

            def answer(self, version: int, lines: bytes = b"") -> None:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n%scontent-length: 8\r\n\r\n%08d" % (lines, version))

            def do_GET(self) -> None:
                self.answer(site.versions[self.path], b"cache-control: public, max-age=3600\r\n")

            def do_OPTIONS(self) -> None:
                self.answer(0)

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers.get("content-length", 0)))
                site.arrived[self.path] += 1
                if gate := self.headers.get("x-gate"):
                    site.gates[gate].wait()
                time.sleep(float(self.headers.get("x-delay", 0)))
                with lock:
                    site.versions[self.path] += 1
                    version = site.versions[self.path]
                self.answer(version)

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size, daemon_threads = 2048, True

            def handle_error(self, *_: object) -> None:
                pass

        threading.Thread(target=Server(("127.0.0.1", self.port), Handler).serve_forever, daemon=True).start()


def dial(edge: Edge, seconds: float = 90) -> http.client.HTTPSConnection:
    return http.client.HTTPSConnection("localhost", edge.port, context=edge.context, timeout=seconds)


def ask(edge: Edge, method: str, path: str, seconds: float = 90, **headers: str) -> tuple[int, str, str | None]:
    connection = dial(edge, seconds)
    try:
        fields = {name.replace("_", "-"): value for name, value in headers.items()}
        connection.request(method, path, b"x" if method == "POST" else None, fields)
        response = connection.getresponse()
        return response.status, response.read().decode()[:80], response.getheader("cache-status")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error), None
    finally:
        connection.close()


def hold(edge: Edge, site: Site, path: str, seconds: float = 90, **headers: str) -> concurrent.futures.Future:
    """Begins a write that waits at the backend for the gate `path`."""
    before = site.arrived[path]
    call = in_background(lambda: ask(edge, "POST", path, seconds, x_gate=path, **headers))
    wait_until(lambda: site.arrived[path] > before, "the write arrives", 20)
    return call


def take_over(edge: Edge, binary: str = NEW) -> subprocess.Popen:
    before = edge.log.read_text().count("another edge has taken over")
    edge.binary = binary
    process = edge.launch("--take-over")
    wait_until(lambda: edge.log.read_text().count("another edge has taken over") > before, "the take-over", 40)
    time.sleep(1)
    return process


def cached_edge(site: Site, binary: str = NEW, drain: int = 60) -> Edge:
    return Edge(site, ["ledger.db"], binary, routes=PLAIN + "cache = true\n", top=f'drain_timeout = "{drain}s"')
