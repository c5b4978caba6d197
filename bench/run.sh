#!/usr/bin/env bash
# Installs the peers, builds every stack and runs the comparison. For its flags: bench/run.sh --help
#
# It needs Debian 12 or later. The peers go in bench/target/peers. quiche's build needs cmake and libclang,
# which are installed system-wide if they are missing.
#
# `bench/run.sh --pack DIR` runs nothing. It copies the programs to DIR, where DIR/run takes the same flags on any
# machine like this one, with no compiler or network.
#
# The baseline is built from the repository's history. Where there is none, pass --baseline PROGRAM.
set -euo pipefail

root=$(realpath "$(dirname "$0")/..")
peers=$root/bench/target/peers
programs=(--larkwire "$root/target/release/larkwire")

install_quiche_tools() {
    command -v cmake >/dev/null && dpkg -s libclang-dev &>/dev/null && return
    local apt=(apt-get -qq -o DPkg::Lock::Timeout=300)
    ((EUID == 0)) || apt=(sudo "${apt[@]}")
    "${apt[@]}" update && "${apt[@]}" install --yes --no-install-recommends cmake libclang-dev g++ make
}

# Debian 13's own nginx takes no early data over QUIC.
add_nginx() {
    SUITE=forky "$root/bench/debian13.sh" "$peers/nginx" nginx
    programs+=(--nginx "$peers/nginx/bin/nginx")
}

# conda-forge has a far newer Caddy than Debian.
add_caddy() {
    if [[ -x $peers/caddy/bin/caddy ]]; then
        :
    elif command -v micromamba >/dev/null; then
        micromamba create --yes --quiet --prefix "$peers/caddy" --channel conda-forge caddy
    else
        "$root/bench/debian13.sh" "$peers/caddy" caddy
    fi
    programs+=(--caddy "$peers/caddy/bin/caddy")
}

add_baseline() {
    local commit=393f68ae04b8eb89365eeb80be6e5e30251b2716
    if [[ ! -e $root/.git ]] || ! git -C "$root" cat-file -e "$commit" 2>/dev/null; then
        echo "This checkout lacks the baseline's commit, $commit. To compare with it, pass --baseline PROGRAM." >&2
        return
    fi
    local dir=$peers/baseline-$commit
    if [[ ! -x $dir/larkwire ]]; then
        mkdir -p "$dir/source"
        git -C "$root" archive "$commit" | tar -x -C "$dir/source"
        build "$dir/source" --package larkwire-cli
        mv "$dir/source/target/release/larkwire" "$dir/"
        rm -r "$dir/source"
    fi
    baseline=$dir/larkwire
    programs+=(--baseline "$baseline")
}

pack() {
    mkdir -p "$1"
    install --strip "$root/target/release/larkwire" "$root"/bench/target/release/{compare,quiche-peer,tquic-peer} "$1/"
    rm -rf "$1"/{nginx,caddy,baseline}
    [[ -z ${baseline:-} ]] || install --strip "$baseline" "$1/baseline"
    cp -a "$peers"/{nginx,caddy} "$1/"
    cat >"$1/run" <<'END'
#!/usr/bin/env bash
dir=$(dirname "$(realpath "$0")")
ulimit -n "$(ulimit -Hn)"
[[ ! -e $dir/baseline || " $* " == *" --baseline"[\ =]* ]] || set -- --baseline "$dir/baseline" "$@"
exec "$dir/compare" run --larkwire "$dir/larkwire" --quiche "$dir/quiche-peer" --tquic "$dir/tquic-peer" \
    --nginx "$dir/nginx/bin/nginx" --caddy "$dir/caddy/bin/caddy" "$@"
END
    chmod +x "$1/run"
}

build() {
    cargo build --release --manifest-path "$1/Cargo.toml" --target-dir "$1/target" "${@:2}"
}

build "$root" --package larkwire-cli --features saved-tickets
install_quiche_tools >&2
build "$root/bench" --workspace
programs+=(--quiche "$root/bench/target/release/quiche-peer" --tquic "$root/bench/target/release/tquic-peer")
add_nginx >&2
add_caddy >&2
if [[ ${1:-} == --pack ]]; then
    add_baseline
    pack "${2:?--pack needs a folder}"
    exit
fi
if [[ " $* " != *" --baseline"[\ =]* && ($* != *--stacks* || $* == *baseline*) ]]; then
    add_baseline
fi

"$peers/nginx/bin/nginx" -v
echo "caddy version: $("$peers/caddy/bin/caddy" version)" >&2
# Each of the peers' phones has a socket.
ulimit -n "$(ulimit -Hn)"
exec "$root/bench/target/release/compare" run "${programs[@]}" "$@"
