package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	documentType = "text/html; charset=utf-8"
	scriptType   = "text/javascript; charset=utf-8"

	// fixedURLCaching applies to a URL whose content changes with the release. It bounds how long
	// browsers load the previous release after an upgrade.
	fixedURLCaching  = "public, max-age=600"
	hashedURLCaching = "public, max-age=31536000, immutable"
)

// resource is a response that was compressed ahead of its requests.
type resource struct {
	contentType, hash   string
	policy              string // the Content-Security-Policy of a document
	content, compressed []byte
}

func newResource(contentType string, content []byte) *resource {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content) // a bytes.Buffer never fails
	_ = writer.Close()
	hash := fmt.Sprintf("%.8x", sha256.Sum256(content))
	return &resource{contentType: contentType, hash: hash, content: content, compressed: compressed.Bytes()}
}

func (r *resource) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	header := w.Header()
	switch request.PathValue("hash") {
	case "":
		header.Set("Cache-Control", fixedURLCaching)
	case r.hash:
		header.Set("Cache-Control", hashedURLCaching)
	default:
		// During an upgrade, the page may come from a node of another release. Pages use only the
		// documented API of the player, so this one works too, but no cache may keep it under that hash.
		header.Set("Cache-Control", "no-store")
	}
	if r.policy != "" {
		header.Set("Content-Security-Policy", r.policy)
	}
	header.Set("Content-Type", r.contentType)
	header.Add("Vary", "Accept-Encoding")
	body, entityTag := r.content, r.hash
	if acceptsGzip(request) {
		body, entityTag = r.compressed, r.hash+"-gzip"
		header.Set("Content-Encoding", "gzip")
	}
	header.Set("ETag", strconv.Quote(entityTag))
	if request.Header.Get("Range") == "" {
		header.Set("Content-Length", strconv.Itoa(len(body))) // ServeContent omits it for an encoded body
	}
	http.ServeContent(w, request, "", time.Time{}, bytes.NewReader(body))
}

func acceptsGzip(request *http.Request) bool {
	for coding := range strings.SplitSeq(request.Header.Get("Accept-Encoding"), ",") {
		name, parameters, _ := mime.ParseMediaType(coding) // an invalid coding has no name
		if name == "gzip" {
			weight, err := strconv.ParseFloat(parameters["q"], 64)
			return err != nil || weight > 0
		}
	}
	return false
}
