package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func decodeMP4(t *testing.T, content string) (*mp4.File, *mp4.VisualSampleEntryBox) {
	t.Helper()
	file := testenv.Must(mp4.DecodeFile(strings.NewReader(content)))(t)
	return file, file.Moov.Trak.Mdia.Minf.Stbl.Stsd.Children[0].(*mp4.VisualSampleEntryBox)
}

// describeMP4 returns the sample entry, size and level that a file declares, and whether it has the brand av01.
func describeMP4(t *testing.T, content string) string {
	t.Helper()
	file, entry := decodeMP4(t, content)
	var level byte
	if entry.AvcC != nil {
		level = entry.AvcC.AVCLevelIndication
	} else if entry.VppC != nil {
		level = entry.VppC.Level
	}
	return fmt.Sprintf("%s %dx%d %d %t", entry.Type(), entry.Width, entry.Height, level, slices.Contains(file.Ftyp.CompatibleBrands(), "av01"))
}

func TestExportsDeclareTheCodecsSizesBrandsAndLevelsOfTheirFrames(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	small := mediatest.EncodePattern(t, 3, replayX264Options)
	for match, test := range map[string]struct {
		video                         []byte
		variant, file, initialization string
	}{
		"constant": {small, `CODECS="avc3.42c00d",RESOLUTION=320x180`, "avc1 320x180 13 false", "avc3 320x180 13 false"},
		"resized": {
			slices.Concat(small, mediatest.EncodePattern(t, 3, "-s 1280x720 "+replayX264Options), small),
			`CODECS="avc3.42c01f,avc3.42c00d",RESOLUTION=1280x720`, "avc3 1280x720 31 false", "avc3 320x180 13 false",
		},
		"av1": {
			mediatest.EncodePattern(t, 3, "-c:v libaom-av1 -usage realtime -cpu-used 8 -f ivf"),
			`CODECS="av01.0.00M.08",RESOLUTION=320x180`, "av01 320x180 0 true", "av01 320x180 0 true",
		},
		"vp9-60fps": {
			mediatest.RunFFmpeg(t, nil, "-f lavfi -i color=s=1920x1080:r=60:d=0.6 -c:v libvpx-vp9 -deadline realtime -cpu-used 8 -f ivf -"),
			`CODECS="vp09.00.41.08",RESOLUTION=1920x1080`, "vp09 1920x1080 41 false", "vp09 1920x1080 41 false",
		},
	} {
		testenv.RequireNoError(t, saveEpoch(t, c, match, test.video, 0).Finish(testcluster.NewContext(t)))
		address, path := c.CoordinatorURLs()[0]+"/v1/matches/"+match, filepath.Join(t.TempDir(), "final.mp4")
		waitForBody(t, c, address+"/index.m3u8", func(body string) bool { return strings.Contains(body, test.variant) })
		testenv.Must(c.RunCommand(t, "replay", "--match="+match, "--output="+path))(t)
		_, _, file := fetchResource(t, c, address+"/recording.mp4")
		_, _, initialization := fetchResource(t, c, fetchReplayURLs(t, c, match)[0]+"1-1-init.mp4")
		actual := []string{describeMP4(t, file), describeMP4(t, string(testenv.Must(os.ReadFile(path))(t))), describeMP4(t, initialization)}
		if expected := []string{test.file, test.file, test.initialization}; !slices.Equal(actual, expected) {
			t.Errorf("the files of %s declare %q; expected %q", match, actual, expected)
		}
	}

	saveEpoch(t, c, "growing", small, 0).Close()
	saveEpoch(t, c, "growing", small, 0)
	address := c.CoordinatorURLs()[0] + "/v1/matches/growing/recording.mp4"
	_, _, content := fetchResource(t, c, address)
	const largeFreeBox = "\x00\x00\x00\x01free\x00\x00\x00\x00\x00\x00\x00\x10" // which mp4ff cannot read
	file, _ := decodeMP4(t, strings.Replace(content, largeFreeBox, "", 1))
	var sequenceNumbers []uint32
	for _, fragment := range file.Segments[0].Fragments {
		sequenceNumbers = append(sequenceNumbers, fragment.Moof.Mfhd.SequenceNumber)
	}
	if !slices.Equal(sequenceNumbers, []uint32{1, 2, 3, 4, 5, 6}) {
		t.Errorf("the fragments of two epochs have the sequence numbers %v", sequenceNumbers)
	}
	if brands := file.Ftyp.CompatibleBrands(); slices.Min(brands) < "iso5" || slices.Max(brands) > "iso9" {
		t.Errorf("a file with the flag default-base-is-moof has the brands %v", brands)
	}
	if status, _, rest := fetchResource(t, c, address, "Range", "bytes=100-"); status != http.StatusPartialContent || rest != content[100:] {
		t.Errorf("a resumed download has status %d and %d of %d bytes", status, len(rest), len(content))
	}
}
