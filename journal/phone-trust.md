# Pins, proxies and P-521

## Pins

The obvious check, whether any certificate that the server sent has a pinned key, proves nothing: a server with any trusted
certificate can append the pinned one. The path that the verifier built would do, but Apple's does not return it. So after
the usual verification, webpki builds a second path with only the pinned certificates as anchors. That works the same on
every platform, and costs nothing when the server's own key is pinned. Its limit is that a root in the platform's store
cannot be pinned unless it is also given as PEM. A pinned client drops earlier tickets, since resumption shows no certificate.

## Proxies

| Option | Verdict |
| --- | --- |
| Tunnel TCP with CONNECT | It gives up all that Larkwire is for, and needs authentication, SOCKS and PAC to be whole. The platform's client has those. |
| **Refuse, with a switch to go direct** | Chosen. The interceptor hands such calls to OkHttp, which honours the proxy. |

The variable's value is not parsed, since the matcher skips one that it cannot read, which would be ignoring it. Loopback gets no
exception for the same reason. On phones the setting is visible only to Kotlin and Swift and changes with the network, so
the library asks through a callback for each request, on the caller's thread.

## P-521

`ring` has no P-521, and no ECDSA with SHA-512 on any curve. webpki reports that as a key of the wrong kind, which the verifier
showed as an unknown issuer. `aws-lc-rs` has them all, but needs a C build for each phone target. RustCrypto's `p256`, `p384`
and `p521` fill only the five missing pairs, and only verify, so no secret meets them.
