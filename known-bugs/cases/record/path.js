// A UDP path with a NAT.  usage: node path.js FROM TO.  Each line of standard input is JSON that changes its settings:
// delay and jitter (ms each way), loss, corrupt, echo (shares), mtuUp, mtuDown (bytes), deadUp, deadDown, and rebind ("port" or "ip").
const dgram = require('dgram'), [from, to] = process.argv.slice(2).map(Number);
const S = {delay: 30, jitter: 0, loss: 0, corrupt: 0, echo: 0, mtuUp: 9999, mtuDown: 9999}, phones = new Map();
const front = dgram.createSocket({type: 'udp4', recvBufferSize: 1 << 22}); let host = 1;
function carry(m, way, send) {
  if (m.length > S['mtu' + way] || S['dead' + way] || Math.random() < S.loss) return;
  if (Math.random() < S.corrupt) m[Math.floor(Math.random() * m.length)] ^= 1 << Math.floor(Math.random() * 8);
  const go = () => { try { send(m); } catch (e) {} };
  setTimeout(go, S.delay + Math.random() * S.jitter);
  if (Math.random() < S.echo) setTimeout(go, 1500);
}
front.on('message', (m, r) => carry(m, 'Up', m => {
  let s = phones.get(r.port);
  if (!s) {
    phones.set(r.port, s = dgram.createSocket({type: 'udp4', recvBufferSize: 1 << 22})); s.bind(0, '127.0.0.' + host); s.on('error', () => {});
    s.on('message', m => carry(m, 'Down', m => front.send(m, r.port, r.address)));
  }
  s.send(m, to, '127.0.0.1');
}));
front.bind(from, '127.0.0.1');
require('readline').createInterface({input: process.stdin}).on('line', l => {
  const c = JSON.parse(l); Object.assign(S, c);
  if (c.rebind) { if (c.rebind == 'ip') host = host % 200 + 1; phones.forEach(s => s.close()); phones.clear(); }
});
