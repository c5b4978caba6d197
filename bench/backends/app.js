// A backend that records each payment's key once it has read the body: node app.js PORT LOG [CERT KEY]
const fs = require("node:fs");
const [port, log, cert, key] = process.argv.slice(2);
const file = fs.openSync(log, "a");
// A quote takes 20 ms. After SIGUSR2 it gets 503 at once, and the log gets the time since then.
let failingSince;
process.on("SIGUSR2", () => (failingSince = Date.now()));
const serve = (request, response) =>
  request.resume().on("end", () => {
    const key = request.headers["idempotency-key"];
    if (key && request.url !== "/quote") fs.writeSync(file, `${key}\n`);
    if (request.url !== "/quote") return response.end();
    if (!failingSince) return setTimeout(() => response.end(), 20);
    fs.writeSync(file, `${Date.now() - failingSince}\n`);
    response.writeHead(503, { "content-length": 0 }).end();
  });
const server = cert
  ? require("node:https").createServer({ cert: fs.readFileSync(cert), key: fs.readFileSync(key) }, serve)
  : require("node:http").createServer(serve);
server.listen(port, "127.0.0.1");
process.on("SIGTERM", () => server.close());
