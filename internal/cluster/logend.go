package cluster

// LogEnd is the end of the synced records on an archive node's disk. It never decreases on one Disk.
type LogEnd struct {
	// Disk changes when the disk is emptied or its index is rebuilt.
	Disk    string `json:"disk"`
	Segment uint32 `json:"segment"`
	Offset  int64  `json:"offset"`
}
