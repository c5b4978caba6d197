#!/usr/bin/env python3
"""A payment's receipt has 1 MB, and its HTTP/2 backend gives up on a write that makes no progress for 20 s, as Go's WriteTimeout or nginx's
send_timeout do.  The phone dies just after sending.  --control leaves the phone alive."""

from lib import *

SIZE = int(os.environ.get("SIZE", 1 << 20))
BACKEND = """http2.createServer().on('stream',(s,h)=>{s.on('error',()=>{});if(h[':method']!='POST')return s.respond({},{endStream:true});
  s.resume().on('end',()=>{note({});setTimeout(()=>{s.respond({'content-length':SIZE});s.end(Buffer.alloc(SIZE));
    const t=setTimeout(()=>s.close(2)||s.destroy(),20000);s.on('close',()=>{clearTimeout(t);note({ev:'end'})})},500)})}).listen(PORT)"""


def test():
    node("n", BACKEND.replace("SIZE", str(SIZE)), PORT + 5)
    edge("edge", PORT, f'[pool.a]\nbackends=["h2c://127.0.0.1:{PORT + 5}"]\n[[route]]')
    phone = start("phone", command([PORT], "/pay", "-d", "10 EUR", "-H", "idempotency-key: 0123456789abcdef0"))
    wait_for(runs)
    if not CONTROL:
        phone.kill()
    wait_for(lambda: runs("end"), 40)
    print(f"the backend's write lasted {runs('end')[0]['t'] - runs()[0]['t'] - 0.5:.1f} s")
    # The edge meets the reset once it has given the phone up.
    for _ in range(90):
        listed = subprocess.check_output(
            [LW, "ledger", "list", "--all", "--json", "--ledger", D / "ledger.db"], text=True
        )
        if '"running"' not in listed:
            break
        time.sleep(1)
    print(f"{time.time() - runs()[0]['t']:.0f} s after the charge, in doubt:", [d["state"] for d in doubts()])
    return bool(doubts())


main(test)
