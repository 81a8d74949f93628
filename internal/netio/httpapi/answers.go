package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"

	"tuvalo.example/spectator/protocol"
)

// requiredFields maps requests of the API to a field that each node's success has, or to "" for status 204.
// Their callers would take other JSON for a success or an empty result.
var requiredFields = map[*regexp.Regexp]string{
	regexp.MustCompile(`^DELETE /v1/(matches|nodes)/`):                                   "",
	regexp.MustCompile(`^POST /v1/(matches|nodes)/[^/]+/(keep|end|drain|decommission)$`): "",
	regexp.MustCompile(`^POST /v1/matches/[^/]+/(schedule|publish|watch)$`):              "match",
	regexp.MustCompile(`^GET /v1/matches/[^/]+/replay-ticket$`):                          "match",
	regexp.MustCompile(`^POST /v1/revocations$`):                                         "subject",
	regexp.MustCompile(`^GET /v1/revocations$`):                                          "revocations",
	regexp.MustCompile(`^DELETE /v1/revocations$`):                                       "",
	regexp.MustCompile(`^POST /v1/restore$`):                                             "restored_count",
	regexp.MustCompile(`^GET /v1/backup$`):                                               "records",
	regexp.MustCompile(`^GET /v1/matches$`):                                              "matches",
	regexp.MustCompile(`^GET /v1/status$`):                                               "nodes",
}

// checkAnswer rejects a success that lacks the required field of r. The body of response remains readable.
func (r *Request) checkAnswer(response *http.Response) error {
	requestLine := r.Method + " " + r.getDecodedPath()
	for pattern, field := range requiredFields {
		if response.StatusCode/100 != 2 || field == "" && response.StatusCode == http.StatusNoContent || !pattern.MatchString(requestLine) {
			continue
		}
		body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseSize))
		if err != nil {
			return fmt.Errorf("read the JSON response: %w", err)
		}
		var fields map[string]json.RawMessage
		if field == "" || json.Unmarshal(body, &fields) != nil || fields[field] == nil {
			return foreignError{protocol.Errorf(protocol.CodeUnavailable,
				"%s answered HTTP status %d with %.100q, which is not the answer of a node", response.Request.URL.Host, response.StatusCode, body)}
		}
		_ = response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(body))
	}
	return nil
}
