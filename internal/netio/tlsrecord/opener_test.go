package tlsrecord

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
)

// runOpeners runs test with crypto/cipher, and with the assembly if the CPU has it. sealNext uses crypto/cipher.
func runOpeners(t *testing.T, test func(t *testing.T, o *Opener, sealNext func(contentType, []byte) []byte)) {
	for _, usesAssembly := range slices.Compact([]bool{false, slices.Contains(vectorSizes, wideVectorSize)}) {
		var o Opener
		o.installSecret(usesAssembly)
		secret, sequence := o.keyLog.secret, uint64(0)
		key, iv := secret.deriveKeys()
		t.Run(map[bool]string{false: "standard", true: "assembly"}[usesAssembly], func(t *testing.T) {
			test(t, &o, func(kind contentType, content []byte) []byte {
				record := sealStandardRecord(key, computeNonce(iv, sequence), kind, content)
				if sequence++; kind == typeHandshake && bytes.Equal(content, keyUpdateMessage) {
					secret.advance()
					key, iv = secret.deriveKeys()
					sequence = 0
				}
				return record
			})
		})
	}
}

func TestOpenerReturnsTheContentOfEveryTailSize(t *testing.T) {
	random := createRandomBytes(maxContentSize)
	runOpeners(t, func(t *testing.T, o *Opener, sealNext func(contentType, []byte) []byte) {
		for index := range 3*maxGroupSize + 2 {
			for _, content := range [][]byte{random[:index], random[index:]} {
				output, err := o.AppendContent([]byte{1}, sealNext(typeApplicationData, content))
				if err != nil || output[0] != 1 || !bytes.Equal(output[1:], content) {
					t.Fatalf("size %d: got %d bytes and error %v; expected the prefix and the content", len(content), len(output), err)
				}
			}
		}
	})
}

func TestOpenerRejectsAChangeOfAnyByte(t *testing.T) {
	content := createRandomBytes(2*maxGroupSize + 21)
	runOpeners(t, func(t *testing.T, o *Opener, sealNext func(contentType, []byte) []byte) {
		record := sealNext(typeApplicationData, content)
		for index := range record {
			changed := bytes.Clone(record)
			changed[index] ^= 1
			for _, invalid := range [][]byte{changed, record[:index]} {
				o.sequence = 0
				if output, err := o.AppendContent(nil, invalid); !errors.Is(err, errInvalidRecord) || len(output) > 0 {
					t.Fatalf("byte %d: got %d bytes and error %v; expected errInvalidRecord", index, len(output), err)
				}
			}
		}
	})
}

func TestOpenerFollowsTicketsKeyUpdatesAndAlerts(t *testing.T) {
	runOpeners(t, func(t *testing.T, o *Opener, sealNext func(contentType, []byte) []byte) {
		var output []byte
		var errs [5]error
		for index, record := range [][]byte{
			sealNext(typeHandshake, []byte{messageNewSessionTicket, 0, 0, 0}), sealNext(typeHandshake, keyUpdateMessage),
			sealNext(typeApplicationData, []byte("frame")), sealNext(typeAlert, []byte{1, alertCloseNotify}), sealNext(typeAlert, []byte{2, 80}),
		} {
			output, errs[index] = o.AppendContent(output, record)
		}
		if string(output) != "frame" || errors.Join(errs[:3]...) != nil || !errors.Is(errs[3], io.EOF) || errs[4] == nil {
			t.Errorf("got %q and errors %v; expected only the frame, then io.EOF, then an error", output, errs)
		}
	})
}
