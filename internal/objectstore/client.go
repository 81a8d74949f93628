// Package objectstore is a client for the part of the S3 API that all compatible servers have. It uses no conditional
// write and no checksum trailer. A write succeeds only once the object has been read back.
package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
)

const (
	// MaxPageSize is the most names in one result of ListNames.
	MaxPageSize = 1000

	// requestTimeout bounds a request with its retries. transferTimeout applies to one that can carry a whole part.
	requestTimeout  = 10 * time.Second
	transferTimeout = 2 * time.Minute
	maxRetryDelay   = 100 * time.Millisecond
	// probeName is that of an object that need not exist. See checkReadable.
	probeName = "probe"
)

// ErrNotFound is wrapped by the error for an object that does not exist.
var ErrNotFound = errors.New("the object does not exist")

// Client reads and writes the objects below the prefix of Config.URL. It is safe for concurrent use.
type Client struct {
	api    *s3.Client
	bucket *string
	prefix string
}

// NewClient validates config and reads the credentials, but makes no request.
func NewClient(config Config) (*Client, error) {
	bucket, prefix, urlError := config.parseURL()
	_, credentialsError := config.readCredentials(context.Background())
	if err := cmp.Or(urlError, config.validateEndpoint(), credentialsError); err != nil {
		return nil, err
	}
	options := s3.Options{
		Region:                     config.getRegion(),
		Credentials:                aws.NewCredentialsCache(aws.CredentialsProviderFunc(config.readCredentials)),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxBackoff, options.RateLimiter = maxRetryDelay, ratelimit.None
		}),
		HTTPClient: newHTTPClient(dialer.DialContext), HTTPSignerV4: &requestSigner{},
	}
	if config.Endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &config.Endpoint, !config.IsVirtualHosted
	}
	return &Client{api: s3.New(options), bucket: &bucket, prefix: prefix}, nil
}

func (c *Client) formatKey(name string) *string { return new(c.prefix + name) }

// wrapError drops the type of err, so that no caller takes a timeout of the server for the end of its own context.
func wrapError(action, name string, err error) error {
	if err == nil {
		return nil
	}
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	if !isAPIError {
		return fmt.Errorf("%s %q in the object store: %v", action, name, err.Error())
	} else if apiError.ErrorCode() == "NoSuchKey" { // a 404 without that code can be a proxy's
		return fmt.Errorf("%s %q in the object store: %w", action, name, ErrNotFound)
	}
	return fmt.Errorf("%s %q in the object store: %s: %.300s", action, name, apiError.ErrorCode(), apiError.ErrorMessage())
}

// checkReadable returns nil if the server answers a read. It follows each answer that does not tell an absent object from
// a failure: a 404 without a body, and an empty list, which is all that SeaweedFS returns while it shuts down.
func (c *Client) checkReadable(ctx context.Context) error {
	output, err := c.api.GetObject(ctx, &s3.GetObjectInput{Bucket: c.bucket, Key: c.formatKey(probeName)})
	if err == nil {
		return output.Body.Close()
	} else if err = wrapError("read", probeName, err); errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// GetSize returns the size of an object.
func (c *Client) GetSize(ctx context.Context, name string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	output, err := c.api.HeadObject(ctx, &s3.HeadObjectInput{Bucket: c.bucket, Key: c.formatKey(name)})
	if _, isAbsent := errors.AsType[*types.NotFound](err); isAbsent {
		return 0, cmp.Or(c.checkReadable(ctx), fmt.Errorf("find %q in the object store: %w", name, ErrNotFound))
	} else if err != nil {
		return 0, wrapError("find", name, err)
	}
	return aws.ToInt64(output.ContentLength), nil
}

// ReadObject returns a whole object, which must have at most maxSize bytes.
func (c *Client) ReadObject(ctx context.Context, name string, maxSize int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	output, err := c.api.GetObject(ctx, &s3.GetObjectInput{Bucket: c.bucket, Key: c.formatKey(name)})
	if err != nil {
		return nil, wrapError("read", name, err)
	}
	defer output.Body.Close()
	content, err := io.ReadAll(io.LimitReader(output.Body, maxSize+1))
	if int64(len(content)) > maxSize {
		err = fmt.Errorf("it has more than %d bytes", maxSize)
	}
	return content, wrapError("read", name, err)
}

// ReadRange calls read with the size bytes at offset. size must be positive.
func (c *Client) ReadRange(ctx context.Context, name string, offset, size int64, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+size-1)
	output, err := c.api.GetObject(ctx, &s3.GetObjectInput{Bucket: c.bucket, Key: c.formatKey(name), Range: &byteRange})
	if err != nil {
		return wrapError("read", name, err)
	}
	defer output.Body.Close()
	if output.ContentLength != nil && *output.ContentLength != size {
		return wrapError("read", name, fmt.Errorf("the response to %s has %d bytes", byteRange, *output.ContentLength))
	}
	return read(io.LimitReader(output.Body, size))
}

