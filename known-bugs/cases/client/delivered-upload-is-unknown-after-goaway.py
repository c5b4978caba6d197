#!/usr/bin/env python3
"""An HTTP/2 server (Node) answers 202 early, begins a graceful shutdown, and reads the whole upload. `larkwire request`
must exit with 0. --control: no shutdown. Needs $LARKWIRE and node."""

from rig import *

SERVER = """const [,, dir, port, mode] = process.argv, fs = require('fs');
require('http2').createSecureServer({key: fs.readFileSync(dir + '/key.pem'), cert: fs.readFileSync(dir + '/cert.pem')}, (q, r) => {
  let n = 0; r.statusCode = 202; r.end('accepted'); q.on('data', d => fs.writeFileSync(dir + '/got', String(n += d.length)));
  if (mode == 'drain') q.stream.session.close();
}).listen(+port, '127.0.0.1');"""


def case():
    (TMP / "s.js").write_text(SERVER), (TMP / "file").write_bytes(os.urandom(1_000_000))
    server = start("node", TMP / "s.js", TMP, at := port(), "stay" if CONTROL else "drain")
    wait_for_port(at, server)
    path, wrong = Path(types.SimpleNamespace(port=at), udp=False, up=500_000), 0
    for _ in range(3):
        result = request(f"https://{path.address}/upload", "-d", f"@{TMP}/file")
        time.sleep(1)
        print(result.text, "; the server got", got := (TMP / "got").read_text())
        wrong += got == "1000000" and result.code != 0
    return wrong > 0


main(case)
