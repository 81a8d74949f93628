package container

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/asticode/go-astits"

	"tuvalo.example/spectator/internal/media/codec"
)

// maxPendingTableSize bounds what astits holds of tables that never become complete.
const maxPendingTableSize = 1 << 20

// programTables follows a transport stream's PAT and PMTs. The zero value is ready to use.
type programTables struct {
	programs []transportProgram

	parser      *astits.Demuxer
	input       packetFeed
	pendingSize int // the bytes since parser last returned a table
}

type transportProgram struct {
	astits.PATProgram
	table *astits.PMTData // nil until it arrives
}

// packetFeed gives astits one packet at a time. io.EOF would make it parse incomplete tables.
type packetFeed struct{ bytes.Reader }

func (f *packetFeed) Read(buffer []byte) (int, error) {
	if f.Len() == 0 {
		return 0, context.Canceled
	}
	return f.Reader.Read(buffer)
}

// addPacket reports whether packet has completed a table.
func (t *programTables) addPacket(pid uint16, packet []byte) (hasTable bool) {
	hasPID := func(program transportProgram) bool { return program.ProgramMapID == pid }
	if pid != astits.PIDPAT && !slices.ContainsFunc(t.programs, hasPID) {
		return false
	}
	t.pendingSize += len(packet)
	if t.parser == nil || t.pendingSize > maxPendingTableSize {
		t.parser = astits.NewDemuxer(context.Background(), &t.input, astits.DemuxerOptPacketSize(transportPacketSize))
		t.pendingSize = 0
	}
	t.input.Reset(packet)
	// An error is the end of input, or a corrupt table, which will be repeated.
	for table, err := t.parser.NextData(); err == nil; table, err = t.parser.NextData() {
		t.pendingSize, hasTable = 0, true
		if table.PAT != nil {
			t.setPrograms(table.PAT.Programs)
		}
		for index, program := range t.programs {
			if table.PMT != nil && table.PMT.ProgramNumber == program.ProgramNumber {
				t.programs[index].table = table.PMT
			}
		}
	}
	return hasTable
}

func (t *programTables) setPrograms(entries []*astits.PATProgram) {
	const networkProgramNumber = 0
	previous := t.programs
	t.programs = nil
	for _, entry := range entries {
		index := slices.IndexFunc(previous, func(program transportProgram) bool { return program.PATProgram == *entry })
		if index >= 0 {
			t.programs = append(t.programs, previous[index])
		} else if entry.ProgramNumber != networkProgramNumber {
			t.programs = append(t.programs, transportProgram{PATProgram: *entry})
		}
	}
}

// listVideoTracks returns the video streams of all programs. isComplete is false while a table is missing.
func (t *programTables) listVideoTracks() (pids []uint16, tracks []videoTrack, isComplete bool) {
	isComplete = len(t.programs) > 0
	for _, program := range t.programs {
		if program.table == nil {
			isComplete = false
			continue
		}
		for _, entry := range program.table.ElementaryStreams {
			if !entry.StreamType.IsVideo() || slices.Contains(pids, entry.ElementaryPID) {
				continue
			}
			track := videoTrack{description: fmt.Sprintf("MPEG-TS with %s", entry.StreamType)}
			if entry.StreamType == astits.StreamTypeH264Video {
				track.codec = codec.H264
			}
			pids, tracks = append(pids, entry.ElementaryPID), append(tracks, track)
		}
	}
	return pids, tracks, isComplete
}

// listAudioTracks returns the audio streams of all programs. Only those beside videoPID can be published.
// It warns of streams that are neither audio nor video.
func (t *programTables) listAudioTracks(input stream, videoPID uint16) (pids []uint16, tracks []audioTrack) {
	isVideo := func(entry *astits.PMTElementaryStream) bool { return entry.ElementaryPID == videoPID }
	for _, program := range t.programs {
		if program.table == nil {
			continue
		}
		isVideoProgram := slices.ContainsFunc(program.table.ElementaryStreams, isVideo)
		for _, entry := range program.table.ElementaryStreams {
			track, isAudio := describeTransportAudio(entry)
			if !isVideoProgram {
				track.err = errors.New("it belongs to another MPEG-TS program than the video")
			}
			if isAudio {
				pids, tracks = append(pids, entry.ElementaryPID), append(tracks, track)
			} else if !entry.StreamType.IsVideo() {
				input.warnOfIgnoredTrack(false)
			}
		}
	}
	return pids, tracks
}

// findClockPID returns the PCR_PID of the program that lists videoPID as H.264.
func (t *programTables) findClockPID(videoPID uint16) (pid uint16, isListed bool) {
	isVideo := func(entry *astits.PMTElementaryStream) bool {
		return entry.ElementaryPID == videoPID && entry.StreamType == astits.StreamTypeH264Video
	}
	for _, program := range t.programs {
		if program.table != nil && slices.ContainsFunc(program.table.ElementaryStreams, isVideo) {
			return program.table.PCRPID, true
		}
	}
	return 0, false
}
