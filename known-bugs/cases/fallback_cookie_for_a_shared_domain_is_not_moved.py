#!/usr/bin/env python3
"""F1448. "A cookie for the second host's domain is kept for the first, and one for its parent domain for the first's parent."

The server sets its session cookie for the parent of the host that was asked. The app's host is api.eu.example.com, and its
fallback origin.example.com. Alice logs in through the edge, then Bob at the fallback, and Bob asks who he is.
Control: the fallback is origin.example.net. Every name leads to 127.0.0.1.
"""

from types import SimpleNamespace

from rig import CONTROL, FOLDER, Backend, Edge, certify, main, need, port, reply
from rig.jvm import app

OWN, SECOND = "api.eu.example.com", "origin.example.net" if CONTROL else "origin.example.com"
APP = r"""
String root = java.nio.file.Files.readString(java.nio.file.Path.of(System.getProperty("ca")));
String own = System.getProperty("own") + ":" + PORTS[0];
Map<String, Cookie> kept = new LinkedHashMap<>();
CookieJar jar = new CookieJar() {
    public void saveFromResponse(HttpUrl url, List<Cookie> all) { all.forEach(c -> kept.put(c.name() + " " + c.domain() + c.path(), c)); }
    public List<Cookie> loadForRequest(HttpUrl url) {
        List<Cookie> all = new ArrayList<>(kept.values());
        all.removeIf(c -> !c.matches(url));
        return all;
    }
};
for (String way : List.of("alice", "bob")) {
    List<String> edges = List.of("127.0.0.1:" + (way.equals("alice") ? PORTS[0] : System.getProperty("dead")));
    Client client = new Client(new Config(edges, null, root, null, true, List.of(), false, List.of(), null, null));
    OkHttpClient.Builder builder = plain().cookieJar(jar);
    LarkwireInterceptor.install(builder, client, own, System.getProperty("second"));
    OkHttpClient http = builder.build();
    say("login " + way, fetch(http, new Request.Builder().url("https://" + own + "/login/" + way)));
    say(way, fetch(http, new Request.Builder().url("https://" + own + "/me")));
}
say("jar", kept.values());
"""


def answer(request: SimpleNamespace) -> bytes:
    if request.target.startswith("/login/"):
        parent = request.headers["host"].split(":")[0].split(".", 1)[1]
        return reply(200, b"in", f"set-cookie: session={request.target[7:]}; Path=/; Domain={parent}")
    return reply(200, request.headers.get("cookie", "none").encode())


def shows() -> bool:
    certify([OWN, SECOND])
    (FOLDER / "hosts").write_text(f"127.0.0.1 localhost {OWN} {SECOND}\n")
    second = f"{SECOND}:{Backend(answer, tls=True).port}"
    names = {"jdk.net.hosts.file": FOLDER / "hosts"}
    said = app(APP, Edge(Backend(answer)), own=OWN, second=second, dead=port(), **names)
    need(said["alice"] == "200 session=alice" and said["login bob"] == "200 in", "a login failed")
    return said["bob"] != "200 session=bob"


main(shows)
