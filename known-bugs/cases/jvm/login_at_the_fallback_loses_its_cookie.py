#!/usr/bin/env python3
"""Cookies work as before (M3), also at the fallback host.

With no edge in reach, the app logs in. The server's cookie has `Domain=` the host that it was asked at. Control: it has no Domain.
"""

import types

from rig import CONTROL, Backend, app, main, need, port, reply

APP = r"""
List<Cookie> kept = new ArrayList<>();
OkHttpClient.Builder builder = plain().cookieJar(new CookieJar() {
    public void saveFromResponse(HttpUrl url, List<Cookie> cookies) { kept.addAll(cookies); }
    public List<Cookie> loadForRequest(HttpUrl url) { return kept.stream().filter(it -> it.matches(url)).toList(); }
});
LarkwireInterceptor.install(builder, client(), HOST, "127.0.0.1:" + System.getProperty("origin"));
say("login", fetch(builder.build(), to("/login").post(text("rider"))));
say("account", fetch(builder.build(), to("/account")));
"""


def answer(request):
    if request.target == "/login":
        domain = "" if CONTROL else "; Domain=" + request.headers["host"].split(":")[0]
        return reply(200, b"ok", f"set-cookie: session=7; Path=/{domain}")
    return reply(200, b"ok") if "cookie" in request.headers else reply(401, b"no cookie")


def shows():
    said = app(APP, types.SimpleNamespace(port=port()), origin=Backend(answer, tls="edge").port)
    need(said["login"] == "200 ok", "the login failed")
    return said["account"] != "200 ok"


main(shows)
