#!/usr/bin/env python3
"""With a fallback host, a read goes there once no edge has answered for 2 s, and redirects and the cache work as before.

The server redirects /me to /me/ with its public URL, as one with a configured base URL does. Nothing is cached. The app reads
it through the edge, and again with no edge in reach. Control: the Location is relative. Rig: known-bugs/cases/jvm, unchanged.
"""

from rig import CONTROL, Backend, Edge, app, main, need, port, reply

APP = r"""
Cache cache = new Cache(java.nio.file.Files.createTempDirectory("cache").toFile(), 1 << 20);
String root = java.nio.file.Files.readString(java.nio.file.Path.of(System.getProperty("ca")));
for (String way : System.getProperty("order").split(",")) {
    List<String> edges = List.of("127.0.0.1:" + (way.equals("edge") ? PORTS[0] : System.getProperty("dead")));
    Client client = new Client(new Config(edges, null, root, null, true, List.of(), false, List.of(), null, null));
    OkHttpClient.Builder builder = plain().cache(cache);
    LarkwireInterceptor.install(builder, client, HOST, "127.0.0.1:" + System.getProperty("origin"));
    say(way, fetch(builder.readTimeout(8, TimeUnit.SECONDS).build(), to("/me").header("Authorization", "Bearer rider")));
}
"""
hosts = []


def answer(request):
    if request.target == "/me":
        hosts.append(request.headers["host"])
        origin = "" if CONTROL else f"https://{hosts[0]}"
        return reply(302, b"", f"location: {origin}/me/", "cache-control: no-store")
    return reply(200, b"profile") if "authorization" in request.headers else reply(401, b"no token")


def shows():
    said = app(APP, Edge(Backend(answer)), origin=Backend(answer, tls="edge").port, dead=port(), order="edge,fallback")
    need(said["edge"] == "200 profile", "the first read failed")
    return said["fallback"] != "200 profile"


main(shows)
