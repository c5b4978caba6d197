#!/usr/bin/env python3
"""Right: at 5% loss, the median header block is under a tenth of its raw size. It runs in virtual time.

With standard blocks the sample app for food delivery misses that, although its floor is 8%. --control has compact blocks.
"""

import json
import sys
from pathlib import Path

from rig import CHECKOUT, CONTROL, LARKWIRE, main, run


def shows():
    Path("food.jsonl").write_bytes(run(sys.executable, CHECKOUT / "bench/workloads/generate.py", "food_delivery"))
    flags = ["--workload", "food.jsonl", "--link", "city", "--loss-percent", "5", "--json"]
    sizes = json.loads(run(LARKWIRE, "sim", *flags, *([] if CONTROL else ["--standard"])))["header_bytes"]
    print(f"{sizes['median']} of {sizes['raw_median']} bytes")
    return sizes["median"] * 10 >= sizes["raw_median"]


main(shows)
