// Answers a request with the SHA-256 of its body and the port that it came from:  node digest_site.js http|http2 HOST PORT
const [protocol, host, port] = process.argv.slice(2);
require(protocol)
  .createServer((request, response) => {
    const hash = require("crypto").createHash("sha256");
    request.on("data", (part) => hash.update(part));
    request.on("end", () => response.end(`${hash.digest("hex")} ${request.socket.remotePort}`));
  })
  .listen(+port, host);
