//go:build linux

package main

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// runFFmpeg returns the standard output, or the error and the standard error. No argument may contain a space.
func runFFmpeg(format string, arguments ...any) string {
	command := exec.Command("ffmpeg", strings.Fields("-v error -nostdin "+fmt.Sprintf(format, arguments...))...)
	var errorOutput strings.Builder
	command.Stderr, command.SysProcAttr = &errorOutput, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.Output()
	if err != nil {
		return fmt.Sprintf("%v: %s", err, &errorOutput)
	}
	return string(output)
}

// hashTrack returns the number and the hash of the decoded pictures or the audio packets that options select in file.
func hashTrack(file, options string) string {
	const silentPacketSize = "4" // An export has silence until the first packet.
	var hashes []string
	for line := range strings.Lines(runFFmpeg("-i %s %s -f framemd5 -", file, options)) {
		if fields := strings.Split(line, ","); len(fields) > 5 && line[0] != '#' && strings.TrimSpace(fields[4]) != silentPacketSize {
			hashes = append(hashes, strings.TrimSpace(fields[5]))
		}
	}
	return fmt.Sprintf("%d frames, %x", len(hashes), sha256.Sum256(fmt.Append(nil, hashes)))
}

// startRTMPMatch sends H.264 with B-frames and AAC to the ingest node. finish ends the match, compares its export with the
// input, and records its replay as the encoder's frames, so that the checks of the viewers apply.
func (r *run) startRTMPMatch(match string, duration time.Duration) (finish func()) {
	input, export := filepath.Join(r.directory, "input.flv"), filepath.Join(r.directory, "export.mp4")
	r.expectFor("rtmp", "encoding", runFFmpeg("-f lavfi -i testsrc2=size=160x90:rate=30 -f lavfi -i sine=sample_rate=48000 -t %.0f "+
		"-c:v libx264 -preset veryfast -threads 1 -g 60 -b:v 300k -c:a aac %s", duration.Seconds(), input), "")
	output := make(chan string)
	encoder := &record.Encoder{Match: match, Epoch: 1, IsEndedOnRequest: true, Granted: time.Now()}
	go func() {
		output <- runFFmpeg("-re -i %s -c copy -f flv rtmp://%s:8080/live/%s?token=%s", input, r.Ingest.Address, match, r.SignToken("publish", match, time.Hour))
	}()
	r.waitUntil("state of "+match, "live", func() string { return r.describeMatch(match).State })
	started := time.Now()
	time.Sleep(time.Second)
	r.startViewers(r.ctx, match, defaultStream, audience{record.Fast: 8})
	return func() {
		r.expectFor("rtmp", "publication", <-output, "")
		encoder.EndSent = time.Now()
		r.expectFor("rtmp", "end", r.client.CallAPI(http.MethodPost, "/v1/matches/"+match+"/end", nil), "ok")
		r.expectFor("rtmp", "export", r.RunCommand("replay", "--match", match, "--output", export), "ok")
		for _, options := range []string{"-an -fps_mode passthrough", "-vn -c copy"} {
			r.expectFor("rtmp", "export with "+options, hashTrack(export, options), hashTrack(input, options))
		}
		for _, frame := range r.client.ReplayMatch(match, 0, 0).Frames {
			frame.Time = started.Add(time.Duration(frame.Timestamp) * time.Microsecond) // Within about 0.2 s.
			encoder.Frames = append(encoder.Frames, frame)
		}
		r.record.Update(func() { r.record.Encoders = append(r.record.Encoders, encoder) })
	}
}
