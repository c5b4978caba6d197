// An app that has only the Swift package, and so sees only what is public. Run it with packaging/check-installed.sh.
import Foundation
import FoundationNetworking
import Larkwire

func expect(_ body: Data, _ expected: String) {
    let text = String(decoding: body, as: UTF8.self)
    precondition(text == expected, "got \(text), and not \(expected)")
}

let environment = ProcessInfo.processInfo.environment
var config = Config(edges: [environment["EDGE"]!], rootPem: environment["ROOT_PEM"])
config.tcpFallback = false
config.ticketFolder = "tickets"
let client = try Client(config: config)
let count = Request(url: "https://api.test/count/order")
expect(try await client.send(request: count).body, "0")

let configuration = URLSessionConfiguration.default
LarkwireProtocol.install(configuration, client: client, hosts: ["api.test"])
let session = URLSession(configuration: configuration)
let url = "https://api.test/pay/order"
let stored = try await client.prepare(request: Request(url: url, method: "POST")).stored()
var payment = URLRequest(url: URL(string: url)!)
payment.httpMethod = "POST"
payment.httpBody = Data("12.50".utf8)
payment.payment = try Handle.parse(stored: stored)
for _ in 1...2 { expect(try await session.data(for: payment).0, "paid 12.50") }
expect(try await client.send(request: count).body, "1")
print("ok: a payment that was sent twice ran once")
