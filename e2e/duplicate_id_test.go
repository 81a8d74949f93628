package e2e

import (
	"net"
	"path/filepath"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestArchiveProcessStopsServingOnceAnotherHasItsID(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, TLS: true})
	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	successor := c.NewProcess("successor", "archive", "--id=archive-0", "--data-dir="+t.TempDir(),
		"--credentials="+filepath.Join(c.Spec.CredentialsDirectory, "archive"), "--coordinators="+c.FindNode("coordinator-0").InternalURL,
		"--internal-listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0")
	testenv.RequireNoError(t, successor.Start())
	defer successor.Kill()

	waitForLogText(t, c, "archive-0", "is in use by a later process")
	waitForLogText(t, c, "archive-0", "drain finished")
	if connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", c.FindNode("archive-0").Internal.String()); err == nil {
		t.Error("the replaced process still accepts connections", connection.Close())
	}
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t))) // it fails unless every frame is saved
	waitForOutput(t, c, "Under-replicated matches: 0", "status")
}
