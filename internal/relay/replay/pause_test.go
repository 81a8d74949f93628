package replay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/media/isobmff"
)

// The frames P1000 and P1040 are decoded before a pause and presented after it. With audio, they are in different segments.
func TestPlaylistRemovesAPauseFromThePresentationOffsetsThatSpanIt(t *testing.T) {
	presentationMillis := map[int64]int{0: 1000, 960: 1040, 1000: 13080, 1040: 13000, 13000: 13040, 13040: 13120}
	for _, text := range []string{"K0 P960 P1000 P1040 P13000 P13040", "K0 A0 P960 P1000 A1020 P1040 A1050 P13000 A13000 P13040"} {
		frames := irregularFrames(parseFrames(text))
		configure := func(p *plan) {
			config := &p.union.Epochs[0].Descriptor.Config
			if config.Epoch, config.ReorderDepth = 1, 2; strings.Contains(text, "A") {
				config.Audio = opusConfig
			}
			endMatch(p)
		}
		listed := frames.buildListing(len(frames), configure)
		_, entries := splitPlaylist(t, listed)
		var presentationTimes []time.Duration
		names := slices.DeleteFunc(strings.Fields(entries), func(line string) bool { return line[0] == '#' })
		for index, name := range names {
			resource, isFound := listed.findResource(name, listed.index.Segments[index].GetFirstFrame())
			if !isFound || resource.form.isLast && index < len(names)-1 {
				t.Fatalf("%s is not served, or pads its audio before a continuous segment", name)
			}
			for _, frame := range frames[resource.segment.First-1 : resource.segment.Last] {
				if frame.Kind.IsVideo() {
					offset := time.Duration(presentationMillis[frame.Timestamp.Milliseconds()])*time.Millisecond - frame.Timestamp
					sample := isobmff.Sample{Kind: frame.Kind, Timestamp: frame.Timestamp, PresentationOffset: offset}
					resource.form.shiftSample(&sample)
					presentationTimes = append(presentationTimes, sample.Timestamp+sample.PresentationOffset)
				}
			}
		}
		times := presentationTimes
		if ordered := []time.Duration{times[0], times[1], times[3], times[4], times[2], times[5]}; !slices.IsSorted(ordered) || ordered[5] > 2*time.Second {
			t.Errorf("%s: in presentation order, the pictures have the times %v in\n%s", text, ordered, entries)
		}
	}
}

func TestPlaylistWithBFramesAndPausesOnlyGrows(t *testing.T) {
	// The first pause ends two segments at once, and the second follows a segment that its duration has ended.
	frames := irregularFrames(parseFrames("K0 A0 P1000 A1000 P1040 P13000 A13000 P22900 A23100 P23200 P40000 A40000 K41000"))
	listEntries := func(count int, end func(*plan)) string {
		_, entries := splitPlaylist(t, frames.buildAudioListing(count, func(p *plan) {
			p.union.Epochs[0].Descriptor.Config.ReorderDepth = 2
			end(p)
		}))
		return entries
	}
	finalEntries := listEntries(len(frames), endMatch)
	for count := 1; count <= len(frames); count++ {
		if entries := listEntries(count, interruptMatch); !strings.HasPrefix(finalEntries, entries) {
			t.Errorf("the playlist of %d frames is no prefix of\n%s\n%s", count, finalEntries, entries)
		}
	}
}
