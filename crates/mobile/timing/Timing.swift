// Times requests through the Swift binding, one after another. Run it with `test.sh time`.
import Foundation

@main
struct Timing {
    static func main() async throws {
        let environment = ProcessInfo.processInfo.environment
        let client = try Client(config: Config(edges: [environment["EDGE"]!], rootPem: environment["ROOT_PEM"]))
        for (size, runs) in [(100, 10_000), (1_000_000, 200)] {
            var waits: [Duration] = []
            for _ in 0..<runs {
                let started = ContinuousClock.now
                let response = try await client.send(request: Request(url: "https://api.test/bytes/\(size)"))
                waits.append(started.duration(to: .now))
                precondition(response.body.count == size)
            }
            let median = waits.dropFirst(runs / 2).sorted()[runs / 4]
            print("Swift \(size) bytes: median \(Int(median / .microseconds(1))) us")
        }
    }
}
