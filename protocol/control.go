package protocol

import "regexp"

// Subscribe is the first message of a viewer or child relay.
type Subscribe struct {
	Match string `json:"match"`
	// Token is the viewer's watch token. Relays authenticate with mutual TLS.
	Token string `json:"token,omitempty"`
	// Route is Ticket.Route.
	Route string `json:"route"`
	// Ticket, in place of Route, asks for a JoinAnswer.
	Ticket *TicketOptions `json:"ticket,omitempty"`
	Cursor Cursor         `json:"cursor,omitzero"`
	// Tracks lists the tracks that the subscriber takes. Video is delivered even if it is
	// absent, and unknown names are ignored.
	Tracks []Track `json:"tracks,omitempty"`
	// AcceptsReordering is true if the subscriber applies presentation offsets. Otherwise
	// an epoch with a ReorderDepth ends the subscription with CodeUnsupportedVersion.
	AcceptsReordering bool `json:"accepts_reordering,omitempty"`
	// LinkKbps repeats the latest Delivery.LinkKbps of an earlier connection, so that
	// the server need not measure the link before it sends the frames after Cursor.
	LinkKbps int `json:"link_kbps,omitempty"`
	// LayerCount is MaxLayerCount if the subscriber takes T2 frames.
	LayerCount int `json:"layer_count,omitempty"`
	// BaseLayerOnly excludes T1 and T2 frames.
	BaseLayerOnly bool `json:"base_layer_only,omitempty"`
	// Paused withholds frames until Resume, so that a subscriber can test a
	// server before it closes its current connection.
	Paused bool `json:"paused,omitempty"`
	// Standby, which requires Paused, only authenticates the connection. The relay neither
	// fetches the match nor reserves capacity until Resume.
	Standby bool `json:"standby,omitempty"`
	// SecondStandby gives up its capacity to the first standbys of other viewers.
	SecondStandby bool `json:"second_standby,omitempty"`
	// Undelayed, from a child relay, asks for the stream without its spectator delay. A viewer's token decides instead.
	Undelayed bool `json:"undelayed,omitempty"`
	// FeedLimit, if positive, makes an origin refuse the subscription if it already feeds that many relays.
	FeedLimit int `json:"feed_limit,omitempty"`
	// Relay, in a standby's Subscribe, is the node ID of the relay that carries the viewer's
	// frames. A viewer that moves to another relay closes the standby, so it is never stale.
	Relay      string       `json:"relay,omitempty"`
	ClientTime Microseconds `json:"client_time_us"`
	// AcceptsRebalancing is true if a change of relay costs the viewer no frame, so that a healthy relay may request one.
	AcceptsRebalancing bool `json:"accepts_rebalancing,omitempty"`
}

// Accept answers Subscribe or Publish. Its two times are the first clock sample.
type Accept struct {
	Node       string       `json:"node"`
	State      SourceState  `json:"state"`
	ClientTime Microseconds `json:"client_time_us"`
	ServerTime Microseconds `json:"server_time_us"`
	// AckIntervalMillis is the usual time between two Ack messages. A subscriber acknowledges
	// as soon as it has new bytes and the interval has passed, or after 256 KiB.
	AckIntervalMillis int `json:"ack_interval_ms,omitempty"`
	// Standby is true if the server honors Subscribe.Standby.
	Standby bool `json:"standby,omitempty"`
	// TakesPadding is true if the server ignores a publisher's Padding.
	TakesPadding bool `json:"takes_padding,omitempty"`
	// StandbyDelayMillis postpones a viewer's first standby, while a crowd needs the relays' time for handshakes.
	StandbyDelayMillis int `json:"standby_delay_ms,omitempty"`
	// Encoder is set by origins on the internal listener.
	Encoder *EncoderStatus `json:"encoder,omitempty"`
}

// EncoderStatus is what an origin knows about a match's encoder.
type EncoderStatus struct {
	// Epoch is the highest epoch that the origin has seen.
	Epoch uint32 `json:"epoch"`
	// Publishing is true while that epoch's encoder is connected, is reporting and has not stalled.
	Publishing    bool         `json:"publishing"`
	LastTimestamp Microseconds `json:"last_timestamp_us"`
	// ConnectedEpoch is the highest epoch whose encoder is known to have connected to this process.
	ConnectedEpoch uint32 `json:"connected_epoch,omitempty"`
	// EndedEpoch is the epoch of an End that this process accepted and no coordinator has recorded.
	EndedEpoch uint32 `json:"ended_epoch,omitempty"`
	// EndedSequence is the last frame that this End named.
	EndedSequence uint32 `json:"ended_sequence,omitempty"`
	// Instance identifies the process, as in its heartbeats.
	Instance uint64 `json:"instance,omitempty"`
}

