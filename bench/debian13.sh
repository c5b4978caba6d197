#!/usr/bin/env bash
# Unpacks Debian 13 packages into a folder of their own, without root and without touching the system.
#
#     bench/debian13.sh DIR PACKAGE...
#
# Each of their programs then starts as DIR/bin/NAME, on Debian 13's own C library. The folder can be moved.
# With SUITE=trixie-backports, the packages come from there.
# It needs apt and Debian's archive keys (debian-archive-keyring). DEBIAN_MIRROR overrides apt's mirror.
set -euo pipefail

dir=$(realpath -m "$1")
shift
wanted="${SUITE:+$SUITE: }$*"
[[ $(cat "$dir/packages" 2>/dev/null) == "$wanted" ]] && exit

# shellcheck disable=SC2016 # apt expands these, not the shell.
mirror=${DEBIAN_MIRROR:-$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -m1 '/debian/$' || true)}
[[ -n $mirror ]] || { echo "apt has no Debian mirror here: set DEBIAN_MIRROR" >&2; exit 1; }

mkdir -p "$dir"/{apt/{lists,archives}/partial,root,bin}
touch "$dir/apt/status"
for suite in trixie ${SUITE:-}; do
    echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main"
done >"$dir/apt/sources.list"
apt=(apt-get -qq -o "Dir::State=$dir/apt" -o "Dir::State::status=$dir/apt/status" -o "Dir::Cache=$dir/apt"
    -o "Dir::Etc::SourceList=$dir/apt/sources.list" -o Dir::Etc::SourceParts=- -o Acquire::Languages=none
    -o "APT::Sandbox::User=$(id -un)" -o APT::Update::Post-Invoke::= -o Acquire::Retries=3)
"${apt[@]}" update
"${apt[@]}" install --download-only --no-install-recommends --target-release "${SUITE:-trixie}" --yes libc6 "$@"
for package in "$dir"/apt/archives/*.deb; do
    dpkg-deb --extract "$package" "$dir/root"
done

libraries=$(echo "$dir"/root/usr/lib/*-linux-gnu)
loader=$(echo "$libraries"/ld-linux-*)
for package in "$@"; do
    for program in $(dpkg-deb --fsys-tarfile "$dir/apt/archives/${package}"_*.deb | tar -t | grep -E '/s?bin/.+'); do
        # shellcheck disable=SC2016 # The script that is written expands these.
        printf '#!/usr/bin/env bash\ndir=$(dirname "$(realpath "$0")")/..\nexec "$dir"%q --library-path "$dir"%q "$dir"%q "$@"\n' \
            "${loader#"$dir"}" "${libraries#"$dir"}" "/root/$program" >"$dir/bin/${program##*/}"
        chmod +x "$dir/bin/${program##*/}"
    done
done
rm -r "$dir/apt"
echo "$wanted" >"$dir/packages"
