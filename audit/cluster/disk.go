//go:build linux

package cluster

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"

	"tuvalo.example/spectator/audit/record"
)

// Sizes from "Disk format" in internal/archive/README.md.
const (
	segmentHeaderSize = 24
	recordHeaderSize  = 31
)

// optionalFieldSizes maps each flag in a record's kind to the size of the field that it announces.
var optionalFieldSizes = map[byte]int{0x80: 4, 0x40: 8}

// WipeDisk empties a stopped node's disk.
func (n *Node) WipeDisk() { PanicOnError(os.RemoveAll(n.dataDirectory)) }

// RemoveIndex removes a stopped archive node's index.
func (n *Node) RemoveIndex() { PanicOnError(os.RemoveAll(filepath.Join(n.dataDirectory, "index"))) }

// SnapshotDisk copies a stopped node's disk, at most once.
func (n *Node) SnapshotDisk() {
	runProgram("", "cp", "-aT", n.dataDirectory, n.dataDirectory+".snapshot")
}

// RestoreDisk replaces a stopped node's disk with its snapshot.
func (n *Node) RestoreDisk() {
	n.WipeDisk()
	runProgram("", "cp", "-aT", n.dataDirectory+".snapshot", n.dataDirectory)
}

func (n *Node) visitSegments(visit func(path string, data []byte)) {
	paths, err := filepath.Glob(filepath.Join(n.dataDirectory, "segments", "*.segment"))
	PanicOnError(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		PanicOnError(err)
		if len(data) > segmentHeaderSize {
			visit(path, data)
		}
	}
}

// CorruptSegments inverts one byte in every stride bytes of a stopped archive node's segments.
func (n *Node) CorruptSegments(stride int) {
	n.visitSegments(func(path string, data []byte) {
		for offset := stride; offset < len(data); offset += stride {
			data[offset] ^= 0xff
		}
		PanicOnError(os.WriteFile(path, data, 0o600))
	})
}

// ScanDisks counts how many of the stopped archive nodes hold each frame.
func ScanDisks(nodes []*Node) record.DiskScan {
	scan := record.DiskScan{Time: time.Now(), CopyCounts: map[string]map[record.StoredFrame]int{}}
	type key struct {
		match string
		frame record.StoredFrame
	}
	for _, node := range nodes {
		held := map[key]bool{}
		node.visitSegments(func(_ string, data []byte) {
			// The separator's last byte is inverted in some entries.
			for entry := range bytes.SplitSeq(data[segmentHeaderSize:], data[12:19]) {
				if match, frame := parseFrameRecord(entry[min(len(entry), 1):]); match != "" {
					held[key{match, frame}] = true
				}
			}
		})
		for k := range held {
			if scan.CopyCounts[k.match] == nil {
				scan.CopyCounts[k.match] = map[record.StoredFrame]int{}
			}
			scan.CopyCounts[k.match][k.frame]++
		}
	}
	return scan
}

// parseFrameRecord returns an empty match unless entry starts with a whole Frame record.
func parseFrameRecord(entry []byte) (match string, frame record.StoredFrame) {
	if len(entry) < recordHeaderSize || entry[8] != 1 {
		return "", frame
	}
	matchOffset := recordHeaderSize
	for flag, fieldSize := range optionalFieldSizes {
		if entry[9]&flag != 0 {
			matchOffset += fieldSize
		}
	}
	size, payloadOffset := int(binary.BigEndian.Uint32(entry[4:])), matchOffset+int(entry[10])
	if size > len(entry) || size < payloadOffset {
		return "", frame
	}
	frame.Epoch, frame.Sequence = binary.BigEndian.Uint32(entry[11:]), binary.BigEndian.Uint32(entry[15:])
	frame.Checksum = crc32.ChecksumIEEE(entry[payloadOffset:size])
	id, _, _ := bytes.Cut(entry[matchOffset:payloadOffset], []byte("@"))
	return string(id), frame
}