// StreamConfig is an epoch's codec configuration. It precedes the epoch's first
// chunk on each connection.
type StreamConfig struct {
	Epoch uint32 `json:"epoch"`
	// Codec is a WebCodecs codec string, such as "vp8" or "avc1.42c01f" (Annex B).
	Codec  string `json:"codec"`
	Width  int    `json:"width"`
	Height int    `json:"height"`
	// BitrateKbps is the configured bitrate, and the ceiling of bitrate control.
	// With 0 the encoder gets no Bitrate messages.
	BitrateKbps int `json:"bitrate_kbps,omitempty"`
	// MinBitrateKbps is the floor of bitrate control. With 0 it is half of BitrateKbps.
	MinBitrateKbps int `json:"min_bitrate_kbps,omitempty"`
	// KeyframeIntervalMillis is the periodic keyframe interval, or 0 if unknown.
	KeyframeIntervalMillis int `json:"keyframe_interval_ms,omitempty"`
	// ColorSpace is zero if the encoder gave none. Decoders then rely on the bitstream, or guess.
	ColorSpace ColorSpace `json:"color_space,omitzero"`
	Display    Display    `json:"display,omitzero"`
	// LayerCount is MaxLayerCount if the epoch may have T2 frames, and otherwise 0 or 2.
	LayerCount int `json:"layer_count,omitempty"`
	// ReorderDepth is above 0 if frames may have a PresentationOffset. It is the most frames
	// that precede any frame in decode order and follow it in presentation order.
	ReorderDepth int         `json:"reorder_depth,omitempty"`
	Audio        AudioConfig `json:"audio,omitzero"`
	// Broadcast is opaque, and set by origins on the live stream of a scheduled match. It differs
	// between two starts of one schedule, whose tickets have the same Incarnation.
	Broadcast string `json:"broadcast,omitempty"`
}

// HasAudio reports whether the epoch has an audio track.
func (c *StreamConfig) HasAudio() bool { return c.Audio != AudioConfig{} }

// HasThirdLayer reports whether the epoch may have T2 frames.
func (c *StreamConfig) HasThirdLayer() bool { return c.LayerCount == MaxLayerCount }

// GetTotalBitrateKbps returns the configured bitrate of all tracks, or 0 if the video has none.
func (c *StreamConfig) GetTotalBitrateKbps() int {
	if c.BitrateKbps == 0 {
		return 0
	}
	return c.BitrateKbps + c.Audio.BitrateKbps
}

// CheckFrame returns a CodeBadFrame error if an epoch with this configuration cannot have the frame.
func (c *StreamConfig) CheckFrame(header *FrameHeader) error {
	switch {
	case header.Sequence == 1 && header.Kind != Keyframe:
		return Errorf(CodeBadFrame, "frame 1 is %v; the first frame must be a keyframe", header.Kind)
	case header.Kind == Audio && !c.HasAudio():
		return Errorf(CodeBadFrame, "frame %d is audio, but the config has no audio track", header.Sequence)
	case header.Kind == T2 && !c.HasThirdLayer():
		return Errorf(CodeBadFrame, "frame %d is T2, but the config's layer_count is not %d", header.Sequence, MaxLayerCount)
	case header.PresentationOffset != 0 && c.ReorderDepth == 0:
		return Errorf(CodeBadFrame, "frame %d has presentation offset %v, but the config has no reorder_depth",
			header.Sequence, header.PresentationOffset)
	}
	return nil
}

// ColorSpace says how a picture's samples map to colors. Its strings are those of a
// WebCodecs VideoColorSpace, such as "bt709".
type ColorSpace struct {
	Primaries string `json:"primaries,omitempty"`
	Transfer  string `json:"transfer,omitempty"`
	Matrix    string `json:"matrix,omitempty"`
	FullRange bool   `json:"full_range"`
}

