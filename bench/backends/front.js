// Serves cleartext HTTP/2, with the answers of the demo backend: node front.js ADDRESS PORT DEMO_PORT
const http = require("node:http");
const [address, port, demo] = process.argv.slice(2);
const agent = new http.Agent({ keepAlive: true });
const server = require("node:http2").createServer((request, response) => {
  const fields = Object.entries(request.headers).filter(([name]) => name[0] !== ":");
  const headers = { ...Object.fromEntries(fields), host: request.authority };
  const options = { host: "127.0.0.1", port: demo, method: request.method, path: request.url, headers, agent };
  const onward = http.request(options, (answer) => {
    delete answer.headers["transfer-encoding"];
    require("node:stream").pipeline(answer, response.writeHead(answer.statusCode, answer.headers), () => {});
  });
  request.pipe(onward.on("error", () => response.destroy()));
});
server.listen(port, address);
