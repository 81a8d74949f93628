#!/bin/bash
# Usage: create.sh TUVALO_BINARY OUTPUT.tar.xz
#
# Writes a fixture for TestReleasedDataOpensWhole: the data directories of a coordinator and four archive nodes,
# with that release's own answers under expected/. Add one for each release, and never replace one.
# Each fixture comes from the version of this script that was committed with it. It needs ffmpeg, curl, jq and perl.
# shellcheck source=e2e/testdata/released/cluster.sh
. "$(dirname "$0")/cluster.sh"
start_encoder() {
	"$tuvalo" publish --match "$@" &
	pids[$1]=$!
}
crash_encoder() { timeout --signal KILL 1 "$tuvalo" publish "$@" || true; }
encode_video() { ffmpeg -v error -f lavfi -i "$1" -pix_fmt yuv420p -c:v libx264 -bf 0 "${@:2}"; }

start_node coordinator-0 --abandon-timeout 3s
start_nodes origin-0 relay-0 archive-{0,1,2}
encode_video testsrc=size=64x48:rate=30:duration=6 -g 15 short.mp4
encode_video color=size=16x16:rate=220:duration=70 -g 1100 fast.mp4

# Two disks are lost, and the third lacks the last frames.
start_encoder lost-tail --input short.mp4
wait_for_path /v1/matches/lost-tail '.state == "live"'
sleep 2
kill_processes archive-2
sleep 1
kill_processes lost-tail archive-{0,1}
rm -r archive-{0,1}
start_nodes archive-{0,1,2}
wait_for_replication

# No archive node runs for longer than an encoder buffers, and the origin loses its own buffer.
start_encoder gap-ended --input fast.mp4
start_encoder gap-interrupted --input fast.mp4
sleep 2
kill_processes archive-{0,1,2}
sleep 45
kill_processes origin-0
start_nodes origin-0 archive-{0,1,2}
sleep 10
kill_processes gap-interrupted
kill "${pids[gap-ended]}"
wait "${pids[gap-ended]}" || true

crash_encoder --match abandoned --bitrate-kbps 150 --seed 1
crash_encoder --match epochs --input short.mp4
crash_encoder --match epochs --input short.mp4
"$tuvalo" schedule --match ended --title 'Grand final'
"$tuvalo" publish --match ended --bitrate-kbps 150 --seed 3 --duration 1s
"$tuvalo" keep --match ended
"$tuvalo" schedule --match scheduled --title 'Next season' --starts-at 2027-03-01T19:00:00Z
"$tuvalo" publish --match deleted --bitrate-kbps 150 --seed 4 --duration 200ms
"$tuvalo" publish --match epochs --input short.mp4 --duration 1s
"$tuvalo" publish --match lost-frame --input short.mp4 --duration 2s
"$tuvalo" delete --match deleted
wait_for_path /v1/matches/abandoned .abandoned
wait_for_replication

# Every copy of one frame is damaged, which a replay then finds. The offsets are those of internal/archive/README.md.
for segment in archive-?/segments/*; do
	perl -0777 -e 'open(my $file, "+<:raw", $ARGV[0]); $_ = <$file>;
		while (/\x01..\0\0\0\x01\0\0\0\x14.{12}lost-frame@.{40}/gs) { seek($file, pos() - 1, 0); print $file "damage" }' "$segment"
done
"$tuvalo" replay --match lost-frame --output /dev/null || true
sleep 5

# The replacement has no further sweep, so it copies nothing.
start_node archive-3 --sweep-interval 1h
sleep 3
timeout 5 "$tuvalo" decommission --node archive-2 || true

mkdir expected
get_path '/v1/matches?state=all' >expected/matches.json
get_path '/v1/matches?state=scheduled' >expected/scheduled.json
get_path /v1/status >expected/status.json
for match in $(jq --raw-output '.matches[].match' expected/matches.json); do
	"$tuvalo" replay --match "$match" --output - >"expected/$match" || [[ $match == lost-* ]]
done
kill_processes archive-{2,3} origin-0 relay-0
kill "${pids[coordinator-0]}" "${pids[archive-0]}" "${pids[archive-1]}"
wait
tar --create --xz --owner 0 --group 0 --exclude ballast --file "$output" coordinator-0 archive-? expected