const (
	// MaxBitrateKbps is the highest sustained bitrate of a match.
	MaxBitrateKbps = 50_000
	// MaxFrameRate is the highest sustained frame rate of a match, per second.
	MaxFrameRate = 240
	// MaxLayerCount is the most temporal layers of an epoch.
	MaxLayerCount = 3
	// MaxResendBytes bounds a publisher's resend buffer, and so the burst that an origin allows.
	MaxResendBytes = 64 << 20
	// MaxResendFrameCount is the same bound in frames.
	MaxResendFrameCount = 30 * MaxFrameRate

	maxDimension              = 16384
	maxKeyframeIntervalMillis = 3_600_000
)

var webCodecsNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Validate returns a CodeBadRequest error that names the first illegal field.
func (c *StreamConfig) Validate() error {
	switch {
	case !webCodecsNamePattern.MatchString(c.Codec):
		return Errorf(CodeBadRequest, "codec %.80q must be 1 to 64 letters, digits, '.', '_' or '-'", c.Codec)
	case min(c.Width, c.Height) < 1 || max(c.Width, c.Height) > maxDimension:
		return Errorf(CodeBadRequest, "width %d and height %d must be between 1 and %d",
			c.Width, c.Height, maxDimension)
	case c.BitrateKbps < 0 || c.BitrateKbps > MaxBitrateKbps:
		return Errorf(CodeBadRequest, "bitrate_kbps %d must be between 0 and %d", c.BitrateKbps, MaxBitrateKbps)
	case c.MinBitrateKbps < 0 || c.MinBitrateKbps > c.BitrateKbps:
		return Errorf(CodeBadRequest, "min_bitrate_kbps %d must be between 0 and bitrate_kbps %d", c.MinBitrateKbps, c.BitrateKbps)
	case c.KeyframeIntervalMillis < 0 || c.KeyframeIntervalMillis > maxKeyframeIntervalMillis:
		return Errorf(CodeBadRequest, "keyframe_interval_ms %d must be between 0 and %d",
			c.KeyframeIntervalMillis, maxKeyframeIntervalMillis)
	case c.LayerCount != 0 && c.LayerCount != 2 && !c.HasThirdLayer():
		return Errorf(CodeBadRequest, "layer_count %d must be 2 or %d", c.LayerCount, MaxLayerCount)
	case c.ReorderDepth < 0 || c.ReorderDepth > MaxReorderDepth:
		return Errorf(CodeBadRequest, "reorder_depth %d must be between 0 and %d", c.ReorderDepth, MaxReorderDepth)
	}
	if c.HasAudio() {
		if err := c.Audio.Validate(); err != nil {
			return err
		}
	}
	for _, name := range []string{c.ColorSpace.Primaries, c.ColorSpace.Transfer, c.ColorSpace.Matrix} {
		if name != "" && !webCodecsNamePattern.MatchString(name) {
			return Errorf(CodeBadRequest, "color_space value %.80q must be a WebCodecs name, such as \"bt709\"", name)
		}
	}
	return c.Display.validate()
}

// DeliveryLevel is how much of the stream a subscriber's link carries.
type DeliveryLevel string

// Delivery levels, from the most frames to the fewest.
const (
	LevelFull          DeliveryLevel = "full"
	LevelSomeT1        DeliveryLevel = "some_t1"
	LevelBaseLayer     DeliveryLevel = "base_layer"
	LevelGOPStart      DeliveryLevel = "gop_start"
	LevelKeyframes     DeliveryLevel = "keyframes"
	LevelSomeKeyframes DeliveryLevel = "some_keyframes"
	LevelTooSlow       DeliveryLevel = "too_slow" // one keyframe takes longer than MaxFrameAge
)

// Delivery tells a subscriber its level, acknowledgement interval and link rate when
// one changes. A connection starts at LevelFull.
type Delivery struct {
	Level             DeliveryLevel `json:"level"`
	AckIntervalMillis int           `json:"ack_interval_ms"`
	// LinkKbps is a coarse estimate of a viewer's link rate, or 0 if it is in doubt.
	LinkKbps int `json:"link_kbps,omitempty"`
	// Busy asks the viewer to replace a lost standby more slowly.
	Busy bool `json:"busy,omitempty"`
}

// Pause stops frames. A paused subscriber gets a Heartbeat every second and when
// the state changes, and is not part of the audience.
type Pause struct{}

// Resume starts or restarts delivery after Cursor.
type Resume struct {
	Cursor Cursor `json:"cursor"`
	// LinkKbps replaces Subscribe.LinkKbps on a connection that has carried no frame.
	LinkKbps int `json:"link_kbps,omitempty"`
}

