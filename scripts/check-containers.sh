#!/usr/bin/env bash
# scripts/check-containers.sh PROGRAM checks deploy/kubernetes.yml and deploy/Dockerfile as far as is possible with no engine.
# It validates the manifest, and runs the program in namespaces with the user, settings, mounts and limits of its pod.
# It needs root, and kubernetes-validate from PyPI.
set -euo pipefail
program=$(realpath "$1")
script=$(realpath "$0")
deploy=$(dirname "$script")/../deploy

enter() {
    kubernetes-validate --strict "$deploy/kubernetes.yml"
    work=$(mktemp -d)
    trap 'rmdir "$work"' EXIT
    timeout --signal KILL 120 unshare --mount --net --pid --kill-child --mount-proc "$script" "$program" check "$work"
}

# It has the program and its C libraries, and what the manifest mounts, with the owners and modes that fsGroup gives.
make_root() {
    mkdir -p root/{dev,proc,tmp,usr/bin,etc/larkwire,var/tmp,var/lib/larkwire-witness}
    install "$program" root/usr/bin/larkwire
    ldd "$program" | grep --only-matching '/[^ ]*' | while read -r library; do
        # debian:bookworm-slim has these, and no OpenSSL or SQLite to link with.
        [[ $library =~ /(ld-linux[^/]*|libc|libm|libgcc_s|libstdc\+\+)\.so ]] || { echo "the image lacks $library" && false; }
        install -D "$library" "root$library"
    done
    install -D -m 644 /etc/ssl/certs/ca-certificates.crt root/etc/ssl/certs/ca-certificates.crt
    echo "127.0.0.1 api.default.svc.cluster.local" >root/etc/hosts

    local settings=root/etc/larkwire/..data
    mkdir -p $settings/{tls,secret}
    ln -s ..data/{edge.toml,tls,secret} root/etc/larkwire
    sed -n '/^  edge.toml: |/,/^---/s/^    //p' "$deploy/kubernetes.yml" >$settings/edge.toml
    head -c 32 /dev/urandom >$settings/secret/current
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -addext subjectAltName=DNS:localhost \
        -addext basicConstraints=CA:FALSE -keyout $settings/tls/tls.key -out $settings/tls/tls.crt 2>/dev/null
    chmod 644 $settings/tls/*

    mount --bind -o ro root root
    mount --rbind /dev root/dev
    for volume in var/tmp var/lib/larkwire-witness; do mount -t tmpfs -o gid=10001,mode=2775 tmpfs root/$volume; done
}

# A SQLite file stands in for the fleet's PostgreSQL.
start_pod() {
    # shellcheck disable=SC2046
    env -i PATH=/usr/bin $(sed -n 's/^ENV //p' "$deploy/Dockerfile") LARKWIRE_LEDGER=/var/tmp/ledger.db \
        setpriv --no-new-privs unshare --pid --kill-child --root root --mount-proc --setuid 10001 --setgid 10001 \
        larkwire edge --config /etc/larkwire/edge.toml &
    pod=$!
    until probe ready; do kill -0 $pod && sleep 0.1 || exit; done
    probe health
}

stop_pod() {
    kill "$(pgrep --parent $pod)"
    wait $pod
}

probe() { curl --silent --fail --max-time 1 --noproxy '*' "http://127.0.0.1:9464/$1" >/dev/null; }

# post PATH FLAG...
post() {
    curl --silent --show-error --fail --noproxy '*' --cacert $certificate --output /dev/null "https://localhost:8443$1" "${@:2}"
}

pay() {
    post /bytes/8 --data fare --header 'authorization: Bearer ann' --header 'idempotency-key: one-fare-for-one-ride' \
        --write-out '%header{larkwire-verdict}'
}

check() {
    mount -t tmpfs -o mode=755 tmpfs "$1"
    cd "$1"
    ip link set lo up
    make_root
    certificate=root/etc/larkwire/tls/tls.crt
    exec 3< <("$program" backend --listen 127.0.0.1:8080)
    read -r <&3

    start_pod
    [ "$("$program" request https://localhost:8443/bytes/8 --ca $certificate -d ride)" = /bytes/8 ]
    # A body of this size goes to a file.
    head -c 20000000 /dev/zero | post /bytes/8 --data-binary @-
    verdict=$(pay)
    [ "$verdict" != replayed ]
    stop_pod

    start_pod
    [ "$(pay)" = replayed ]
    stop_pod
    echo "the pod's edge passed"
}

"${2:-enter}" "${3:-}"
