package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cespare/xxhash/v2"
)

const (
	// minPartSize is the memory of one upload, up to an expected size of 62 GiB.
	minPartSize = 8 << 20
	// targetPartCount is below the 10,000 that S3 permits, because the expected size is an estimate.
	targetPartCount = 8000
)

// PutObject stores a small object, and verifies it.
func (c *Client) PutObject(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := c.putBytes(ctx, name, content); err != nil {
		return err
	}
	stored, err := c.ReadObject(ctx, name, int64(len(content)))
	if err == nil && !bytes.Equal(stored, content) {
		return wrapError("verify", name, errors.New("its content differs from the upload"))
	}
	return err
}

func (c *Client) putBytes(ctx context.Context, name string, content []byte) error {
	_, err := c.api.PutObject(ctx, &s3.PutObjectInput{Bucket: c.bucket, Key: c.formatKey(name), Body: bytes.NewReader(content)})
	return wrapError("write", name, err)
}

// UploadObject stores the output of write, which must not be empty, and verifies it. name must be new. After an error
// it tries to remove what it has stored.
func (c *Client) UploadObject(ctx context.Context, name string, expectedSize int64, write func(io.Writer) error) error {
	u := &upload{Client: c, ctx: ctx, name: name, partSize: int(max(minPartSize, expectedSize/targetPartCount))}
	u.buffer = make([]byte, 0, min(int64(u.partSize), expectedSize))
	err := write(u)
	if err == nil {
		// A completion can fail although the object exists, and succeed although it does not, so only the read counts.
		completionError := u.completeObject()
		if err = u.verifyObject(); err != nil {
			err = cmp.Or(completionError, err)
		}
	}
	if err != nil {
		if u.id != nil {
			_ = c.abortUpload(ctx, c.formatKey(name), u.id) // AbortUploads repeats it
		}
		_ = c.DeleteObject(ctx, name) // no record names it
	}
	return err
}

// upload sends parts of one size, except for the last, because some servers refuse others.
type upload struct {
	*Client
	ctx      context.Context
	name     string
	partSize int
	buffer   []byte
	// id is nil until the content exceeds one part.
	id    *string
	parts []types.CompletedPart
	// hashes covers each part, or the whole object if it has none.
	hashes []uint64
	size   int64
}

func (u *upload) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if len(u.buffer) == u.partSize {
			if err := u.sendPart(); err != nil {
				return 0, err
			}
		}
		count := min(len(remaining), u.partSize-len(u.buffer))
		u.buffer, remaining = append(u.buffer, remaining[:count]...), remaining[count:]
	}
	u.size += int64(len(data))
	return len(data), nil
}

func (u *upload) sendPart() error {
	ctx, cancel := context.WithTimeout(u.ctx, transferTimeout)
	defer cancel()
	key := u.formatKey(u.name)
	if u.id == nil {
		created, err := u.api.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: u.bucket, Key: key})
		if err != nil {
			return wrapError("write", u.name, err)
		}
		u.id = created.UploadId
	}
	number := new(int32(len(u.parts) + 1))
	part, err := u.api.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: u.bucket, Key: key, UploadId: u.id, PartNumber: number, Body: bytes.NewReader(u.buffer),
	})
	if err != nil {
		return wrapError("write", u.name, err)
	}
	u.parts = append(u.parts, types.CompletedPart{ETag: part.ETag, PartNumber: number})
	// The transport may still read the body of an earlier attempt, so the buffer is not reused.
	u.hashes, u.buffer = append(u.hashes, xxhash.Sum64(u.buffer)), make([]byte, 0, u.partSize)
	return nil
}

func (u *upload) completeObject() error {
	ctx, cancel := context.WithTimeout(u.ctx, transferTimeout)
	defer cancel()
	if u.id == nil {
		u.hashes = []uint64{xxhash.Sum64(u.buffer)}
		return u.putBytes(ctx, u.name, u.buffer)
	} else if err := u.sendPart(); err != nil {
		return err
	}
	_, err := u.api.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: u.bucket, Key: u.formatKey(u.name), UploadId: u.id,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
	})
	return wrapError("write", u.name, err)
}

func (u *upload) verifyObject() error {
	size, err := u.GetSize(u.ctx, u.name)
	if err == nil && (size != u.size || int64(len(u.hashes))*int64(u.partSize) < size) {
		return wrapError("verify", u.name, fmt.Errorf("it has %d bytes; expected %d in %d parts", size, u.size, len(u.hashes)))
	}
	for index := 0; index < len(u.hashes) && err == nil; index++ {
		offset := int64(index) * int64(u.partSize)
		err = u.ReadRange(u.ctx, u.name, offset, min(size-offset, int64(u.partSize)), func(content io.Reader) error {
			digest := xxhash.New()
			_, err := io.Copy(digest, content)
			if err == nil && digest.Sum64() != u.hashes[index] {
				err = fmt.Errorf("the part at offset %d differs from the upload", offset)
			}
			return wrapError("verify", u.name, err)
		})
	}
	return err
}

// AbortUploads frees the parts of the incomplete uploads whose names start with prefix.
func (c *Client) AbortUploads(ctx context.Context, prefix string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	listed, err := c.api.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: c.bucket, Prefix: c.formatKey(prefix)})
	for index := 0; err == nil && index < len(listed.Uploads); index++ {
		err = c.abortUpload(ctx, listed.Uploads[index].Key, listed.Uploads[index].UploadId)
	}
	return wrapError("abort the uploads of", prefix, err)
}

func (c *Client) abortUpload(ctx context.Context, key, id *string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := c.api.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: c.bucket, Key: key, UploadId: id})
	if _, isAbsent := errors.AsType[*types.NoSuchUpload](err); isAbsent {
		return nil
	}
	return err
}
