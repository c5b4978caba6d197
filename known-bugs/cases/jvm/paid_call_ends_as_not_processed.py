#!/usr/bin/env python3
"""A payment that has run never ends with Larkwire's NotProcessed.

An interceptor before Larkwire's passes on the failure of another payment, or that of a token call when no call of the
payment's dispatcher has reached Larkwire. The edge is down for both. Control: Larkwire's interceptor is first.
"""

from rig import Backend, Edge, app, main, need, reply

APP = r"""
Client client = client();
LarkwireInterceptor larkwire = new LarkwireInterceptor(client);
OkHttpClient bare = plain().addInterceptor(larkwire).readTimeout(2, TimeUnit.SECONDS).build();
Handle handle = prepare(client, "/pay");
say("paid", fetch(bare, to("/pay").tag(Handle.class, handle).post(text("{}"))));
pause(500);

LarkwireInterceptor relaunched = new LarkwireInterceptor(client());
OkHttpClient inner = plain().addInterceptor(relaunched).readTimeout(2, TimeUnit.SECONDS).build();
for (String form : List.of("payment", "token")) {
    Request.Builder other = to("/" + form).post(text("{}"));
    OkHttpClient.Builder builder = plain().addInterceptor(chain -> {
        inner.newCall((form.equals("payment") ? other.tag(Kind.class, Kind.PAYMENT) : other).build()).execute().close();
        return chain.proceed(chain.request());
    });
    builder.interceptors().add(CONTROL ? 0 : 1, relaunched);
    say(form, fetch(builder.build(), to("/pay").tag(Handle.class, Handle.Companion.parse(handle.stored())).post(text("{}"))));
}
"""


def shows():
    edge = Edge(Backend(lambda _: reply(201, b"charged")))
    said = app(APP, edge, on_line=lambda name: edge.process.kill())
    need(said["paid"] == "201 charged", "the payment did not run")
    return any("$NotProcessed" in said[form] for form in ("payment", "token"))


main(shows)
