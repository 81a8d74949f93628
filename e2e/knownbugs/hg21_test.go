//go:build knownbugs

package knownbugs

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// encodeVP9Tags returns 30 keyframes as tags of enhanced FLV, which ffmpeg 5 cannot write.
func encodeVP9Tags(t *testing.T, startMillis uint32) (tags []byte) {
	const ivfHeaderSize, videoTagType, streamID, keyframePrefix = 32 + 12, 9, "\x00\x00\x00", "\x91vp09"
	body := keyframePrefix + string(mediatest.EncodePattern(t, 1, "-c:v libvpx-vp9 -f ivf")[ivfHeaderSize:])
	for index := range uint32(30) {
		tag := binary.BigEndian.AppendUint32(nil, videoTagType<<24|uint32(len(body)))
		tag = binary.BigEndian.AppendUint32(tag, (startMillis+33*index)<<8)
		tag = append(tag, streamID+body...)
		tags = binary.BigEndian.AppendUint32(append(tags, tag...), uint32(len(tag)))
	}
	return tags
}

func TestKnownBugHG21CodecChangeDuringAnOutageStopsTheVideo(t *testing.T) {
	RunIsolated(t, func() {
		const warning = "cannot start the next epoch"
		first, second := mediatest.EncodePattern(t, 90, "-c:v libx264 -bf 0 -g 15 -f flv"), encodeVP9Tags(t, 3000)
		path := filepath.Join(t.TempDir(), "pipe")
		testenv.RequireNoError(t, syscall.Mkfifo(path, 0o600))
		pipe := testenv.Must(os.OpenFile(path, os.O_RDWR, 0))(t)
		defer pipe.Close()
		outage := make(chan struct{})
		go func() {
			_, _ = pipe.Write(first)
			<-outage
			_, _ = pipe.Write(second)
		}()
		c := testcluster.Start(t, localcluster.Spec{Archives: 3})
		c.StartMatch(t, "final", "--input="+path)
		waitForLogLine := func(pattern string) (line string) {
			testenv.WaitUntil(t, testcluster.Timeout, func() error {
				if line = regexp.MustCompile(pattern).FindString(c.ReadLogs(t)["publish-final.log"]); line == "" {
					return fmt.Errorf("the publisher's log lacks %q", pattern)
				}
				return nil
			})
			return line
		}
		waitForLogLine("epoch 1:")
		c.FindNode("coordinator-0").Kill()
		close(outage)
		var failures []string
		if waitForLogLine("epoch 2:|"+warning) == warning {
			failures = append(failures, warning)
		}
		knownbug.Bug{ID: "HG21", Symptom: warning}.ExpectFailures(t, failures)
	})
}
