package replay

import (
	"context"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"strings"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// errVP8Movie answers recording.mp4, because browsers and ffmpeg's own muxer refuse VP8 in an MP4 file.
var errVP8Movie = protocol.Errorf(protocol.CodeBadRequest,
	"the match is encoded as VP8, which an MP4 file cannot hold; use recording.webm")

var errorPage = template.Must(template.New("error").Parse(`<!doctype html>
<html lang="en">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<title>Download failed</title>
<h1>This file cannot be downloaded</h1>
<p>The reason is that {{.Message}}.</p>
{{with .Alternative}}<p><a href="{{.}}">Download it as WebM</a>.</p>{{end}}
`))

// writeError answers a person who has followed a link with a page, and a program with JSON.
func (s *Service) writeError(w http.ResponseWriter, request *http.Request, err error) {
	redacted := s.redactError(request.Context(), err)
	if !strings.Contains(request.Header.Get("Accept"), "text/html") {
		httpapi.WriteError(w, redacted)
		return
	}
	content := struct{ Message, Alternative string }{Message: redacted.Message}
	if errors.Is(err, errVP8Movie) {
		content.Alternative = "recording.webm?" + request.URL.Query().Encode()
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(redacted.HTTPStatus())
	_ = errorPage.Execute(w, content) // fails only if the client has disconnected
}

// publicError is a CodeUnavailable error whose message viewers may see.
type publicError struct{ error }

func (e publicError) Unwrap() error { return e.error }

func newPublicError(format string, arguments ...any) error {
	return publicError{&protocol.Error{Code: protocol.CodeUnavailable, Message: fmt.Sprintf(format, arguments...)}}
}

// redactError returns what a viewer may see of err. A failed request to another node has
// CodeUnavailable and names its internal address, so only the log gets that message.
func (s *Service) redactError(ctx context.Context, err error) *protocol.Error {
	result := protocol.AsError(err)
	if result.Code != protocol.CodeUnavailable {
		return result
	}
	if _, isPublic := errors.AsType[publicError](err); !isPublic {
		result = &protocol.Error{
			Code: result.Code, Message: "the relay cannot read the recording now; its log has the cause",
		}
	}
	if ctx.Err() == nil && result.Error() != err.Error() {
		s.logLimiter.Do(func() { s.Logger.Warn("replay request failed", "error", err) })
	}
	return result
}
