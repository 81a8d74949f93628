package archive

import (
	"errors"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestNodeThatCannotReachTheObjectStoreRefusesAnUpload(t *testing.T) {
	config, proxy := s3test.StartInMemory(t)
	proxy.SetFault(s3test.SimulateShutdown)
	node := startCluster(t, Config{SweepInterval: time.Hour, ObjectStore: config}).nodes["a"]
	testenv.WaitUntil(t, testTimeout, func() error {
		if node.objects.bucket.GetProbeError() == nil {
			return errors.New("no probe has failed")
		}
		return nil
	})
	request := nodeapi.UploadRequest{URL: config.URL, Directory: bucket.NewDirectory()}
	request.Match.Match = "m"
	_, err := node.startUpload(t.Context(), &request)
	testenv.RequireErrorContains(t, err, "in the object store")
}
