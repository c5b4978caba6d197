#!/usr/bin/env bash
# machine.sh FOLDER STATE starts a systemd of its own over overlaid folders, as one machine of upgrade.py's fleet.
# Its changes go to the empty FOLDER, and STATE is its /var/lib/larkwire. It shares the caller's network, and needs root.
set -euo pipefail

if [ $$ != 1 ]; then
    group=$(findmnt --first-only --noheadings --output TARGET --types cgroup2)$(sed -n 's/^0:://p' /proc/self/cgroup)
    group=$(mktemp -d "$group/larkwire-machine-XXXXXX")
    trap 'find "$group" -depth -type d -delete' EXIT
    (
        echo $BASHPID >"$group/cgroup.procs"
        exec unshare --mount --pid --cgroup --ipc --uts --kill-child --mount-proc "$0" "$@"
    )
    exit
fi

mount -t tmpfs tmpfs "$1"
for folder in etc usr var; do
    mkdir "$1/$folder" "$1/$folder.work"
    mount -t overlay overlay -o "lowerdir=/$folder,upperdir=$1/$folder,workdir=$1/$folder.work" /$folder
done
mkdir -p /var/lib/larkwire
mount --bind "$2" /var/lib/larkwire
mount -t tmpfs tmpfs /run
mount -t sysfs -o ro sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount --bind -o ro /proc/sys /proc/sys
# None of the real machine's units is started.
rm -r /etc/systemd/system/* /usr/lib/systemd/system/* /usr/lib/systemd/system-generators
for target in default sysinit basic multi-user; do
    echo '[Unit]' >/usr/lib/systemd/system/$target.target
done
rm -f /usr/sbin/policy-rc.d
export PATH=/usr/sbin:/usr/bin
container=other exec /usr/lib/systemd/systemd --log-target=console --show-status=no
