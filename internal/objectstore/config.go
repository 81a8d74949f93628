package objectstore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"tuvalo.example/spectator/internal/auth"
)

const (
	defaultRegion = "us-east-1"
	// credentialsLifetime is how long the contents of a credentials file are used before it is read again.
	credentialsLifetime = 10 * time.Second
)

// urlPattern admits no component of PREFIX that a server could take for a relative path.
var urlPattern = regexp.MustCompile(`^s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/\w[\w.=-]*)*)/?$`)

// Config holds the flags that coordinators and archive nodes share. The zero value means no object store.
type Config struct {
	URL             string `name:"object-store" help:"Move finished recordings to this S3 bucket. Give all coordinators and archive nodes the same value." placeholder:"s3://BUCKET/PREFIX"`
	Endpoint        string `name:"object-store-endpoint" help:"Address of an S3-compatible server (default: Amazon S3)." placeholder:"URL"`
	IsVirtualHosted bool   `name:"object-store-virtual-hosted" help:"Put the bucket before the host name of --object-store-endpoint instead of in the path."`
	Region          string `name:"object-store-region" help:"Region of the bucket (default: AWS_REGION, or us-east-1)." placeholder:"REGION"`
	CredentialsFile string `name:"object-store-credentials" help:"JSON file with AccessKeyId, SecretAccessKey and optionally SessionToken, which is read again every 10s (default: AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN)." placeholder:"FILE"`
}

// parseURL returns a prefix that is empty or ends with a slash.
func (c *Config) parseURL() (bucket, prefix string, err error) {
	groups := urlPattern.FindStringSubmatch(c.URL)
	if groups == nil {
		return "", "", fmt.Errorf("--object-store %.200q must have the form s3://BUCKET or s3://BUCKET/PREFIX, "+
			"with letters, digits and the characters . _ = - / in PREFIX", c.URL)
	}
	return groups[1], strings.TrimPrefix(groups[2]+"/", "/"), nil
}

func (c *Config) validateEndpoint() error {
	parsed, err := url.Parse(c.Endpoint)
	isHTTP := err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
	if c.Endpoint != "" && (!isHTTP || strings.ContainsAny(c.Endpoint, "?#@")) {
		return errors.New("--object-store-endpoint must be an http or https URL without a user name or a query")
	}
	return nil
}

func (c *Config) getRegion() string { return cmp.Or(c.Region, os.Getenv("AWS_REGION"), defaultRegion) }

// readCredentials is the only source of credentials. The SDK's default chain would contact an instance metadata address.
func (c *Config) readCredentials(context.Context) (aws.Credentials, error) {
	if c.CredentialsFile == "" {
		credentials := aws.Credentials{
			AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
			SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		}
		if !credentials.HasKeys() {
			return credentials, errors.New(
				"--object-store needs --object-store-credentials, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
		}
		return credentials, nil
	}
	content, err := auth.ReadTextFile(c.CredentialsFile)
	if err != nil {
		return aws.Credentials{}, fmt.Errorf("--object-store-credentials: %w", err)
	}
	var credentials aws.Credentials
	if err := json.Unmarshal(content, &credentials); err != nil || !credentials.HasKeys() {
		var detail string // err could quote a secret
		if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
			detail = fmt.Sprintf(", but has a syntax error at byte %d", syntaxError.Offset)
		}
		return aws.Credentials{}, fmt.Errorf(
			"--object-store-credentials %s must be a JSON object with AccessKeyId and SecretAccessKey%s", c.CredentialsFile, detail)
	}
	credentials.CanExpire, credentials.Expires = true, time.Now().Add(credentialsLifetime)
	return credentials, nil
}

// GetLocation returns URL in the one form that nodes compare.
func (c *Config) GetLocation() string { return strings.TrimSuffix(c.URL, "/") }

// FormatArguments returns c as the flags of a node.
func (c *Config) FormatArguments() []string {
	arguments := []string{
		"--object-store=" + c.URL, "--object-store-endpoint=" + c.Endpoint,
		"--object-store-region=" + c.Region, "--object-store-credentials=" + c.CredentialsFile,
	}
	if c.IsVirtualHosted {
		arguments = append(arguments, "--object-store-virtual-hosted")
	}
	return arguments
}
