#!/usr/bin/env python3
"""At 5% loss, the median standard block of the food delivery app is over 10% of its raw size. Its floor is 8%.

--control uses compact blocks.
"""

from common import *


def shows():
    app = command(
        sys.executable, os.environ["CHECKOUT"] + "/bench/workloads/generate.py", "food_delivery", "--phones", 5
    )
    need(app.code == 0, app.error)
    (workload := FOLDER / "app.jsonl").write_bytes(app.out)
    flags = ["--link", "city", "--loss-percent", 5, "--json", *["--standard"] * (not CONTROL)]
    report = json.loads(command(LARKWIRE, "sim", "--workload", workload, *flags).out)
    print(sizes := report["header_bytes"])
    return sizes["median"] >= sizes["raw_median"] / 10


main(shows)
