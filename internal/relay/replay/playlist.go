package replay

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// packaging says how a playlist's form of a segment differs from that of index.json, which is the zero value.
type packaging struct {
	// shift is subtracted from the timestamps. It removes the pauses within a GOP that no segment can hold.
	// As discontinuities they would reset the players' decoders, which then wait for a keyframe.
	shift time.Duration
	// pause is also subtracted from the presentation times from pauseEnd on. See protocol.Segment.ReorderedPause.
	pause, pauseEnd time.Duration
	// Players need the same tracks in all segments. isMuted omits the audio of an epoch that has some, and
	// silenceEpoch gives one that has none a silent track in the format of that other epoch.
	isMuted      bool
	silenceEpoch uint32
	// These are the fields of isobmff.Segment, and false where they would change no byte.
	isFirst, isLast bool
}

// formatName returns the name of the resource that differs by p from the one with baseName.
func (p packaging) formatName(baseName string) string {
	if p == (packaging{}) {
		return baseName
	}
	name, extension, _ := strings.Cut(baseName, ".")
	if p.shift != 0 {
		name += fmt.Sprintf("-shift%d", p.shift.Microseconds())
	}
	if p.pause != 0 {
		name += fmt.Sprintf("-pause%d", p.pause.Microseconds())
	}
	if p.isMuted {
		name += "-muted"
	} else if p.silenceEpoch != 0 {
		name += fmt.Sprintf("-silent%d", p.silenceEpoch)
	}
	if p.isFirst {
		name += "-first"
	}
	if p.isLast {
		name += "-last"
	}
	return name + "." + extension
}

// formatInitializationName names the initialization segment after the keyframe from which it is derived.
func (p packaging) formatInitializationName(segment *protocol.Segment) string {
	p = packaging{isMuted: p.isMuted, silenceEpoch: p.silenceEpoch}
	return p.formatName(fmt.Sprintf("%d-%d-init.mp4", segment.Epoch, segment.First))
}

// shiftSample moves a sample from the match's timeline to that of the playlist.
func (p packaging) shiftSample(sample *isobmff.Sample) {
	if sample.Kind.IsVideo() && sample.Timestamp+sample.PresentationOffset >= p.pauseEnd {
		sample.PresentationOffset -= p.pause
	}
	sample.Timestamp -= p.shift
}

// playlistTracks describes the audio track of a playlist.
type playlistTracks struct {
	configs []protocol.StreamConfig
	// audioEpoch is the first epoch with audio, or 0 if the playlist has no audio track.
	audioEpoch uint32
}

// chooseTracks gives a playlist the tracks of its first epoch or, with addsAudio, of any.
func chooseTracks(configs []protocol.StreamConfig, addsAudio bool) playlistTracks {
	tracks := playlistTracks{configs: configs}
	index := slices.IndexFunc(configs, func(config protocol.StreamConfig) bool { return config.HasAudio() })
	if index == 0 || index > 0 && addsAudio {
		tracks.audioEpoch = configs[index].Epoch
	}
	return tracks
}

// choosePackaging returns the form of segment. previous is the zero Segment for a playlist's first.
func (t playlistTracks) choosePackaging(previous, segment *protocol.Segment, shift time.Duration) packaging {
	var config protocol.StreamConfig
	compareEpoch := func(config protocol.StreamConfig, epoch uint32) int { return cmp.Compare(config.Epoch, epoch) }
	if index, isFound := slices.BinarySearchFunc(t.configs, segment.Epoch, compareEpoch); isFound {
		config = t.configs[index]
	}
	form := packaging{
		shift: shift, isMuted: config.HasAudio() && t.audioEpoch == 0,
		isFirst: config.ReorderDepth > 0 && !isContinuous(previous, segment), isLast: segment.EndsRun && t.audioEpoch != 0,
	}
	if start, end := segment.ReorderedPause[0], segment.ReorderedPause[1]; start < end {
		form.pause, form.pauseEnd, form.isLast = (end - start).Duration(), end.Duration(), false
	}
	if !config.HasAudio() {
		form.silenceEpoch = t.audioEpoch
	}
	return form
}

// isContinuous reports whether a playlist has no discontinuity between two segments.
func isContinuous(previous, next *protocol.Segment) bool {
	return isContiguous(previous, next) && !previous.Lost && !next.Lost && (next.Start == previous.End || next.Dependent)
}

// findShift returns the packaging.shift of the last of segments.
func findShift(segments []protocol.Segment) (shift time.Duration) {
	for index := len(segments) - 1; index > 0 && isContinuous(&segments[index-1], &segments[index]); index-- {
		shift += (segments[index].Start - segments[index-1].End).Duration()
	}
	return shift
}

