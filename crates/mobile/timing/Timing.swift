// Times requests through the Swift binding, one after another. Run it with `test.sh time`.
import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

let url = "https://api.test"

func measure(_ what: String, _ runs: Int, _ isRight: () async throws -> Bool) async throws {
    var waits: [Duration] = []
    for _ in 0..<runs {
        let started = ContinuousClock.now
        guard try await isRight() else { fatalError("wrong: \(what)") }
        waits.append(started.duration(to: .now))
    }
    print("Swift \(what): median \(Int(waits.dropFirst(runs / 2).sorted()[runs / 4] / .microseconds(1))) us")
}

@main
struct Timing {
    static func main() async throws {
        let environment = ProcessInfo.processInfo.environment
        let client = try Client(config: Config(edges: [environment["EDGE"]!], rootPem: environment["ROOT_PEM"]))
        let configuration = URLSessionConfiguration.ephemeral
        LarkwireProtocol.install(configuration, client: client, hosts: ["api.test"])
        let session = URLSession(configuration: configuration)
        for (size, runs) in [(100, 10_000), (1_000_000, 200)] {
            try await measure("\(size) bytes", runs) {
                try await client.send(request: Request(url: "\(url)/bytes/\(size)")).body.count == size
            }
            try await measure("\(size) bytes through URLSession", runs) {
                try await session.data(from: URL(string: "\(url)/bytes/\(size)")!).0.count == size
            }
        }
        try await measure("1000000 bytes as they come", 200) {
            try await client.start(request: Request(url: "\(url)/bytes/1000000")).body().reduce(0) { $0 + $1.count } == 1_000_000
        }
        try await measure("upload of 1000000 bytes", 200) {
            let call = client.upload(request: Request(url: "\(url)/bytes/100", method: "POST"))
            for piece in repeatElement(Data(count: 62_500), count: 16) { try await call.write(bytes: piece) }
            call.finish()
            return try await call.response().body.count == 100
        }
        let stream = client.open(request: Request(url: "\(url)/open/echo/timing", method: "POST"))
        var echoes = stream.body()
        try await measure("echo of 100 bytes on a stream", 10_000) {
            try await stream.write(bytes: Data(count: 100))
            return try await echoes.next()?.count == 100
        }
    }
}
