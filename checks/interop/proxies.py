"""Starts nginx and the edge side by side, in front of the same backend."""

import os
import socket
from dataclasses import dataclass

from rig import HOST, Rig

# As a team would set it up for an API: streaming both ways, with room for large heads and bodies.
NGINX = """
daemon off; master_process off; {user} pid {folder}/nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off; client_max_body_size 0; underscores_in_headers on; large_client_header_buffers 4 32k;
  client_body_temp_path {folder}/body; proxy_temp_path {folder}/proxy;
  fastcgi_temp_path {folder}/f; uwsgi_temp_path {folder}/u; scgi_temp_path {folder}/s;
  map $http_upgrade $upgrading {{ default upgrade; '' ''; }}
  server {{
    listen {host}:{port} ssl; listen {host}:{port} quic; http2 on;
    ssl_certificate {cert}; ssl_certificate_key {key};
    location / {{
      {forward};
      proxy_http_version 1.1; proxy_buffering off; proxy_buffer_size 64k; proxy_buffers 8 64k;
      proxy_set_header Host $host:$server_port; proxy_set_header X-Forwarded-Proto https;
      proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $upgrading;
    }}
  }}
}}
"""


@dataclass(frozen=True)
class Proxies:
    nginx: int
    edge: int


def start_both(rig: Rig, backend_port: int, grpc: bool = False) -> Proxies:
    port = free_port()
    settings = NGINX.format(
        user="user root;" if os.geteuid() == 0 else "",
        folder=rig.folder,
        host=HOST,
        port=port,
        cert=rig.cert,
        key=rig.key,
        forward=f"grpc_pass grpc://{HOST}:{backend_port}" if grpc else f"proxy_pass http://{HOST}:{backend_port}",
    )
    (rig.folder / "nginx.conf").write_text(settings)
    nginx = rig.start("nginx", "nginx", "-e", "stderr", "-c", rig.folder / "nginx.conf")
    rig.wait_until("nginx", nginx, lambda: is_listening(port))
    return Proxies(port, rig.edge(backend_port, "h2c" if grpc else "http"))


def free_port() -> int:
    """One that is free for both TCP and UDP."""
    while True:
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            tcp.bind((HOST, 0))
            try:
                udp.bind(tcp.getsockname())
            except OSError:
                continue
            return int(tcp.getsockname()[1])


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0
