package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestWebMOfAFinishedMatchHasCuesAndRanges(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, Relays: 2})
	opus, silent := mediatest.EncodeVP8Clip(t, 3, mediatest.Opus), mediatest.EncodeVP8Clip(t, 3, mediatest.Sound{})
	publisher, pictures := saveClips(t, c, "final", opus, silent, insertPause(opus, 1800*time.Millisecond, time.Minute))
	address, liveURL := c.CoordinatorURLs()[0]+"/v1/matches/final/recording.webm", fetchReplayURLs(t, c, "final")[0]+"recording.webm"
	requirePictures(t, "-i "+address, pictures)
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	waitForBody(t, c, c.CoordinatorURLs()[0]+"/v1/matches/final", func(body string) bool { return strings.Contains(body, `"state":"ended"`) })
	urls := fetchReplayURLs(t, c, "final")
	waitForBody(t, c, urls[0]+"index.json", func(body string) bool { return strings.Contains(body, `"complete":true`) })

	_, header, content := fetchResource(t, c, urls[0]+"recording.webm")
	mediatest.RequireWebMCues(t, []byte(content), 9)
	requirePictures(t, "-i "+address, pictures)
	mediatest.RequireSync(t, "-i "+address, 6)
	requirePictures(t, "-i "+address+"?from=1200ms&to=1990ms", opus.Pictures[30:60])
	requirePictures(t, "-ss 1 -t 0.99 -i "+urls[0]+"recording.webm", opus.Pictures[30:60])

	// Another relay continues the download at any offset, also without an archive node.
	c.FindNode("archive-0").Kill()
	for first := 1; first < len(content); first += len(content)/23 + 1 {
		for _, bounds := range [][2]int{{first, len(content)}, {first, first + 1}, {len(content) - 1 - first%200, len(content)}} {
			byteRange := fmt.Sprintf("bytes=%d-%d", bounds[0], bounds[1]-1)
			status, _, body := fetchResource(t, c, urls[1]+"recording.webm", "Range", byteRange, "If-Range", header.Get("ETag"))
			if status != http.StatusPartialContent || body != content[bounds[0]:bounds[1]] {
				t.Fatalf("%s has status %d, and %d bytes that are not those of the file", byteRange, status, len(body))
			}
		}
	}
	// These requests may continue the stream of the live match, which has other bytes.
	for _, resumedURL := range []string{address, liveURL} {
		if status, _, _ := fetchResource(t, c, resumedURL, "Range", "bytes=1000-"); status != http.StatusOK {
			t.Errorf("a range of %s without If-Range has status %d; expected 200", resumedURL, status)
		}
	}
}
