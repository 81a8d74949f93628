package cluster

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"io"
	"slices"
)

const (
	// maxPlainEpochCount is the most epochs that a match with ledgers can save. Release 6194cdb allowed ten times as many.
	maxPlainEpochCount = 5000
	maxUnpackedSize    = 64 << 20
)

// DecidedEpochs is a JSON array. Beyond maxPlainEpochCount, which would exceed a write to etcd, it is
// instead a string with that array in DEFLATE, and with numbers and timestamps as differences.
type DecidedEpochs []DecidedEpoch

// MarshalJSON implements json.Marshaler.
func (e DecidedEpochs) MarshalJSON() ([]byte, error) {
	if len(e) <= maxPlainEpochCount {
		return json.Marshal([]DecidedEpoch(e))
	}
	differences := slices.Clone([]DecidedEpoch(e))
	for index := 1; index < len(e); index++ {
		differences[index].Epoch -= e[index-1].Epoch
		differences[index].LastTimestamp -= e[index-1].LastTimestamp
	}
	var packed bytes.Buffer
	writer, _ := flate.NewWriter(&packed, flate.DefaultCompression) // only an invalid level fails
	if err := errors.Join(json.NewEncoder(writer).Encode(differences), writer.Close()); err != nil {
		return nil, err
	}
	return json.Marshal(packed.Bytes())
}

// UnmarshalJSON implements json.Unmarshaler.
func (e *DecidedEpochs) UnmarshalJSON(data []byte) error {
	var epochs []DecidedEpoch
	if !bytes.HasPrefix(data, []byte(`"`)) {
		err := json.Unmarshal(data, &epochs)
		*e = epochs
		return err
	}
	var packed []byte
	if err := json.Unmarshal(data, &packed); err != nil {
		return err
	}
	err := json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxUnpackedSize)).Decode(&epochs)
	for index := 1; index < len(epochs); index++ {
		epochs[index].Epoch += epochs[index-1].Epoch
		epochs[index].LastTimestamp += epochs[index-1].LastTimestamp
	}
	*e = epochs
	return err
}
