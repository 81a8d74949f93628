# shellcheck shell=bash disable=SC2034
# Sourced by create.sh and export.sh, whose arguments are TUVALO_BINARY and OUTPUT.tar.xz. It runs nodes in a temporary directory.
set -euo pipefail
tuvalo=$(realpath "$1")
output=$(realpath "$2")
directory=$(mktemp -d)
cd "$directory"
export TUVALO_COORDINATOR=http://127.0.0.1:18400
declare -A pids ports=([coordinator-0]=18400 [origin-0]=18410 [relay-0]=18420
	[archive-0]=18430 [archive-1]=18440 [archive-2]=18450 [archive-3]=18460)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; rm -rf "$directory"' EXIT

get_path() { curl --silent --fail --location "$TUVALO_COORDINATOR$1"; }
wait_for_path() { until get_path "$1" | jq --exit-status "$2" >/dev/null; do sleep 0.2; done; }
wait_for_replication() { sleep 3 && wait_for_path /v1/status '.replication.under_replicated_matches == 0'; }
start_node() {
	local port=${ports[$1]}
	"$tuvalo" "${1%-*}" --id "$1" --data-dir "$1" --coordinators http://127.0.0.1:18401 --public-listen "127.0.0.1:$port" \
		--internal-listen "127.0.0.1:$((port + 1))" --admin-listen "127.0.0.1:$((port + 2))" "${@:2}" 2>>"$1.log" &
	pids[$1]=$!
}
start_nodes() {
	for node; do start_node "$node"; done
	for node; do until curl --silent --fail "http://127.0.0.1:$((ports[$node] + 2))/readyz"; do sleep 0.1; done; done
}
kill_processes() { for name; do kill -KILL "${pids[$name]}" && wait "${pids[$name]}" || true; done; }
