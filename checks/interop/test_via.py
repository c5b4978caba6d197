"""nginx as an origin. By default it compresses nothing for a request that has `via`, which the edge must send."""

import gzip
import json
import os

import pytest
from proxies import free_port, is_listening
from rig import HOST, Rig, run

NGINX = """
daemon off; master_process off; {user} pid {folder}/nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off; client_body_temp_path {folder}/body; proxy_temp_path {folder}/proxy;
  fastcgi_temp_path {folder}/f; uwsgi_temp_path {folder}/u; scgi_temp_path {folder}/s;
  types {{ application/json json; }}
  server {{ listen {host}:{port}; root {folder}; gzip on; gzip_types application/json; }}
}}
"""
STOPS = json.dumps([{"stop": stop, "name": f"Stop {stop}"} for stop in range(6000)]).encode()


@pytest.mark.parametrize(
    ("setting", "token"),
    [("compress = true", ""), ("request_headers.remove = ['via']", "Bearer ann")],
    ids=["by the edge", "by nginx"],
)
def test_what_nginx_would_compress_reaches_a_client_compressed(rig: Rig, setting: str, token: str) -> None:
    origin, user = free_port(), "user root;" if os.geteuid() == 0 else ""
    (rig.folder / "stops.json").write_bytes(STOPS)
    (rig.folder / "nginx.conf").write_text(NGINX.format(user=user, folder=rig.folder, host=HOST, port=origin))
    process = rig.start("nginx", "nginx", "-e", "stderr", "-c", rig.folder / "nginx.conf")
    rig.wait_until("nginx", process, lambda: is_listening(origin))
    config = rig.edge_config(f"{HOST}:0", f"http://{HOST}:{origin}", "")
    config.write_text(f"{config.read_text()}{setting}\n")
    url = f"https://{HOST}:{rig.listen('edge', f'--config={config}')}/stops.json"

    def fetch(coding: str) -> bytes:
        headers = [f"-Haccept-encoding: {coding}", f"-Hauthorization: {token}"]
        run("curl", "--noproxy", "*", "--fail", "--cacert", rig.cert, *headers, "-o", rig.folder / "got", url)
        return (rig.folder / "got").read_bytes()

    packed = fetch("gzip")
    assert len(packed) < len(STOPS) / 4 and gzip.decompress(packed) == STOPS
    assert fetch("identity") == STOPS
