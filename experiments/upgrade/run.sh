#!/bin/bash
# Usage: run.sh OLD_TUVALO NEW_TUVALO rolling|stopped credentials|plain
#
# Runs an upgrade procedure of docs/upgrading.md on a local cluster under load, from the repository's root.
# It uses ports 17000 to 17299 on loopback, needs curl and jq, and fails if a frame, a record or a command is lost.
# See journal/decisions/upgrade.md.
# The rolling procedure needs two programs of the same cluster version.
set -Eeuo pipefail
old=$(realpath "$1") new=$(realpath "$2") procedure=$3 security=$4
match_count=${MATCH_COUNT:-10} viewer_pair_count=${VIEWER_PAIR_COUNT:-5}
directory=$(mktemp -d)
fixtures=$(realpath "$(dirname "$0")/fixtures.sh")
go build -o "$directory/verify-acks" ./experiments/verify-acks
cd "$directory"
echo "Logs are in $directory"
trap 'kill -KILL $(jobs -p) 2>/dev/null || true' EXIT
trap 'echo "Failed: $BASH_COMMAND" >&2' ERR

nodes=(archive-{0..2} origin-{0..1} relay-{0..2} coordinator-{0..2}) # in the order of the upgrade
scheme=http
if [[ $security == credentials ]]; then
	scheme=https
	"$old" credentials --hosts 127.0.0.1 >/dev/null
	TUVALO_TOKEN=$("$old" token --scope admin --match '*')
	export TUVALO_TOKEN TUVALO_CA=tuvalo-credentials/ca.crt
fi
export TUVALO_COORDINATOR=$scheme://127.0.0.1:17008,$scheme://127.0.0.1:17009,$scheme://127.0.0.1:17010
export TUVALO_COORDINATORS=${TUVALO_COORDINATOR//:170/:171}
export TUVALO_ABANDON_TIMEOUT=10s TUVALO_STALLING_PERCENT=0 # all nodes share one host
declare -A node_pids
# shellcheck source=fixtures.sh
source "$fixtures"

start_node() {
	local program=$1 index=$2 id=${nodes[$2]} credentials=
	[[ $security == plain ]] || credentials=tuvalo-credentials/${id%-*}
	"$program" "${id%-*}" --id "$id" --credentials="$credentials" --public-listen "127.0.0.1:$((17000 + index))" \
		--internal-listen "127.0.0.1:$((17100 + index))" --admin-listen "127.0.0.1:$((17200 + index))" 2>>"$id.log" &
	node_pids[$id]=$!
}

stop_node() {
	kill "${node_pids[$1]}"
	wait "${node_pids[$1]}"
}

# wait_for_cluster PROGRAM [PATTERN] waits until every node is ready, by itself and in the status, which also matches PATTERN.
wait_for_cluster() {
	local deadline=$((SECONDS + 60))
	until "$1" status >status.txt 2>&1 && [[ $(grep -c ' ready ' status.txt) == "${#nodes[@]}" ]] &&
		grep -q 'quorum: yes' status.txt && grep -q "${2:-.}" status.txt &&
		curl --silent --fail --fail-early "http://127.0.0.1:[17200-$((17199 + ${#nodes[@]}))]/readyz" >/dev/null; do
		((SECONDS < deadline)) || { cat status.txt && return 1; }
		sleep 0.2
	done
}

# check_clients publishes and replays a new match with the old program.
check_clients() {
	"$old" publish --match "$1" --duration 1s --ack-log "$1.acks" >>commands.log 2>&1
	"$old" replay --match "$1" --output - 2>>commands.log >/dev/null
	check_recording "$old" finished
}

for index in "${!nodes[@]}"; do start_node "$old" "$index"; done
wait_for_cluster "$old"
create_fixtures

# Viewers wait for scheduled matches, so each must get every frame. The last match starts after the upgrade.
publisher_pids=() viewer_pids=() matches=() publish_flags=(--keep-open)
for ((index = 0; index < match_count; index++)); do matches+=("live-$index"); done
if [[ $procedure == rolling ]]; then
	publish_flags=()
	for match in "${matches[@]}" later; do
		"$old" schedule --match "$match" >>commands.log
		for ((index = 0; index < 2 * viewer_pair_count; index++)); do
			programs=("$old" "$new")
			"${programs[index % 2]}" watch --match "$match" --wait >"$match.$index.viewer" 2>"$match.$index.log" &
			viewer_pids+=($!)
		done
	done
	sleep 3
fi
for match in "${matches[@]}"; do
	"$old" publish --match "$match" --ack-log "$match.acks" "${publish_flags[@]}" >"$match.publisher" 2>&1 &
	publisher_pids+=($!)
done
sleep 5

replicated='nder-replicated matches: 0'
wait_for_cluster "$old" "$replicated"
if [[ $procedure == rolling ]]; then
	for index in "${!nodes[@]}"; do
		started_at=$SECONDS
		stop_node "${nodes[index]}"
		start_node "$new" "$index"
		sleep 1 # until the status is that of the new process
		wait_for_cluster "$new" "$replicated"
		echo "${nodes[index]} is upgraded and ready after $((SECONDS - started_at)) s"
		check_clients "after-${nodes[index]}"
	done
else
	kill -INT "${publisher_pids[@]}"
	for pid in "${publisher_pids[@]}"; do wait "$pid"; done
	publisher_pids=()
	for id in "${nodes[@]}"; do stop_node "$id"; done
	[[ $security == plain ]] || "$new" credentials >>commands.log
	for index in "${!nodes[@]}"; do start_node "$new" "$index"; done
	wait_for_cluster "$new" "$replicated"
	"$old" publish --match live-0 --duration 1s --ack-log live-0.continued >>commands.log 2>&1
	cat live-0.continued >>live-0.acks
fi
"$new" publish --match later --duration 3s --ack-log later.acks >later.publisher 2>&1
((${#publisher_pids[@]} == 0)) || kill -INT "${publisher_pids[@]}"
for pid in "${publisher_pids[@]}" "${viewer_pids[@]}"; do wait "$pid"; done
check_fixtures
check_old_commands
./verify-acks ./*.acks
restore_old_backup
check_fixtures
continue_fixtures
./verify-acks ./*.acks
"$new" status | sed -n '1,2p;/^Nodes/,$p'

shopt -s nullglob
missed_count=0 received_count=0
for summary in ./*.viewer; do
	match=${summary#./}
	published=$(grep -oP 'published \K\d+' "${match%%.*}.publisher")
	received=$(grep -oP 'total: \K\d+' "$summary")
	((received == published)) || echo "$summary has $received of $published frames"
	missed_count=$((missed_count + published - received)) received_count=$((received_count + received))
done
echo "${#viewer_pids[@]} viewers received $received_count frames and missed $missed_count"
((missed_count == 0))
