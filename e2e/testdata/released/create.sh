#!/bin/bash
# Usage: create.sh TUVALO_BINARY OUTPUT.tar.gz
#
# Writes a fixture for TestReleasedDataOpensWhole: the data directory of `tuvalo up`, with that
# release's own answers under expected/. Add one for each release, and never replace one.
# Each fixture comes from the version of this script that was committed with it.
set -euo pipefail
tuvalo=$1
output=$(realpath "$2")
directory=$(mktemp -d)
export TUVALO_COORDINATOR=http://127.0.0.1:18473 TUVALO_ABANDON_TIMEOUT=3s TUVALO_BITRATE_KBPS=150

"$tuvalo" up --listen "${TUVALO_COORDINATOR#http://}" --data-dir "$directory" --matches 0 --relays 1 &
cluster_pid=$!
trap 'kill $cluster_pid 2>/dev/null || true; rm -rf "$directory"' EXIT
get_path() { curl --silent --fail "$TUVALO_COORDINATOR$1"; }
until get_path /readyz; do sleep 0.1; done

crash_encoder() { timeout --signal KILL 1 "$tuvalo" publish "$@" || true; }
crash_encoder --match abandoned --seed 1
crash_encoder --match epochs --seed 2
"$tuvalo" schedule --match ended --title 'Grand final'
"$tuvalo" publish --match ended --seed 3 --duration 1s
"$tuvalo" keep --match ended
"$tuvalo" schedule --match scheduled --title 'Next season' --starts-at 2027-03-01T19:00:00Z
"$tuvalo" publish --match deleted --seed 4 --duration 200ms
"$tuvalo" publish --match epochs --seed 5 --duration 1s
"$tuvalo" delete --match deleted
until get_path /v1/matches/abandoned | grep -q '"abandoned":true'; do sleep 0.1; done
sleep 3 # the archive nodes store tombstones in their next sweep, and the audit measures durations

mkdir "$directory/expected"
get_path '/v1/matches?state=all' >"$directory/expected/matches.json"
get_path '/v1/matches?state=scheduled' >"$directory/expected/scheduled.json"
for match in abandoned ended epochs; do
	"$tuvalo" replay --match $match --output "$directory/expected/$match"
done
kill $cluster_pid
wait $cluster_pid
cd "$directory"
tar --create --gzip --owner 0 --group 0 --file "$output" coordinator-0 archive-? expected
