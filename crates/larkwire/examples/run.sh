#!/usr/bin/env bash
# Runs every example in the workspace, and checks what it does. Arguments go to cargo.
set -euo pipefail
cd "$(dirname "$0")/../../.."
cargo build -q --examples "$@"
examples=${CARGO_TARGET_DIR:-target}/debug/examples

root_pem=$(mktemp)
exec 3< <(exec "$examples/axum_server" 127.0.0.1:0 "$root_pem")
trap 'kill $!; rm "$root_pem"' EXIT
read -r _ _ address <&3
"$examples/client" "https://localhost:${address##*:}/hello/you" "$root_pem" | grep -x 'Hello, you'

"$examples/payment"
"$examples/grpc"
