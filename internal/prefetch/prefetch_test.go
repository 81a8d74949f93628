package prefetch

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestEveryRegionOfATLSConnectionIsFound(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	for _, config.MaxVersion = range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		connection, err := tls.Dial("tcp", server.Listener.Addr().String(), config)
		testenv.RequireNoError(t, err)
		s := LocateTLSState(connection)
		for index, region := range []Region{s.connection, s.inputBuffer, s.readCipher[0], s.readCipher[1], s.writeCipher[0], s.writeCipher[1]} {
			if region.size == 0 {
				t.Errorf("%s: region %d is empty; adapt LocateTLSState to this Go release", tls.VersionName(config.MaxVersion), index)
			}
		}
		s.LoadForRead()
		s.LoadForWrite()
		testenv.RequireNoError(t, connection.Close())
	}
}

func TestNilObjectsCanBeLoaded(t *testing.T) {
	GetRegion[[4096]byte](nil).Load()
	if state := LocateTLSState(nil); state != (TLSState{}) {
		t.Errorf("LocateTLSState(nil) = %+v; expected the zero value", state)
	}
}
