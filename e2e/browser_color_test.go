package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// barColors shows a wrong range in its grays, and a wrong matrix in its other colors.
var barColors = [][3]int{{16, 16, 16}, {235, 235, 235}, {32, 192, 64}, {200, 40, 120}}

// checkBarColors plays match live and then from the archive, and compares the player's canvas with barColors.
func (b *browserTab) checkBarColors(coordinatorURL, match string) {
	const tolerance = 4 // rounding to 8-bit YUV and quantization
	b.compareBarColors(coordinatorURL, match, tolerance, "", "replay: ''")
}

func (b *browserTab) compareBarColors(coordinatorURL, match string, tolerance int, attributeLists ...string) {
	for _, attributes := range attributeLists {
		b.runScript("await embedPlayer(%q, {match: %q, %s})", coordinatorURL, match, attributes)
		b.waitForPictures(3)
		actual := testenv.Must(evaluateScript[[][3]int](b, "readBars(4)"))(b.t)
		if !isNearBarColors(actual, tolerance) {
			b.t.Errorf("%s {%s} is drawn as %v, expected %v", match, attributes, actual, barColors)
		}
	}
}

func isNearBarColors(actual [][3]int, tolerance int) bool {
	for index := range 3 * len(barColors) {
		if difference := actual[index/3][index%3] - barColors[index/3][index%3]; max(difference, -difference) > tolerance {
			return false
		}
	}
	return true
}

// checkExportedBarColors decodes the first picture of the IVF file of match with ffmpeg.
func checkExportedBarColors(t *testing.T, c *testcluster.Cluster, match string) {
	const tolerance, barWidth = 6, 64 // ffmpeg's conversion is less exact
	path := filepath.Join(t.TempDir(), "export.ivf")
	testenv.Must(c.RunCommand(t, "replay", "--match", match, "--output", path))(t)
	row := mediatest.RunFFmpeg(t, testenv.Must(os.ReadFile(path))(t), "-i - -frames:v 1 -vf format=rgb24,scale=256:1:flags=neighbor -f rawvideo -")
	var actual [][3]int
	for index := range barColors {
		pixel := row[3*(index*barWidth+barWidth/2):]
		actual = append(actual, [3]int{int(pixel[0]), int(pixel[1]), int(pixel[2])})
	}
	if !isNearBarColors(actual, tolerance) {
		t.Errorf("ffmpeg decodes the export of %s as %v, expected %v", match, actual, barColors)
	}
}

func TestBrowserDrawsCanvasColors(t *testing.T) {
	runInParallel(t, browserCoreCount)
	tab, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Archives: 3})
	coordinatorURL := c.CoordinatorURLs()[0]
	tab.openGame(coordinatorURL, http.NewServeMux())
	for _, codec := range []string{"vp8", "vp09.00.10.08", "av01.0.04M.08", "avc1.42e01f"} {
		tab.runScript("await publishBars(%q, {match: %q, codec: %[2]q}, %s)", coordinatorURL, codec, testenv.Must(json.Marshal(barColors))(t))
		tab.waitUntil("publisher.statistics.savedCount > 5")
		tab.checkBarColors(coordinatorURL, codec)
		if codec == "vp8" { // neither it nor IVF declares a color space
			tab.runScript("await publisher.finish()")
			checkExportedBarColors(t, c, codec)
		}
	}
}

func TestBrowserDrawsTheColorsThatFirefoxPublishes(t *testing.T) {
	const tolerance = 6 // Firefox's own conversion is less exact
	runInParallel(t, browserCoreCount)
	coordinatorURL := testcluster.Start(t, localcluster.Spec{Archives: 3}).CoordinatorURLs()[0]
	query := url.Values{
		"coordinator": {coordinatorURL}, "colors": {string(testenv.Must(json.Marshal(barColors))(t))},
		"match": {"vp8", "vp09.00.10.08", "placeholder-vp8"},
	}
	if report := runFirefox(t, http.NewServeMux(), "/firefox-colors.html?"+query.Encode()); report.Error != "" {
		t.Fatal(report.Error)
	}
	tab := startBrowser(t)
	tab.openGame(coordinatorURL, http.NewServeMux())
	for _, match := range query["match"] {
		tab.compareBarColors(coordinatorURL, match, tolerance, "replay: ''")
	}
}

func TestBrowserDrawsFFmpegColors(t *testing.T) {
	runInParallel(t, browserCoreCount)
	tab, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Archives: 3})
	tab.openGame(c.CoordinatorURLs()[0], http.NewServeMux())
	var row []byte
	for _, color := range barColors {
		row = append(row, bytes.Repeat([]byte{byte(color[0]), byte(color[1]), byte(color[2])}, 64)...)
	}
	const fullBT709 = "-vf scale=out_color_matrix=bt709:out_range=pc -colorspace bt709 -color_range pc "
	for match, options := range map[string]string{
		"vp8":             "-c:v libvpx -f ivf",
		"h264":            "-c:v libx264 -bf 0 -f h264",
		"h264-full":       fullBT709 + "-c:v libx264 -bf 0 -f h264",
		"h264-interlaced": "-c:v libx264 -bf 0 -flags +ildct -f mpegts",
		"vp8-full-webm":   fullBT709 + "-c:v libvpx -f webm",
		"vp9-full-mp4":    fullBT709 + "-c:v libvpx-vp9 -deadline realtime -movflags empty_moov -f mp4",
		"av1":             "-c:v libaom-av1 -usage realtime -cpu-used 8 -f ivf",
	} {
		content := mediatest.RunFFmpeg(t, bytes.Repeat(row, 64*300), "-f rawvideo -pix_fmt rgb24 -s 256x64 -r 15 -i - -pix_fmt yuv420p -g 5 -threads 1 "+options+" -")
		publisher := c.StartMatch(t, match, "--input", writeVideoInput(t, content))
		tab.checkBarColors(c.CoordinatorURLs()[0], match)
		publisher.Kill()
	}
}
