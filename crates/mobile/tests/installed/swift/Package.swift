// swift-tools-version:5.9
import PackageDescription

let package = Package(
    name: "App",
    dependencies: [.package(path: "../Larkwire")],
    targets: [.executableTarget(name: "App", dependencies: ["Larkwire"], path: "Sources")]
)
