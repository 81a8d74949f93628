package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/protocol"
)

const (
	// minSecretLength is 24 bytes in base64, the least that Standard Webhooks allows.
	minSecretLength = 32
	// maxResponseSize is how much of a response is read to reuse its connection.
	maxResponseSize = 64 << 10
)

// Config holds the coordinator's webhook flags.
type Config struct {
	URL         string   `placeholder:"URL" help:"URL that receives signed events of matches. Give all coordinators the same value."`
	SecretFiles []string `name:"secret-file" placeholder:"FILE" help:"File with the webhook's base64 secret. Name two during a rotation."`
}

// Sender posts signed events to one URL. It is safe for concurrent use.
type Sender struct {
	url     string
	signers []*standardwebhooks.Webhook
	client  http.Client
}

// NewSender returns nil if config is empty.
func NewSender(config Config) (*Sender, error) {
	if config.URL == "" && len(config.SecretFiles) == 0 {
		return nil, nil
	} else if config.URL == "" || len(config.SecretFiles) == 0 {
		return nil, errors.New("--webhook-url and --webhook-secret-file require each other")
	}
	// No error or log quotes the URL, which may contain a credential.
	if parsed, err := url.Parse(config.URL); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("--webhook-url must be an http or https URL")
	}
	sender := &Sender{url: config.URL, client: http.Client{Transport: newTransport()}}
	sender.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	for _, path := range config.SecretFiles {
		content, err := auth.ReadTextFile(path)
		if err != nil {
			return nil, fmt.Errorf("--webhook-secret-file: %w", err)
		}
		secret := strings.ReplaceAll(string(content), "\n", "") // base64 tools wrap long lines
		signer, err := standardwebhooks.NewWebhook(secret)
		if err != nil || len(strings.Trim(strings.TrimPrefix(secret, "whsec_"), "=")) < minSecretLength {
			return nil, fmt.Errorf("--webhook-secret-file %s must hold at least 24 bytes in base64, as from 'openssl rand -base64 32'", path)
		}
		sender.signers = append(sender.signers, signer)
	}
	return sender, nil
}

// newTransport pings a silent HTTP/2 connection, because a request's timeout closes only its stream.
func newTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: attemptTimeout / 2, PingTimeout: attemptTimeout}
	return transport
}

// Send makes one attempt, and returns nil for a 2xx response.
func (s *Sender) Send(ctx context.Context, id string, event *protocol.Event) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	now, signatures := time.Now(), make([]string, len(s.signers))
	for index, signer := range s.signers {
		if signatures[index], err = signer.Sign(id, now, body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := s.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Do returns a *url.Error, which quotes the URL
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // the status decides
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
	return nil
}
