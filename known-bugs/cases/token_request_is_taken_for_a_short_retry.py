#!/usr/bin/env python3
"""A token request that is tagged REPEATABLE goes beside the call's write, also at the same URL, as with GraphQL.

The app compresses its requests in an interceptor, so they have no length. Control: the token has a URL of its own.
"""

import gzip

from rig import Backend, Edge, main, need, reply
from rig.jvm import app

APP = r"""
Interceptor auth = chain -> {
    Response first = chain.proceed(chain.request());
    if (first.code() != 401) return first;
    first.close();
    Request refresh = to(CONTROL ? "/token" : "/graphql").tag(Kind.class, Kind.REPEATABLE).post(text("{\"query\":\"mutation{refresh}\"}")).build();
    String token;
    try (Response answer = chain.proceed(refresh)) { token = answer.body().string(); }
    return chain.proceed(chain.request().newBuilder().header("Authorization", token).build());
};
Interceptor gzip = chain -> chain.proceed(chain.request().newBuilder().header("Content-Encoding", "gzip").post(written(sink -> {
    try (BufferedSink packed = Okio.buffer(new GzipSink(sink))) { chain.request().body().writeTo(packed); }
})).build());
for (String way : List.of("plain", "larkwire")) {
    OkHttpClient http = builder(way).addInterceptor(auth).addInterceptor(gzip).build();
    say(way, fetch(http, to("/graphql").post(text("{\"query\":\"mutation{rate(ride:7,stars:5){id stars}}\"}"))));
}
"""


def answer(request):
    if b"refresh" in gzip.decompress(request.body):
        return reply(200, b"fresh")
    return reply(200, b"rated") if request.headers.get("authorization") == "fresh" else reply(401, b"expired")


def shows():
    said = app(APP, Edge(Backend(answer)))
    need(said["plain"] == "200 rated", "plain OkHttp failed too")
    return said["larkwire"] != "200 rated"


main(shows)
