#!/usr/bin/env python3
"""An app that refreshes its token through `chain.proceed` can still pay once the token has expired.

Control: it fetches the token in a call of its own.
"""

from rig import Backend, Edge, main, need, reply
from rig.jvm import app

APP = r"""
Client client = client();
OkHttpClient.Builder builder = plain();
LarkwireInterceptor.install(builder, client, HOST);
OkHttpClient bare = builder.build();
AtomicReference<String> token = new AtomicReference<>("first");
OkHttpClient http = builder.addInterceptor(chain -> {
    Response answer = chain.proceed(chain.request().newBuilder().header("Authorization", token.get()).build());
    if (answer.code() != 401) return answer;
    answer.close();
    Request refresh = to("/token").tag(Kind.class, Kind.REPEATABLE).post(text("{}")).build();
    try (Response fresh = CONTROL ? bare.newCall(refresh).execute() : chain.proceed(refresh)) { token.set(fresh.body().string()); }
    return chain.proceed(chain.request().newBuilder().header("Authorization", token.get()).build());
}).build();
for (String turn : List.of("valid", "expired")) say(turn, fetch(http, to("/pay").tag(Handle.class, prepare(client, "/pay")).post(text("{}"))));
"""
valid = ["first"]


def answer(request):
    if request.target == "/token":
        return reply(200, b"second")
    if request.headers["authorization"] != valid[-1]:
        return reply(401, b"expired")
    valid.append("second")
    return reply(201, b"charged")


def shows():
    routes = '[[route]]\n[[route]]\npath = "/pay"\nrequire_key = true\nrefused_statuses = [401]'
    said = app(APP, Edge(Backend(answer), routes))
    need(said["valid"] == "201 charged", "the first payment failed")
    return said["expired"] != "201 charged"


main(shows)
