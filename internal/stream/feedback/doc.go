// Package feedback carries what flows from viewers to the encoder. It merges and limits
// keyframe requests, counts a match's audience across the relay tree, and derives the
// encoder's target bitrate from it. Its types do no I/O, take the time as an argument, and
// are not safe for concurrent use. journal/decisions/keyframe-requests.md and
// journal/decisions/bitrate-control.md explain the constants.
package feedback
