//go:build linux

package main

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"tuvalo.example/spectator/audit/cluster"
	"tuvalo.example/spectator/audit/record"
)

// startWebhookReceiver returns the coordinators' flags. The receiver refuses the first attempt of every fifth webhook.
func (r *run) startWebhookReceiver() (flags []string) {
	secret, secretFile := []byte(rand.Text()), filepath.Join(r.directory, "webhook.secret")
	cluster.PanicOnError(os.WriteFile(secretFile, base64.StdEncoding.AppendEncode(nil, secret), 0o600))
	verifier, err := standardwebhooks.NewWebhookRaw(secret)
	cluster.PanicOnError(err)
	listener, err := net.Listen("tcp4", ":9000")
	cluster.PanicOnError(err)
	isAttempted := map[string]bool{}
	handleRequest := func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		var webhook record.Webhook
		if verifier.Verify(body, request.Header) != nil || json.Unmarshal(body, &webhook) != nil {
			r.expectResult("webhook", string(body), "signed JSON")
			return
		}
		webhook.ID = request.Header.Get("webhook-id")
		r.record.Update(func() {
			if !isAttempted[webhook.ID] && len(isAttempted)%5 == 0 {
				response.WriteHeader(http.StatusInternalServerError)
			} else {
				r.record.Webhooks = append(r.record.Webhooks, webhook)
			}
			isAttempted[webhook.ID] = true
		})
	}
	go func() { cluster.PanicOnError(http.Serve(listener, http.HandlerFunc(handleRequest))) }()
	return []string{"--webhook-url", "http://" + cluster.ClientAddress + ":9000", "--webhook-secret-file", secretFile}
}
