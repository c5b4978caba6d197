#!/usr/bin/env python3
"""A third-party client that retries with the same key, body and token gets its receipt.

One other header has changed between the attempts. The route has default settings. --control changes none.
"""

from rig import CONTROL, Edge, key, main, need, till

HEADERS = {
    "x-location": ("52.5200,13.4050", "52.5201,13.4052"),
    "x-client-time": ("1799475000", "1799475003"),
    "x-battery-level": ("71", "70"),
    "x-network-type": ("wifi", "lte"),
    "alt-used": ("localhost", "localhost:443"),
    "x-retry-count": ("0", "1"),
    "x-stainless-retry-count": ("0", "1"),
    "amz-sdk-request": ("attempt=1; max=3", "attempt=2; max=3"),
    "grpc-previous-rpc-attempts": ("1", "2"),
    "x-envoy-attempt-count": ("1", "2"),
    "cf-ray": ("8a1b2c3d4e5f6071-FRA", "8a1b2c3d4e5f6999-FRA"),
    "x-amz-cf-id": ("first", "second"),
    "x-azure-ref": ("first", "second"),
    "cloudfront-viewer-address": ("192.0.2.1:40001", "192.0.2.1:40002"),
    "x-varnish": ("32770", "32772"),
    "x-request-start": ("t=1799475000", "t=1799475003"),
    "rtt": ("100", "250"),
    "downlink": ("10", "1.5"),
}


def shows():
    edge, refused = Edge(till()), []
    for header, (first, second) in HEADERS.items():
        name = key()
        need(edge.pay(name, "-H", f"{header}: {first}").status == 201, "the first attempt")
        if (retry := edge.pay(name, "-H", f"{header}: {first if CONTROL else second}")).verdict != "replayed":
            refused.append(header)
            print(header, retry.text)
    print(f"{len(refused)} of {len(HEADERS)} retries were refused")
    return bool(refused)


main(shows)
