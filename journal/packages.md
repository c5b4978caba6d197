# Packages

## The problem

Up to 0.5.0 the bindings were folders of generated source, and their tests compiled that source in with themselves. So nothing showed that an app could depend on Larkwire as a package: that the Swift API was public, that the AAR's dependencies were all named, or that pip could install anything. `.ci/release` had not run since 0.5.0.

## The choices

| Package | Options | Chosen |
| --- | --- | --- |
| The wheel | maturin, or a plain backend around the output of `generate.sh` | maturin, since it checks the library's symbols and gives the wheel its `manylinux` tag. It runs whatever is called `uniffi-bindgen`, so a script of that name runs our generator and appends our additions. Making those additions modules of their own would allow `pip install git+…`, but would change the module that every test covers. |
| The Maven repository | Gradle's `maven-publish` with the Android plugin, or `mvn deploy:deploy-file` | Maven, since the AAR is already made with no Gradle, and the Android plugin could not be had to test with. |
| The Swift package | One manifest for iOS, which nothing here can build, or one for both systems | One for both. Linux then tests the module's boundary and most of the script. |

The first wheel failed. With maturin's `strip = true` the generator finds no metadata in the library, so the wheel keeps its symbols.

With no NDK, the AAR under test holds a library for Linux, under the ABI `host`. With no Maven Central, local jars stand in for the POM's dependencies, under coordinates that the check spells out by itself. So a dependency that the POM lacks fails the check, but a wrong version that both name would not.

## Saved tickets on phones

`boring-sys` builds BoringSSL with the NDK's cmake files, or with Xcode's SDK, and neither could be had. As a trial, we compiled the 407 source files of its crypto and ssl libraries for `aarch64-linux-android24`, with clang 14, bionic's headers of March 2025 and the headers of libc++ 14. All compiled. That says nothing of the NDK's cmake files, of bindgen or of the link, and nothing was tried for iOS. So the packages keep saved tickets by default, and `SAVED_TICKETS=no` gives the build that is known to compile.

## Keeping `.ci/release` short

Its builds run side by side, and each keeps its dependencies between runs. The profile is kept until the program changes. Only the fresh clone is built optimised: the installs from git and from crates are there to show that no file is missing. Under qemu, eight tests of two models with no I/O took five minutes, and are now left to `.ci/run`.

## The Kotlin tests' margin

One JVM ran all Kotlin suites under a guard of 600 s, and on a busy machine it ran out. On 16 shared cores at a load of about 140:

| What | Before | After |
| --- | --- | --- |
| One test's trust check over TCP, to a relay that never answers there | 60 s of waiting | The test states its trust manager, so there is no handshake |
| kotlinc | 350 s of CPU for the library and the tests | 48 s for the tests, with only the JVM's first compiler |
| The 5,100 stacks of interceptors, and the uploads of 300 MB | In the same run as all else | Each in a run of its own |

The first compiler alone also cut the stacks' JVM from 80 s of CPU to 61. But two uploads then took 71 s and 40 s, probably since it lacks the intrinsics for AES-GCM. So the tests keep both compilers.
