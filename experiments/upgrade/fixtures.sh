# shellcheck shell=bash disable=SC2154
# For run.sh: matches that the old program writes in every state, and their checks after the upgrade.

recorded_fixtures=(finished two-epochs interrupted kept)
deleted_fixtures=(deleted deleted-after-backup)

run_old() { "$old" "$@" >>commands.log 2>&1; }

call_api() { curl --silent --show-error --location ${TUVALO_CA:+--cacert "$TUVALO_CA" --oauth2-bearer "$TUVALO_TOKEN"} "$@"; }

describe_match() {
	call_api "${TUVALO_COORDINATOR%%,*}/v1/matches/$1" | jq '{code, state, abandoned, epoch, title, starts_at, started_at, ended_at, duration_us, kept}'
}

# publish_fixture MATCH FLAG... publishes one epoch of 2 s with the old program.
publish_fixture() {
	run_old publish --match "$1" --duration 2s --ack-log "$1.epoch" "${@:2}"
	cat "$1.epoch" >>"$1.acks"
}

create_fixtures() {
	publish_fixture interrupted --keep-open
	for match in scheduled kept; do run_old schedule --match "$match" --title "Título $match" --starts-at 2030-01-01T19:00:00Z; done
	publish_fixture two-epochs --keep-open
	for match in finished kept two-epochs "${deleted_fixtures[@]}"; do publish_fixture "$match"; done
	run_old keep --match kept
	run_old delete --match deleted
	run_old backup --output old-backup.gz
	run_old delete --match deleted-after-backup
	rm deleted*.acks
	until describe_match interrupted | jq --exit-status .duration_us >/dev/null; do sleep 1; done
	for match in "${recorded_fixtures[@]}" scheduled; do describe_match "$match" >"$match.json"; done
	for match in "${recorded_fixtures[@]}"; do run_old replay --match "$match" --output "$match.h264"; done
	signed_url=$(call_api "${TUVALO_COORDINATOR%%,*}/v1/matches/finished/replay-ticket" | jq --raw-output '.urls[0]')
}

# check_recording PROGRAM MATCH
check_recording() { "$1" replay --match "$2" --output - 2>>commands.log | cmp - "$2.h264"; }

check_fixtures() {
	for match in "${recorded_fixtures[@]}" scheduled; do describe_match "$match" | diff "$match.json" -; done
	for match in "${recorded_fixtures[@]}"; do
		check_recording "$old" "$match"
		check_recording "$new" "$match"
	done
	call_api "${signed_url%/}/recording" | cmp - finished.h264
	for match in "${deleted_fixtures[@]}"; do
		describe_match "$match" | jq --exit-status '.state == "deleted" or .code == "unknown_match"' >/dev/null
		call_api "${TUVALO_COORDINATOR%%,*}/v1/matches/$match/replay" | jq --exit-status '.code == "unknown_match"' >/dev/null
	done
	echo "The old matches are unchanged"
}

check_old_commands() {
	run_old schedule --match commands
	"$old" watch --match commands --wait >commands.watch 2>>commands.log &
	local viewer_pid=$!
	sleep 1
	publish_fixture commands --keep-open
	run_old end --match commands
	wait "$viewer_pid"
	grep -q "total: $(grep -c '"frame"' commands.acks) " commands.watch
	rm commands.acks
	run_old replay --match commands --from 1s --output commands.mp4
	run_old keep --match commands
	run_old keep --match commands --cancel
	run_old delete --match commands
	"$new" publish --match tracks --duration 2s --audio-kbps 48 --temporal-layers 3 >>commands.log 2>&1
	run_old replay --match tracks --output tracks.mp4
	run_old status
	run_old backup --output old-program-backup.gz
	run_old restore --input old-program-backup.gz
	run_old drain --node relay-0
	run_old remove-node --node relay-0
	start_node "$new" 5
	wait_for_cluster "$new" "$replicated"
	echo "The old program's commands work"
}

# restore_old_backup erases the data of all coordinators first.
restore_old_backup() {
	for index in 8 9 10; do
		kill -KILL "${node_pids[${nodes[index]}]}"
		wait "${node_pids[${nodes[index]}]}" 2>/dev/null || rm -r "tuvalo-data/${nodes[index]}"
	done
	for index in 8 9 10; do start_node "$new" "$index"; done
	until "$new" status 2>&1 | grep 'quorum: yes' >/dev/null; do sleep 1; done
	"$new" restore --input old-backup.gz
	wait_for_cluster "$new" "$replicated"
}

continue_fixtures() {
	publish_fixture interrupted
	publish_fixture scheduled
	run_old delete --match kept
	rm kept.acks
}
