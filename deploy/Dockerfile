# From the repository's root: docker build --file deploy/Dockerfile --tag larkwire .
# docs/reference/containers.md has the steps to run it.

FROM rust:1.95-bookworm AS build
RUN rustup component add llvm-tools
WORKDIR /source
COPY . .
RUN scripts/build-profiled.sh

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -r /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --no-create-home --home-dir /var/lib/larkwire larkwire \
    && install -d -m 700 -o larkwire -g larkwire /var/lib/larkwire /var/lib/larkwire-witness
COPY --from=build /source/target/profiled/release/larkwire /usr/bin/larkwire

# As in larkwire-edge.service. The witness holds what the edge has seen committed. Never restore it with a ledger.
ENV LARKWIRE_LOG_FORMAT=json MIMALLOC_ALLOW_THP=1 LARKWIRE_WITNESS=/var/lib/larkwire-witness HOME=/var/lib/larkwire
VOLUME ["/var/lib/larkwire", "/var/lib/larkwire-witness"]
USER 10001:10001
EXPOSE 8443/udp 8443/tcp 9464/tcp

# No shell or init may stand before it: as the first process it outlasts take-overs, and passes signals on.
ENTRYPOINT ["larkwire", "edge"]
CMD ["--config", "/etc/larkwire/edge.toml"]
