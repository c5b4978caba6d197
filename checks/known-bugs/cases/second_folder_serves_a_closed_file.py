#!/usr/bin/env python3
"""Right: a closed file is not served by another way. A refusal of the settings is sound too.

`/static` serves the folder `public`, in which `/static/app/secrets.json` is closed. `/app` serves `public/app`.
--control gives `/app` a folder that does not hold that file.
"""

from pathlib import Path

from kits.recorded import edge_or_refusal, put
from rig import CONTROL, Backend, curl, main, need

ROUTES = f"""[[route]]
path = "/static"
files = "public"

[[route]]
exact_path = "/static/app/secrets.json"
respond = {{ status = 404 }}

[[route]]
path = "/app"
files = "{"other" if CONTROL else "public/app"}"
"""


def shows():
    for folder in "public/app", "other":
        Path(folder).mkdir(parents=True)
        put(f"{folder}/app.js", "")
    put("public/app/secrets.json", "the signing key")
    if not (edge := edge_or_refusal(Backend(), ROUTES)):
        return False
    need(curl(edge.url + "/static/app/app.js").status == 200, "the folder")
    need(curl(edge.url + "/static/app/secrets.json").status == 404, "the closed path")
    print((got := curl(edge.url + "/app/secrets.json")).text)
    return b"signing" in got.body


main(shows)
