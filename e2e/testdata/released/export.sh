#!/bin/bash
# Usage: export.sh TUVALO_BINARY exports.tar.xz
#
# Writes the frame streams, playlists and MP4 files that TUVALO_BINARY serves for every fixture, as RELEASE/MATCH.NAME.
# A request that fails leaves no file.
fixtures=$(realpath "$(dirname "$0")")
# shellcheck source=e2e/testdata/released/cluster.sh
. "$fixtures/cluster.sh"

for fixture in "$fixtures"/???????.tar.?z; do
	release=$(basename "${fixture%.tar.?z}")
	tar --extract --file "$fixture"
	start_node coordinator-0
	start_nodes relay-0 archive-?
	sleep 6
	mkdir -p "exports/$release"
	for match in $(jq --raw-output '.matches[].match' expected/matches.json); do
		url=$(get_path "/v1/matches/$match/replay-ticket" | jq --raw-output '.urls[0]')
		for name in replay media.m3u8 recording.mp4; do
			curl --silent --fail --output "exports/$release/$match.$name" "${url%/}/$name" || rm -f "exports/$release/$match.$name"
		done
	done
	kill_processes coordinator-0 relay-0 archive-?
	rm -r coordinator-0 archive-? expected
done
tar --create --xz --owner 0 --group 0 --file "$output" exports
