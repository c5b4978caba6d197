#!/usr/bin/env python3
"""An HTTP/1.1 server (Node) answers 202 early and is killed while the upload is still on its way. `larkwire request` must
say that the upload was cut (docs/client.md). --control: the same over HTTP/2, where it does. Needs $LARKWIRE and node."""

from rig import *

SERVER = """const [,, dir, port, mode] = process.argv, fs = require('fs'); let n = 0;
const tls = {key: fs.readFileSync(dir + '/key.pem'), cert: fs.readFileSync(dir + '/cert.pem')};
const serve = (q, r) => { r.statusCode = 202; r.end('accepted'); q.on('data', d => fs.writeFileSync(dir + '/got', String(n += d.length))) };
(mode == 'h1' ? require('https').createServer(tls, serve) : require('http2').createSecureServer(tls, serve)).listen(+port, '127.0.0.1');"""


def case():
    (TMP / "s.js").write_text(SERVER), (TMP / "file").write_bytes(os.urandom(2_000_000))
    server = start("node", TMP / "s.js", TMP, at := port(), "h2" if CONTROL else "h1")
    wait_for_port(at, server)
    path = Path(types.SimpleNamespace(port=at), udp=False, up=200_000)

    def fault():
        while not (TMP / "got").exists():
            time.sleep(0.05)
        time.sleep(1), server.kill()

    thread(fault)
    result = request(f"https://{path.address}/upload", "-d", f"@{TMP}/file", "--timeout", 5)
    assert "202" in result.first and server.poll() is not None, result.text
    print(result.text, "; the server got", (TMP / "got").read_text(), "of 2000000 bytes")
    return result.code == 0


main(case)