// DeleteObject also succeeds if the object does not exist.
func (c *Client) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := c.api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: c.bucket, Key: c.formatKey(name)})
	if err = wrapError("delete", name, err); errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// ListNames returns, in order, the first limit names that start with prefix and follow after. hasMore is false
// if no further name does.
func (c *Client) ListNames(ctx context.Context, prefix, after string, limit int) (names []string, hasMore bool, err error) {
	input := &s3.ListObjectsV2Input{Prefix: c.formatKey(prefix), MaxKeys: new(int32(min(limit, MaxPageSize)))}
	if after > prefix {
		input.StartAfter = c.formatKey(after)
	}
	err = c.visitPages(ctx, input, func(page *s3.ListObjectsV2Output) (continues bool) {
		for _, object := range page.Contents {
			key := aws.ToString(object.Key)
			if !strings.HasPrefix(key, *input.Prefix) { // SeaweedFS continues beyond the prefix if after follows it
				hasMore = false
				return false
			}
			names = append(names, key[len(c.prefix):])
		}
		hasMore = aws.ToBool(page.IsTruncated) || len(names) > limit
		return len(names) < limit
	})
	return names[:min(len(names), limit)], hasMore, err
}

// ListDirectories returns the distinct first components of the names that have a slash.
func (c *Client) ListDirectories(ctx context.Context) (directories []string, err error) {
	input := &s3.ListObjectsV2Input{Prefix: &c.prefix, Delimiter: new("/")}
	err = c.visitPages(ctx, input, func(page *s3.ListObjectsV2Output) (continues bool) {
		for _, common := range page.CommonPrefixes {
			directories = append(directories, strings.TrimSuffix(strings.TrimPrefix(aws.ToString(common.Prefix), c.prefix), "/"))
		}
		return true
	})
	return directories, err
}

func (c *Client) visitPages(ctx context.Context, input *s3.ListObjectsV2Input, visit func(*s3.ListObjectsV2Output) bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	input.Bucket = c.bucket
	for pages := s3.NewListObjectsV2Paginator(c.api, input); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		switch err = wrapError("list", *input.Prefix, err); {
		case errors.Is(err, ErrNotFound):
			return errors.New("the object store has taken a list for the read of an object; --object-store-endpoint must not name the bucket")
		case err != nil:
			return err
		case page.IsTruncated == nil: // the SDK decodes a body that ends early as an empty page
			return wrapError("list", *input.Prefix, errors.New("the response lacks IsTruncated"))
		case *page.IsTruncated && aws.ToString(page.NextContinuationToken) == "":
			return wrapError("list", *input.Prefix, errors.New("a truncated response lacks NextContinuationToken"))
		case !visit(page):
			return nil
		case !*page.IsTruncated && len(page.Contents) == 0: // also for a list of directories, so that the probe covers reads
			return c.checkReadable(ctx)
		}
	}
	return nil
}
