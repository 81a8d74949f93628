// Package s3test gives tests a real S3 server, SeaweedFS, and a proxy that injects its faults.
package s3test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	accessKey, secretKey = "test-access-key", "test-secret-key"
	bucketName           = "recordings"
	startTimeout         = 2 * time.Minute
)

// Server is a SeaweedFS process with one bucket. It listens only on loopback, and checks signatures.
type Server struct {
	*localcluster.Process
	endpoint string
	api      *s3.Client
}

// Start returns a server that accepts writes. It stops with the test.
func Start(t testing.TB) *Server {
	t.Helper()
	s := Launch(t)
	s.WaitUntilReady(t)
	return s
}

// Launch is Start without WaitUntilReady.
func Launch(t testing.TB) *Server {
	t.Helper()
	directory := t.TempDir()
	var commandLine []string
	environment := []string{"HOME=" + directory, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}
	// A cluster reserves the ports, and lets no process outlive the test. Its first node runs the server instead.
	ports := testenv.Must(localcluster.New(localcluster.Spec{
		Binary: testenv.RequireProgram(t, "weed"), Directory: directory, Archives: 4,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			node.StartCommand = func(command *exec.Cmd) error {
				command.Args, command.Dir, command.Env = commandLine, directory, environment
				return command.Start()
			}
		},
	}))(t)
	t.Cleanup(ports.Close)
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKey, secretKey)
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	commandLine = []string{
		"weed", "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=64MiB",
		"-filer", "-filer.localSocket=filer.socket", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.socket", "-s3.port.iceberg=0",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		node := ports.Nodes[index]
		commandLine = append(commandLine,
			fmt.Sprintf("-%s.port=%d", service, node.Internal.Port), fmt.Sprintf("-%s.port.grpc=%d", service, node.Admin.Port))
		t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, node.Admin.Port)) }) // no flag moves it
	}
	s := &Server{Process: ports.Nodes[0].Process, endpoint: ports.Nodes[0].InternalURL}
	s.api = s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &s.endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
	testenv.RequireNoError(t, s.Start())
	return s
}

// WaitUntilReady takes about 15 s after each start, for which SeaweedFS delays every write but its first.
func (s *Server) WaitUntilReady(t testing.TB) {
	t.Helper()
	client := testenv.Must(objectstore.NewClient(s.NewConfig(t)))(t)
	testenv.WaitUntil(t, startTimeout, func() error {
		_, _ = s.api.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucketName)}) // it exists after a restart
		for _, name := range []string{"first", "second"} {
			if err := client.PutObject(t.Context(), name, make([]byte, 4096)); err != nil {
				log, _ := os.ReadFile(s.LogPath)
				return fmt.Errorf("%w\n%s", err, log[max(0, len(log)-2000):])
			}
		}
		return nil
	})
}

// NewConfig returns the flags for a prefix that nothing has used.
func (s *Server) NewConfig(t testing.TB) objectstore.Config {
	config := objectstore.Config{
		URL: "s3://" + bucketName + "/" + strings.ToLower(rand.Text()), Endpoint: s.endpoint,
		CredentialsFile: filepath.Join(t.TempDir(), "credentials.json"),
	}
	WriteCredentials(t, config, true)
	return config
}

// WriteCredentials replaces the credentials file of config with one whose secret is right or wrong.
func WriteCredentials(t testing.TB, config objectstore.Config, isValid bool) {
	secret := secretKey
	if !isValid {
		secret = "wrong"
	}
	content := fmt.Appendf(nil, `{"AccessKeyId": %q, "SecretAccessKey": %q}`, accessKey, secret)
	testenv.RequireNoError(t, os.WriteFile(config.CredentialsFile+".new", content, 0o600))
	testenv.RequireNoError(t, os.Rename(config.CredentialsFile+".new", config.CredentialsFile))
}

// ListUploads returns the keys of the incomplete multipart uploads below the prefix of config.
func (s *Server) ListUploads(t testing.TB, config objectstore.Config) (keys []string) {
	t.Helper()
	prefix := strings.TrimPrefix(config.URL, "s3://"+bucketName+"/")
	listed := testenv.Must(s.api.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(bucketName), Prefix: &prefix}))(t)
	for _, upload := range listed.Uploads {
		keys = append(keys, *upload.Key)
	}
	return keys
}
