package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxAudioHold is how long after the previous write a viewer's audio waits for video, with which it costs no
	// write of its own. It is shorter than the driver's heartbeat timer, so audio replaces the heartbeats.
	maxAudioHold = protocol.HeartbeatInterval - 15*time.Millisecond
	// holeLookback frames before a keyframe include a T1 frame, which a starved relay lacks.
	holeLookback = 2
	// No decision distinguishes rates above ampleRateRatio of the stream's.
	ampleRateRatio = 4.0
	// fastRateRatio is the least ratio of link rate to stream rate at which a viewer is promised every frame.
	fastRateRatio = 1.5
)

// Parameters tune the choice of frames. The journal has the measurements behind them, in scheduler-rewrite.md,
// token-buckets.md, joiner-failover.md and audio-delivery.md.
type Parameters struct {
	Link estimator.Parameters

	// The window of audio allows a queue of AudioQueueTime, which exceeds that of a weak link's video.
	AudioQueueTime time.Duration
	// A video frame that would be late at OptimisticRateRatio times the link's rate only probes the
	// link, with one chunk in each ProbeInterval.
	OptimisticRateRatio float64
	ProbeInterval       time.Duration

	// A keyframe that is captured WarmUpRoundTrips after a join finds the connection and its standby warm.
	WarmUpRoundTrips float64
	// A relay that skips frames is starved, and a joiner leaves it within MoveTime if there is a better one.
	MoveTime time.Duration

	// A frame must reach the viewer ReceiptMargin before its deadline, and TimerMargin before the
	// viewer would discard it. The viewer counts the uplink's delay as age.
	ReceiptMargin time.Duration
	TimerMargin   time.Duration
	// MaxSlack absorbs the estimator's errors on a link that does not carry the stream.
	MaxSlack time.Duration
	// MarginBytes covers control messages and retransmissions, which matter on a narrow link.
	MarginBytes   int
	MaxByteMargin time.Duration
	// On a steady link, they delay a frame by at most SteadyJitterFactor times the jitter.
	SteadyJitterFactor float64
	// A joiner's cached keyframe must leave BurstRoundTrips, which is how long the catch-up window takes
	// to drain when a burst ends. That is also the time of a failover, and of TCP's slow start.
	BurstRoundTrips float64
	// However short the round trip, one lost packet can cost a retransmission timeout and a larger margin.
	MinCachedSlack time.Duration
	// Any link carries a still picture in state full. After its end, margins apply for RemeasureMarginTime,
	// in which a slow link leaves that state.
	RemeasureMarginTime time.Duration
	// A prediction for a frame needs an acknowledgement of bytes that arrived at most MaxAckAge before its capture.
	MaxAckAge time.Duration
	// When a token bucket is empty, its link is assumed to have at least MinBucketRateRatio of the stream's rate.
	MinBucketRateRatio float64
	// A slow link's deadlines rely on at most MaxRiseRatio of its sustained rate.
	MaxRiseRatio float64

	// A reduced link gets a T1 frame if its lag plus the frame's cost is below T1Budget. A frame
	// of mean size costs T1Cost at the stream's rate, and others in proportion to their transfer time.
	T1Budget time.Duration
	T1Cost   time.Duration
	// A reduced link that lags by at most MaxTailLag finishes its GOP.
	MaxTailLag time.Duration

	// A link is measured once it has acknowledged MeasuredTime of the stream, or more if its rate ratio is below 2.
	MeasuredTime time.Duration
	// No token bucket holds MaxBurstTime of the stream.
	MaxBurstTime time.Duration
	// A link that keeps up delivers at the stream's rate, whatever its own. So a low
	// rate is evidence only at a lag above KeepUpLag. Older audio is part of a backlog.
	KeepUpLag time.Duration
	// A fast link can be slow for MinSlowTime without losing a frame, and for
	// SlowStartRoundTrips more while TCP finds its rate.
	MinSlowTime         time.Duration
	SlowStartRoundTrips float64
	// MaxSlowTime keeps a link reduced through the good phases of a phone's link.
	MaxSlowTime time.Duration
	// A child relay loses no frame before RelayReducedLag, so that it can first move its viewers.
	RelayReducedLag time.Duration

	// The queue that each state's window allows. It includes the wait for the next acknowledgement.
	ProbingQueueTime time.Duration
	FullQueueTime    time.Duration
	ReducedQueueTime time.Duration
	ShortQueueTime   time.Duration
	// On a narrow link, estimator.MinFlightSize adds at most MinWindowQueueTime to the response time, because
	// more would overflow the queue.
	MinWindowQueueTime time.Duration
	// The first chunks of a keyframe probe for a higher rate with a larger window.
	KeyframeWindowGain float64
	// The least round trip of a slow link expires after RoundTripLifetime without a confirmation.
	RoundTripLifetime time.Duration
}

// DefaultParameters are those of the product.
var DefaultParameters = Parameters{
	Link: estimator.DefaultParameters,

	AudioQueueTime:      400 * time.Millisecond,
	OptimisticRateRatio: 1.5,
	ProbeInterval:       3 * time.Second,

	WarmUpRoundTrips: 3,
	MoveTime:         time.Second,

	ReceiptMargin:       70 * time.Millisecond,
	TimerMargin:         10 * time.Millisecond,
	MaxSlack:            150 * time.Millisecond,
	MarginBytes:         3000,
	MaxByteMargin:       200 * time.Millisecond,
	SteadyJitterFactor:  3,
	BurstRoundTrips:     5,
	MinCachedSlack:      330 * time.Millisecond,
	RemeasureMarginTime: 4 * time.Second,
	MaxAckAge:           900 * time.Millisecond,
	MinBucketRateRatio:  0.25,
	MaxRiseRatio:        1.3,

	T1Budget:   1300 * time.Millisecond,
	T1Cost:     800 * time.Millisecond,
	MaxTailLag: 400 * time.Millisecond,

	MeasuredTime:        time.Second,
	MaxBurstTime:        2 * time.Second,
	KeepUpLag:           300 * time.Millisecond,
	MinSlowTime:         1800 * time.Millisecond,
	SlowStartRoundTrips: 4,
	MaxSlowTime:         8 * time.Second,
	RelayReducedLag:     1500 * time.Millisecond,

	ProbingQueueTime:   170 * time.Millisecond,
	FullQueueTime:      700 * time.Millisecond,
	ReducedQueueTime:   125 * time.Millisecond,
	ShortQueueTime:     80 * time.Millisecond,
	MinWindowQueueTime: 150 * time.Millisecond,
	KeyframeWindowGain: 1.5,
	RoundTripLifetime:  10 * time.Second,
}
