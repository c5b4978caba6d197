#!/usr/bin/env python3
"""F1523. With a fallback host, "OkHttp itself sends requests to the second host once no edge has answered for 2 s",
also a redirect "that comes back by way of another host".

No edge answers. The app has installed two hosts, each with its fallback.
  sibling: api redirects to auth.
  back:    api redirects to auth, which redirects back: F1447, where the third host is installed too.
  cached:  F1447 itself, where api's redirect is a 301 that OkHttp's cache has from before the outage.
Control: the redirects stay at api, or go by way of a host that is not installed, and are not cached.
"""

from types import SimpleNamespace

from rig import FOLDER, Backend, Edge, certify, main, need, port, reply
from rig.jvm import app

NAMES = ["api.test", "auth.test", "api-origin.test", "auth-origin.test", "third.test"]
APP = r"""
String root = java.nio.file.Files.readString(java.nio.file.Path.of(System.getProperty("ca"))), second = System.getProperty("second");
String api = "https://api.test:" + PORTS[0], auth = "https://auth.test:" + PORTS[0], third = "https://third.test:" + second;
okhttp3.Cache cache = new okhttp3.Cache(new File(System.getProperty("java.io.tmpdir"), "cache"), 1 << 20);
Map<String, String> urls = new TreeMap<>(Map.of(
        "auth", auth + "/me",
        "sibling", api + "/302/" + (CONTROL ? api : auth) + "/me",
        "back", api + "/302/" + (CONTROL ? third : auth) + "/302/" + api + "/me",
        "cached", api + (CONTROL ? "/302/" : "/301/") + third + "/302/" + api + "/me"));
for (String way : List.of("up", "down")) {
    List<String> edges = List.of("127.0.0.1:" + (way.equals("up") ? PORTS[0] : System.getProperty("dead")));
    Client client = new Client(new Config(edges, null, root, null, true, List.of(), false, List.of(), null, null));
    OkHttpClient.Builder builder = plain().cache(cache);
    LarkwireInterceptor.install(builder, client, "api.test:" + PORTS[0], "api-origin.test:" + second);
    LarkwireInterceptor.install(builder, client, "auth.test:" + PORTS[0], "auth-origin.test:" + second);
    OkHttpClient http = builder.readTimeout(6, TimeUnit.SECONDS).build();
    urls.forEach((name, url) -> say(way + " " + name, fetch(http, new Request.Builder().url(url))));
}
"""


def answer(request: SimpleNamespace) -> bytes:
    if request.target == "/me":
        return reply()
    _, status, location = request.target.split("/", 2)
    return reply(
        int(status), b"", f"location: {location}", *(["cache-control: max-age=3600"] if status == "301" else [])
    )


def shows() -> bool:
    certify(NAMES)
    (FOLDER / "hosts").write_text(f"127.0.0.1 localhost {' '.join(NAMES)}\n")
    names = {"jdk.net.hosts.file": FOLDER / "hosts"}
    said = app(APP, Edge(Backend(answer)), second=Backend(answer, tls=True).port, dead=port(), **names)
    need(
        all(end == "200 ok" for name, end in said.items() if name[:2] == "up" or name == "down auth"),
        "a plain request failed",
    )
    return any(end != "200 ok" for end in said.values())


main(shows)
