// A backend that records each payment's key once it has read the body: node app.js PORT LOG [CERT KEY]
const fs = require("node:fs");
const [port, log, cert, key] = process.argv.slice(2);
const file = fs.openSync(log, "a");
const serve = (request, response) =>
  request.resume().on("end", () => {
    if (request.method === "POST") fs.writeSync(file, request.headers["idempotency-key"] + "\n");
    response.end();
  });
const server = cert
  ? require("node:https").createServer({ cert: fs.readFileSync(cert), key: fs.readFileSync(key) }, serve)
  : require("node:http").createServer(serve);
server.listen(port, "127.0.0.1");
process.on("SIGTERM", () => server.close());
