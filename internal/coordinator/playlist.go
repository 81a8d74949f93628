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
	"tuvalo.example/spectator/protocol"
)

const (
	// variantLifetime keeps the queries to archive nodes independent of the number of viewers.
	variantLifetime = 10 * time.Second
	maxVariantCount = 4096
	// vp8SampleEntry is the name of VP8 in RFC 6381's syntax, which a WebCodecs string has for all other codecs.
	vp8SampleEntry = "vp08.00.10.08"
)

// variantKey changes with each epoch, which can bring another codec, and when the bit rates become final.
type variantKey struct {
	match      cluster.MatchKey
	epoch      uint32
	isFinished bool
}

// newPlaylistResponder lists each URL of a ticket as a variant stream of RFC 8216. Their
// attributes are equal, which makes players treat them as backups of each other.
func (s *server) newPlaylistResponder() replayResponder {
	variants := otter.Must(&otter.Options[variantKey, string]{
		MaximumSize: maxVariantCount, ExpiryCalculator: otter.ExpiryWriting[variantKey, string](variantLifetime),
	})
	return func(w http.ResponseWriter, request *http.Request, issued issuedReplay) error {
		match := &issued.match
		load := otter.LoaderFunc[variantKey, string](func(ctx context.Context, _ variantKey) (string, error) {
			return s.describeVariant(context.WithoutCancel(ctx), match) // other requests may share the result
		})
		attributes, err := variants.Get(request.Context(), variantKey{match.Key(), match.Epoch, match.IsFinished()}, load)
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", protocol.PlaylistContentType)
		fmt.Fprintln(w, "#EXTM3U")
		for _, address := range issued.ticket.URLs {
			fmt.Fprintf(w, "#EXT-X-STREAM-INF:%s\n%smedia.m3u8\n", attributes, address)
		}
		return nil
	}
}

// describeVariant returns the attributes of EXT-X-STREAM-INF.
func (s *server) describeVariant(ctx context.Context, match *cluster.MatchRecord) (string, error) {
	answers := s.archiveClient.QueryRecording(ctx, match)
	union := nodeapi.MergeSummaries(answers.Replicas)
	replicas := slices.DeleteFunc(answers.Replicas, func(replica nodeapi.Replica) bool {
		return replica.Summary.FrameBytes == 0
	})
	slices.SortFunc(replicas, func(a, b nodeapi.Replica) int {
		return cmp.Compare(b.Summary.FrameBytes, a.Summary.FrameBytes)
	})
	for _, replica := range replicas {
		nodes := []string{replica.Node}
		response := <-nodeapi.CallNodes[nodeapi.Bitrates](ctx, s.archiveClient, nodes, nodeapi.BitratePath, match.Key())
		if response.Err == nil {
			return formatVariant(&union, response.Body, match.IsFinished()), nil
		}
		s.logger.Debug("cannot measure the bit rates of a recording", "match", match.Match, "error", response.Err)
	}
	return "", protocol.Errorf(protocol.CodeUnavailable,
		"no archive node that answers has a frame of match %q yet", match.Match)
}

// formatVariant declares at least the encoder's bitrate until the match is finished,
// because its start may be a still picture.
func formatVariant(stored *record.Summary, rates nodeapi.Bitrates, isFinished bool) string {
	var codecs []string
	var largest protocol.StreamConfig
	for _, epoch := range stored.Epochs {
		if epoch.Descriptor == nil || len(epoch.Frames) == 0 {
			continue
		}
		config := epoch.Descriptor.Config
		if config.Codec == "vp8" {
			config.Codec = vp8SampleEntry
		}
		if !slices.Contains(codecs, config.Codec) {
			codecs = append(codecs, config.Codec)
		}
		if config.Width*config.Height > largest.Width*largest.Height {
			largest = config
		}
		if !isFinished {
			rates.Peak = max(rates.Peak, int64(config.BitrateKbps)*1000)
		}
	}
	attributes := fmt.Sprintf("BANDWIDTH=%d", rates.Peak)
	if isFinished {
		attributes += fmt.Sprintf(",AVERAGE-BANDWIDTH=%d", rates.Average)
	}
	attributes += fmt.Sprintf(",CODECS=%q", strings.Join(codecs, ","))
	return attributes + fmt.Sprintf(",RESOLUTION=%dx%d", largest.Width, largest.Height)
}
