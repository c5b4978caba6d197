#!/usr/bin/env python3
"""A call waits through a tunnel for 75 s (C27), and timeouts work as before (M3).

A connected app with a connect timeout of 2 s makes calls while its edge is paused for 10 s. Control: it sets none.
"""

import signal

from rig import Backend, Edge, app, main, need, reply

APP = r"""
Map<String, OkHttpClient> clients = new HashMap<>();
for (String way : List.of("plain", "larkwire")) {
    OkHttpClient.Builder builder = builder(way).readTimeout(60, TimeUnit.SECONDS);
    clients.put(way, (CONTROL ? builder : builder.connectTimeout(2, TimeUnit.SECONDS)).build());
    for (int tries = 0; tries < 5 && !fetch(clients.get(way), to("/ride")).equals("200 ok"); tries++) {}
}
say("stop", "");
List<Thread> calls = new ArrayList<>();
for (int second = 0; second < 10; second++) {
    for (String way : clients.keySet()) {
        String name = way + second;
        calls.add(0, new Thread(() -> say(name, fetch(clients.get(way), to("/ride")))));
        calls.get(0).start();
    }
    pause(1000);
}
say("go", "");
for (Thread call : calls) call.join();
"""


def shows():
    edge = Edge(Backend(lambda request: reply()))
    signals = {"stop": signal.SIGSTOP, "go": signal.SIGCONT}
    said = app(APP, edge, on_line=lambda name: name in signals and edge.process.send_signal(signals[name]))
    need(all(said[f"plain{second}"] == "200 ok" for second in range(10)), "plain OkHttp failed")
    failed = sum(said[f"larkwire{second}"] != "200 ok" for second in range(10))
    print(failed, "of 10 calls have failed")
    return failed > 0


main(shows)
