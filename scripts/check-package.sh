#!/usr/bin/env bash
# scripts/check-package.sh PACKAGE installs it, follows the manual up to a first answer, upgrades it and purges it.
# It needs root. The system's folders are overlaid in namespaces of its own, so the machine is left as it was.
set -euo pipefail
package=$(realpath "$1")
if [ $$ != 1 ]; then
    work=$(mktemp -d)
    trap 'rmdir "$work"' EXIT
    unshare --mount --net --pid --fork --mount-proc "$0" "$package" "$work"
    exit
fi

mount -t tmpfs tmpfs "$2"
for folder in etc usr var; do
    mkdir "$2/$folder" "$2/$folder.work"
    mount -t overlay overlay -o "lowerdir=/$folder,upperdir=$2/$folder,workdir=$2/$folder.work" /$folder
done
# Out of reach of the machine's systemd.
mount -t tmpfs tmpfs /run
ip link set lo up
PATH=/usr/sbin:/usr/bin

dpkg --install "$package"
systemd-analyze verify larkwire-edge.service
cd /etc/larkwire
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost \
    -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE -keyout /run/key.pem -out /run/cert.pem 2>/dev/null
install -m 640 -g larkwire /usr/share/larkwire/edge.toml /run/cert.pem /run/key.pem .

exec 3< <(larkwire backend --listen 127.0.0.1:8080)
read -r <&3

# The unit's command, with its user, its folder and its capability.
install -d -m 700 -o larkwire /var/lib/larkwire
read -ra command < <(sed -n 's/^ExecStart=//p' /usr/lib/systemd/system/larkwire-edge.service)
coproc setpriv --reuid larkwire --regid larkwire --clear-groups \
    --inh-caps +net_bind_service --ambient-caps +net_bind_service "${command[@]}"
edge=$COPROC_PID
read -r <&"${COPROC[0]}"
[ "$(larkwire request https://localhost/bytes/8 --ca cert.pem)" = /bytes/8 ]
kill $edge
wait $edge

dpkg --install "$package"
dpkg --purge larkwire
[ ! -e /usr/bin/larkwire ]
# Without its ledger, an edge that is installed again would run old payments anew.
[ -s /var/lib/larkwire/ledger.db ]
echo "the package passed"