// Report flows from a relay to its parents.
type Report struct {
	// Audience has entries for the relay and its descendants. A large subtree is
	// split over several reports.
	Audience []Audience `json:"audience,omitempty"`
	// Newest is the newest frame that the relay has received.
	Newest FrameID `json:"newest"`
	// Idle is true while the relay receives no frames, although the path to one of its sources is clear.
	Idle bool `json:"starved,omitempty"`
	// BaseLayerOnly asks for no T1 or T2 frames until a Report without it.
	BaseLayerOnly bool `json:"base_layer_only,omitempty"`
}

// Audience counts the viewers of one match on one relay.
type Audience struct {
	Relay string `json:"relay"`
	// AgeMillis is the time since the relay counted. The youngest entry of a relay wins.
	AgeMillis       int `json:"age_ms"`
	ViewerCount     int `json:"viewers"`
	StrugglingCount int `json:"struggling"`
	// JoinedCount of the viewers came without a cursor, and so have not moved from another relay.
	JoinedCount int `json:"joined,omitempty"`
	// StrugglingRateKbps is the mean measured link rate of the struggling viewers.
	StrugglingRateKbps int `json:"struggling_rate_kbps,omitempty"`
}

// End says that Last is the match's final frame. An origin echoes it to the
// publisher once the end is durable.
type End struct {
	Last FrameID `json:"last"`
	// Interrupted, from a relay, says that an encoder may still continue the match. A subscriber
	// that keeps its connection then gets the new frames, or another End.
	Interrupted bool `json:"interrupted,omitempty"`
}

// Publish is an encoder's first message to each origin of its grant.
type Publish struct {
	Match string `json:"match"`
	Token string `json:"token,omitempty"`
	// Grant is Grant.Signed.
	Grant      string       `json:"grant"`
	Config     StreamConfig `json:"config"`
	ClientTime Microseconds `json:"client_time_us"`
	// Starting is true until the publisher has activated an origin. A full origin refuses
	// a match that is starting before one that is running.
	Starting bool `json:"starting,omitempty"`
	// Backfill asks for Receipt messages. If they come, live frames may skip sequences.
	Backfill bool `json:"backfill,omitempty"`
}

// Activate makes this connection the one that carries frames.
type Activate struct {
	// SavedThrough is the Last of the newest Saved message from any origin.
	SavedThrough uint32 `json:"saved_through"`
	// SentThrough is at least the highest sequence that any origin has been sent.
	SentThrough uint32 `json:"sent_through,omitempty"`
	// TargetKbps is the encoder's current target bitrate.
	TargetKbps int `json:"target_kbps,omitempty"`
	// HasKeyframeBudget is true if the publisher limits the bytes of requested keyframes
	// itself. Otherwise an origin that takes over allows no burst of requests.
	HasKeyframeBudget bool `json:"has_keyframe_budget,omitempty"`
}

// Bitrate commands a new target bitrate.
type Bitrate struct {
	TargetKbps int `json:"target_kbps"`
}

// OriginStatus tells a publisher what it needs to choose between origins. It is
// sent when it changes.
type OriginStatus struct {
	// HasRoots is true if the origin has contact with at least one relay.
	HasRoots bool `json:"has_roots,omitempty"`
	// RootsIdle is true if there are such relays and none of them receives frames.
	// RootsNewest is then the newest frame that any has.
	RootsIdle   bool    `json:"roots_starved,omitempty"`
	RootsNewest FrameID `json:"roots_newest,omitzero"`
	// SaveError says why this origin cannot save frames now, or is empty.
	SaveError string `json:"save_error,omitempty"`
	// IsSavingSlow is true if saving falls behind. A standby also sets it for a minute after that.
	IsSavingSlow bool `json:"saving_slow,omitempty"`
	// HasLostPacket is true on a standby connection that has ever lost a packet of the publisher.
	HasLostPacket bool `json:"packet_lost,omitempty"`
	MovePreference
}

// MovePreference steers the moves that no failure forces.
type MovePreference struct {
	// RequestsMove is true at times on an active origin whose host withholds CPU time.
	RequestsMove bool `json:"move_requested,omitempty"`
	// IsBusy is true on a standby that takes a match only after a failure.
	IsBusy bool `json:"busy,omitempty"`
}
