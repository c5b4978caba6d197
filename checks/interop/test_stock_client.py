"""The h3 crate on quinn replaying a whole workload against the edge, on the `city` link."""

import json
import os
from urllib.request import ProxyHandler, build_opener

from rig import HOST, Rig, run


def test_every_request_gets_the_right_answer_and_each_payment_runs_once(rig: Rig) -> None:
    workload = os.environ["WORKLOAD"]
    backend = rig.serve("backend", f"--workload={workload}")
    port = rig.link(rig.edge(backend), ["--link=city"])
    flags = [f"--edge={HOST}:{port}", f"--ca={rig.cert}", "--server-name=localhost", f"--workload={workload}"]
    report = json.loads(run("compare", "replay-stock", *flags, "--patience-seconds=200", "--json").stdout)

    with open(workload) as lines:
        keys = [dict(json.loads(line)["headers"]).get("idempotency-key") for line in lines]
    assert [report[key] for key in ("requests", "failed", "wrong", "unfinished")] == [len(keys), 0, 0, 0]
    with build_opener(ProxyHandler({})).open(f"http://{HOST}:{backend}/_backend/executions") as executions:
        assert json.load(executions) == {key: 1 for key in keys if key}
