package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

const (
	// variantLifetime keeps the queries to archive nodes independent of the number of viewers.
	variantLifetime = 10 * time.Second
	// provisionalVariantLifetime applies while the next saved or released frame can bring another epoch's tracks.
	provisionalVariantLifetime = time.Second
	maxVariantCount            = 4096
)

// variantKey changes with each epoch, which can bring another codec, and when the bit rates become final.
type variantKey struct {
	match      cluster.MatchKey
	epoch      uint32
	isFinished bool
	// isHidden is true for the spectators of a match with cluster.MatchRecord.IsWithholding.
	isHidden bool
}

// newPlaylistResponder lists each URL of a ticket as a variant stream of RFC 8216. Their
// attributes are equal, which makes players treat them as backups of each other.
func (s *server) newPlaylistResponder() replayResponder {
	variants := otter.Must(&otter.Options[variantKey, variant]{
		MaximumSize: maxVariantCount,
		ExpiryCalculator: otter.ExpiryWritingFunc(func(entry otter.Entry[variantKey, variant]) time.Duration {
			return entry.Value.getLifetime(entry.Key)
		}),
	})
	return func(w http.ResponseWriter, request *http.Request, issued issuedReplay) error {
		match := &issued.match
		describe, isHidden := s.describeVariant, match.IsWithholding() && !getVerifiedToken(request).IsUndelayed
		if isHidden {
			describe = s.describeHiddenVariant
		}
		load := otter.LoaderFunc[variantKey, variant](func(ctx context.Context, _ variantKey) (variant, error) {
			return describe(context.WithoutCancel(ctx), match) // other requests may share the result
		})
		described, err := variants.Get(request.Context(), variantKey{match.Key(), match.Epoch, match.IsFinished(), isHidden}, load)
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", protocol.PlaylistContentType)
		fmt.Fprintln(w, "#EXTM3U")
		for _, address := range issued.ticket.URLs {
			fmt.Fprintf(w, "#EXT-X-STREAM-INF:%s\n%s%s\n", described.attributes, address, described.name)
		}
		return nil
	}
}

// variant has the attributes of EXT-X-STREAM-INF, and the name of the media playlist below a signed URL.
type variant struct {
	attributes, name string
	// lastEpoch is the last one that it describes.
	lastEpoch uint32
}

func (v variant) getLifetime(key variantKey) time.Duration {
	if key.isHidden || !key.isFinished && v.lastEpoch < key.epoch {
		return provisionalVariantLifetime
	}
	return variantLifetime
}

func (s *server) describeVariant(ctx context.Context, match *cluster.MatchRecord) (variant, error) {
	answers, reader, err := s.archiveClient.OpenRecording(ctx, match)
	if err != nil {
		s.logger.Debug("cannot open a recording", "match", match.Match, "error", err)
		return variant{}, protocol.Errorf(protocol.CodeUnavailable, "no archive node can read match %q from the object store", match.Match)
	}
	union := nodeapi.MergeSummaries(answers.Replicas)
	replicas := slices.DeleteFunc(answers.Replicas, func(replica nodeapi.Replica) bool {
		return replica.Summary.FrameBytes == 0
	})
	slices.SortFunc(replicas, func(a, b nodeapi.Replica) int {
		return cmp.Compare(b.Summary.FrameBytes, a.Summary.FrameBytes)
	})
	for _, replica := range replicas {
		nodes := []string{replica.Node}
		response := <-nodeapi.CallNodes[nodeapi.Variant](ctx, reader, nodes, nodeapi.BitratePath, match.Key())
		if response.Err == nil {
			return formatVariant(&union, response.Body, match.IsFinished()), nil
		}
		s.logger.Debug("cannot measure the bit rates of a recording", "match", match.Match, "error", response.Err)
	}
	return variant{}, protocol.Errorf(protocol.CodeUnavailable,
		"no archive node that answers has a frame of match %q yet", match.Match)
}

// describeHiddenVariant uses only the configurations of the released epochs. Measurements would include later frames.
func (s *server) describeHiddenVariant(ctx context.Context, match *cluster.MatchRecord) (variant, error) {
	replicas := s.archiveClient.QueryRecording(ctx, match).Replicas
	union, lastEpoch := nodeapi.MergeSummaries(replicas), nodeapi.FindReleased(replicas).Epoch
	union.Epochs = slices.DeleteFunc(union.Epochs, func(epoch record.EpochSummary) bool {
		return epoch.Epoch > lastEpoch || epoch.Descriptor == nil
	})
	if len(union.Epochs) == 0 {
		return variant{}, protocol.Errorf(protocol.CodeUnavailable,
			"match %q has a delay of %v, and no frame is known to be released yet", match.Match, match.Key().GetDelay())
	}
	return formatVariant(&union, nodeapi.Variant{Peak: int64(cmp.Or(match.ScheduledKbps, defaultScheduledKbps)) * 1000}, false), nil
}

// formatVariant declares at least the encoder's bitrate until the match is finished,
// because its start may be a still picture.
func formatVariant(stored *record.Summary, measured nodeapi.Variant, isFinished bool) variant {
	var configs []protocol.StreamConfig
	var lastEpoch uint32
	for _, epoch := range stored.Epochs {
		if epoch.Descriptor != nil && len(epoch.Frames) > 0 {
			configs, lastEpoch = append(configs, epoch.Descriptor.Config), epoch.Epoch
		}
	}
	var videoCodecs, audioCodecs []string
	formats := measured.Formats
	for _, config := range configs {
		if len(measured.Formats) == 0 { // no keyframe is valid, which the request for a segment reports
			formats = append(formats, isobmff.Format{Codec: config.Codec, Width: config.Width, Height: config.Height})
		}
		if config.HasAudio() {
			audioCodecs = append(audioCodecs, config.Audio.Codec)
		}
		if !isFinished {
			measured.Peak = max(measured.Peak, int64(config.BitrateKbps+config.Audio.BitrateKbps)*1000)
		}
	}
	var width, height int
	for _, format := range formats {
		videoCodecs = append(videoCodecs, format.Codec)
		width, height = max(width, format.Width), max(height, format.Height)
	}
	described := variant{attributes: fmt.Sprintf("BANDWIDTH=%d", measured.Peak), name: "media.m3u8", lastEpoch: lastEpoch}
	if isFinished {
		described.attributes += fmt.Sprintf(",AVERAGE-BANDWIDTH=%d", measured.Average)
	}
	codecs := strings.Join(slices.Concat(sortCodecs(videoCodecs), sortCodecs(audioCodecs)), ",")
	described.attributes += fmt.Sprintf(",CODECS=%q,RESOLUTION=%dx%d", codecs, width, height)
	if len(audioCodecs) > 0 && !configs[0].HasAudio() {
		described.name += "?" + hls.AudioParameter + "=true"
	}
	return described
}

// sortCodecs removes duplicates, and puts the highest profile and level first, because players use only the first.
func sortCodecs(codecs []string) []string {
	slices.SortFunc(codecs, func(a, b string) int { return strings.Compare(b, a) })
	return slices.Compact(codecs)
}
