// swift-tools-version:5.9
import PackageDescription

#if os(Linux)
// SwiftPM has no binary libraries on Linux. It takes a search path only from a package that an app names by its path.
let library = Target.systemLibrary(name: "LarkwireFFI", path: "LarkwireFFI")
let links: [LinkerSetting] = [
    .unsafeFlags(["-L", Context.packageDirectory + "/LarkwireFFI"]),
    .linkedLibrary("larkwire_mobile"),
    .linkedLibrary("stdc++"),
]
#else
let library = Target.binaryTarget(name: "LarkwireFFI", path: "LarkwireFFI.xcframework")
let links: [LinkerSetting] = [.linkedFramework("Security"), .linkedLibrary("c++")]
#endif

let package = Package(
    name: "Larkwire",
    platforms: [.iOS(.v13)],
    products: [.library(name: "Larkwire", targets: ["Larkwire"])],
    targets: [library, .target(name: "Larkwire", dependencies: ["LarkwireFFI"], linkerSettings: links)]
)
