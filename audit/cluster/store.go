//go:build linux

package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// firstStorePort differs between audit processes, because SeaweedFS names sockets in /tmp after its ports.
var firstStorePort = 10000 + os.Getpid()%2500*4

var storeServices = []string{"s3", "master", "volume", "filer"}

// startStore starts SeaweedFS with one bucket, and returns the flags that name it.
func (c *Cluster) startStore() (flags []string) {
	c.Store = c.newNode("store", 0)
	directory := c.Store.dataDirectory
	PanicOnError(os.Mkdir(directory, 0o700))
	c.Store.environment = []string{"HOME=" + directory, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1", "AWS_ACCESS_KEY_ID=audit", "AWS_SECRET_ACCESS_KEY=audit"}
	c.Store.arguments = []string{
		"weed", "-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=0.0.0.0",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=64MiB",
		"-filer", "-filer.localSocket=" + directory + "/filer.socket", "-s3", "-s3.localSocket=" + directory + "/s3.socket", "-s3.port.iceberg=0",
	}
	for index, service := range storeServices {
		c.Store.AddFlags(fmt.Sprintf("-%s.port=%d", service, firstStorePort+index))
	}
	c.Store.createNamespace()
	c.Store.Start()
	credentials := filepath.Join(directory, "credentials.json")
	PanicOnError(os.WriteFile(credentials, []byte(`{"AccessKeyId": "audit", "SecretAccessKey": "audit"}`), 0o600))
	return []string{"--object-store", "s3://recordings/audit", "--object-store-endpoint", c.getStoreURL(), "--object-store-credentials", credentials}
}

func (c *Cluster) getStoreURL() string {
	return fmt.Sprintf("http://%s:%d", c.Store.Address, firstStorePort)
}

// ProbeStore creates the bucket unless it exists, and returns the result of a write to it: "ok" or an error.
func (c *Cluster) ProbeStore() string {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	api := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: new(c.getStoreURL()), UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: "audit", SecretAccessKey: "audit"}, nil
		}),
	})
	_, _ = api.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("recordings")}) // It exists after a restart.
	if _, err := api.PutObject(ctx, &s3.PutObjectInput{Bucket: new("recordings"), Key: new("probe"), Body: bytes.NewReader(make([]byte, 4096))}); err != nil {
		return err.Error()
	}
	return "ok"
}

// Close kills all processes.
func (c *Cluster) Close() {
	Kill(c.Nodes...)
	if c.Store == nil {
		return
	}
	Kill(c.Store)
	for index, service := range storeServices {
		os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, firstStorePort+10000+index))
	}
}