// formatPlaylist returns the media playlist of RFC 8216. Lost frames are a segment like any
// other, without EXT-X-GAP, so that a player reports them instead of skipping them.
func formatPlaylist(tracks playlistTracks, segments []protocol.Segment, key playlistKey, isComplete bool) []byte {
	target, sequenceTag := hls.TargetDuration, ""
	if key.hasShortTarget {
		// Without EXT-X-MEDIA-SEQUENCE, whose default is 0 anyway, Chromium takes a live playlist for a finished one.
		target, sequenceTag = findShortestTarget(segments), "#EXT-X-MEDIA-SEQUENCE:0\n"
	}
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n%s#EXT-X-PLAYLIST-TYPE:EVENT\n",
		target/time.Second, sequenceTag)
	var initializedEpoch uint32
	var previous protocol.Segment
	var shift time.Duration
	for _, segment := range segments {
		if isContinuous(&previous, &segment) {
			shift += (segment.Start - previous.End).Duration()
		} else if shift = 0; previous.Epoch != 0 {
			playlist = append(playlist, "#EXT-X-DISCONTINUITY\n"...)
		}
		form := tracks.choosePackaging(&previous, &segment, shift)
		if segment.Epoch != initializedEpoch && !segment.Lost {
			playlist = fmt.Appendf(playlist, "#EXT-X-MAP:URI=%q\n", form.formatInitializationName(&segment))
			initializedEpoch = segment.Epoch
		}
		duration := (segment.End - segment.Start).Duration()
		duration = max(duration, min(duration+segment.ReorderDelay.Duration(), hls.MaxSegmentDuration))
		if segment.Lost {
			duration, form = time.Second, packaging{} // players request no empty segment
		}
		playlist = fmt.Appendf(playlist, "#EXTINF:%.6f,\n%s\n", duration.Seconds(), form.formatName(segment.Name))
		previous = segment
	}
	if isComplete {
		playlist = append(playlist, "#EXT-X-ENDLIST\n"...)
	}
	return playlist
}

// playlistKey selects one of a listing's media playlists.
type playlistKey struct{ addsAudio, hasShortTarget bool }

// playlists holds the media playlists of a listing, and formats each at its first request.
// It has those with addsAudio only if an epoch has audio.
type playlists map[playlistKey]func() *document

func newPlaylists(configs []protocol.StreamConfig, segments []protocol.Segment, isComplete bool) playlists {
	lists := playlists{}
	for _, key := range []playlistKey{{false, false}, {false, true}, {true, false}, {true, true}} {
		tracks := chooseTracks(configs, key.addsAudio)
		if key.addsAudio && tracks.audioEpoch == 0 {
			continue
		}
		lists[key] = sync.OnceValue(func() *document { return newDocument(formatPlaylist(tracks, segments, key, isComplete)) })
	}
	return lists
}

// findShortestTarget returns the lowest target duration that holds segments.
func findShortestTarget(segments []protocol.Segment) time.Duration {
	target := time.Second
	for _, segment := range segments {
		target = max(target, (segment.End - segment.Start + segment.ReorderDelay).Duration().Round(time.Second))
	}
	return min(target, hls.TargetDuration)
}

// writePlaylist writes the playlist that the request selects.
//
// Chromium's own player reloads a live playlist once per target duration, and then plays only its last three
// segments. It alone gets a target that follows the segments, although RFC 8216 forbids a change of the target.
func (e *exchange) writePlaylist(view *snapshot) error {
	header, isComplete := e.request.Header, view.index.Complete
	key := playlistKey{
		addsAudio:      e.request.URL.Query().Get(hls.AudioParameter) == "true",
		hasShortTarget: !isComplete && header.Get(destinationHeader) == "video" && header.Get(chromiumHeader) != "",
	}
	if view.playlists[key] == nil {
		if !isComplete {
			return newPublicError("match %s has no saved epoch with audio yet", e.match)
		}
		key.addsAudio = false
	}
	if !isComplete {
		e.writer.Header().Add("Vary", destinationHeader)
	}
	if e.setCacheLifetime(isComplete); key.hasShortTarget {
		e.writer.Header().Set("Cache-Control", "no-store")
	}
	e.writeDocument(protocol.PlaylistContentType, view.playlists[key]())
	return nil
}

// chromiumHeader is sent by no other browser engine.
const chromiumHeader = "Sec-CH-UA"
