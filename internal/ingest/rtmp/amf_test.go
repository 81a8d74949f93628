package rtmp

import (
	"bytes"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
)

func FuzzReplaceRareValues(f *testing.F) {
	for _, value := range rareValues {
		f.Add(encodeConnect(value).Body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		rewritten := replaceRareValues(body)
		if _, err := amf0.Unmarshal(body); len(rewritten) > len(body) || err == nil && !bytes.Equal(rewritten, body) {
			t.Errorf("%q was rewritten as %q", body, rewritten)
		}
	})
}
