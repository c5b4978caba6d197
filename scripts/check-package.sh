#!/usr/bin/env bash
# scripts/check-package.sh PACKAGE OLD_PACKAGE installs the first, follows the manual up to a first answer, and reloads,
# upgrades and purges it. It then upgrades a running edge from the second, which is that of 0.5.0.
# It needs root. A systemd of its own runs in namespaces, over overlaid folders, so the machine is left as it was.
set -euo pipefail
package=$(realpath "$1")
old_package=$(realpath "${2:?usage: check-package.sh PACKAGE OLD_PACKAGE}")
script=$(realpath "$0")

enter() {
    work=$(mktemp -d)
    group=$(findmnt --first-only --noheadings --output TARGET --types cgroup2)$(sed -n 's/^0:://p' /proc/self/cgroup)/larkwire-check-$$
    mkdir "$group"
    trap 'rmdir "$work"; find "$group" -depth -type d -delete' EXIT
    (
        echo $BASHPID >"$group/cgroup.procs"
        exec timeout --signal KILL 600 unshare --mount --net --pid --cgroup --ipc --uts --kill-child --mount-proc \
            "$script" "$package" "$old_package" boot "$work"
    )
}

boot() {
    [ $$ = 1 ]
    mount -t tmpfs tmpfs "$1"
    for folder in etc usr var; do
        mkdir "$1/$folder" "$1/$folder.work"
        mount -t overlay overlay -o "lowerdir=/$folder,upperdir=$1/$folder,workdir=$1/$folder.work" /$folder
    done
    mount -t tmpfs tmpfs /run
    mount -t sysfs -o ro sysfs /sys
    mount -t cgroup2 cgroup2 /sys/fs/cgroup
    mount --bind -o ro /proc/sys /proc/sys
    ip link set lo up
    # None of the machine's units is started.
    rm -r /etc/systemd/system/* /usr/lib/systemd/system/* /usr/lib/systemd/system-generators
    for target in default sysinit basic multi-user; do
        echo '[Unit]' >/usr/lib/systemd/system/$target.target
    done
    rm -f /usr/sbin/policy-rc.d
    export PATH=/usr/sbin:/usr/bin
    {
        until systemctl is-active --quiet default.target 2>/dev/null; do sleep 0.1; done
        "$script" "$package" "$old_package" check && status=0 || status=1
        [ $status = 0 ] || cat /run/edge.log
        systemctl exit --force $status
    } &
    container=other exec /usr/lib/systemd/systemd --log-target=null --show-status=no
}

edges() { pgrep --uid larkwire; }

# Waits until one edge is left, which is not process $1.
is_replaced() {
    until left=$(edges) && [[ $left =~ ^[0-9]+$ && $left != "$1" ]]; do sleep 0.1; done
    until systemctl is-active --quiet larkwire-edge; do sleep 0.1; done
}

is_ready() { until curl --silent --fail --max-time 1 --noproxy '*' http://127.0.0.1:9464/ready >/dev/null; do sleep 0.1; done; }

answers() { [ "$(larkwire request https://localhost/bytes/8 --ca cert.pem -d ride)" = /bytes/8 ]; }

main() { systemctl show --value --property MainPID larkwire-edge; }

pay() {
    curl --silent --show-error --fail --noproxy '*' --cacert cert.pem https://localhost/bytes/8 --data fare \
        --header 'authorization: Bearer ann' --header "idempotency-key: $(openssl rand -hex 16)" >/dev/null
}

# Prints the edge's verdict on one payment, however often it is sent.
pay_again() {
    curl --silent --show-error --fail --noproxy '*' --cacert cert.pem https://localhost/bytes/8 --data fare \
        --header 'authorization: Bearer ann' --header 'idempotency-key: paid-before-the-upgrade' \
        --output /dev/null --write-out '%header{larkwire-verdict}'
}

# A link may also lead to the source, which no package holds.
check_manual() {
    local page link
    diff --recursive "$(dirname "$script")/../docs" /usr/share/doc/larkwire/docs
    cd /usr/share/doc/larkwire
    for page in $(find . -name '*.md'); do
        for link in $(grep --only-matching --perl-regexp '\]\(\K(?!https?:)[^)#]+' "$page"); do
            link=$(realpath --canonicalize-missing --relative-to . "$(dirname "$page")/$link")
            [[ -e $link || $link =~ ^(\.ci|bench|checks|crates|deploy|examples|journal|scripts)/ ]] ||
                { echo "the link from $page to $link leads nowhere" && false; }
        done
    done
}

check_upgrade() {
    echo "an edge of 0.5.0 serves until it is restarted, and its payments are then replayed"
    rm -r /var/lib/larkwire /var/lib/larkwire-witness
    kill "$backend"
    wait "$backend" || true
    dpkg --install "$old_package"
    [ "$(larkwire --version)" = "larkwire 0.5.0" ]
    install -m 640 -g larkwire /usr/share/larkwire/edge.toml .
    sed -i 's/^# ledger =/ledger =/' edge.toml
    exec 3< <(larkwire backend --listen 127.0.0.1:8080)
    read -r <&3
    systemctl enable --now larkwire-edge
    is_ready
    verdict=$(pay_again)
    [ "$verdict" != replayed ]
    edge=$(edges)
    dpkg --install "$package"
    [ "$(edges)" = "$edge" ]
    answers
    systemctl kill larkwire-edge
    is_replaced "$edge"
    is_ready
    [ "$(readlink "/proc/$(edges)/exe")" = /usr/bin/larkwire ]
    [ "$(pay_again)" = replayed ]
    answers
}

check() {
    [ "$(findmnt --noheadings --output FSTYPE /etc)" = overlay ]
    # A small system may be set to leave manuals out.
    dpkg --path-include '/usr/share/doc/*' --install "$package"
    check_manual
    systemd-analyze verify larkwire-edge.service
    mkdir /etc/systemd/system/larkwire-edge.service.d
    printf '[Service]\nStandardOutput=append:/run/edge.log\n' >/etc/systemd/system/larkwire-edge.service.d/log.conf
    systemctl daemon-reload
    cd /etc/larkwire
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost \
        -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE -keyout /run/key.pem -out /run/cert.pem 2>/dev/null
    install -m 640 -g larkwire /usr/share/larkwire/edge.toml /run/cert.pem /run/key.pem .
    sed -i 's/^# ledger =/ledger =/' edge.toml
    exec 3< <(larkwire backend --listen 127.0.0.1:8080 --payment-ms 20000)
    backend=$!
    read -r <&3
    systemctl enable --now larkwire-edge
    is_ready
    while [ ! -e /run/enough ]; do answers; done &
    load=$!

    echo "a reload keeps the process, unless a setting needs a new one"
    edge=$(edges)
    systemctl reload larkwire-edge
    [ "$(edges)" = "$edge" ]
    sed -i '1i workers = 0' edge.toml
    if systemctl reload larkwire-edge 2>/dev/null; then false; fi
    sed -i '1c workers = 3' edge.toml
    systemctl reload larkwire-edge
    is_replaced "$edge"

    echo "an upgrade takes over, and leaves the old edge running if it cannot"
    for _ in 1 2; do
        edge=$(edges)
        dpkg --install "$package"
        is_replaced "$edge"
    done
    edge=$(edges)
    echo LARKWIRE_LEDGER=/var/lib/larkwire/another.db >edge.env
    dpkg --install "$package"
    [ "$(edges)" = "$edge" ]
    rm edge.env
    touch /run/enough
    wait $load
    [ "$(systemctl show --value --property NRestarts larkwire-edge)" = 0 ]

    echo "an edge that took over is restarted after a crash"
    kill -KILL "$edge"
    is_replaced "$edge"
    is_ready
    answers

    workers=3
    for signal in KILL STOP; do
        echo "a new edge that gets SIG$signal is replaced while the old one finishes a payment"
        old=$(main)
        pay &
        payment=$!
        sleep 1
        sed -i "1c workers = $((++workers))" edge.toml
        systemctl reload larkwire-edge
        kill -$signal "$(main)"
        SECONDS=0
        sleep 1
        is_ready
        [ $SECONDS -lt 10 ]
        kill -0 "$old"
        answers
        wait $payment
        is_replaced "$old"
    done

    echo "a stop ends both edges, and lets the old one finish"
    pay &
    payment=$!
    sleep 1
    sed -i '1c workers = 2' edge.toml
    systemctl reload larkwire-edge
    systemctl stop larkwire-edge
    wait $payment
    if edges; then false; fi
    systemctl start larkwire-edge
    answers

    dpkg --purge larkwire
    if edges; then false; fi
    [ ! -e /usr/bin/larkwire ]
    # Without its ledger, an edge that is installed again would run old payments anew.
    [ -s /var/lib/larkwire/ledger.db ]
    [ -n "$(ls /var/lib/larkwire-witness)" ]

    check_upgrade
    echo "the package passed"
}

"${3:-enter}" "${4:-}"
