package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const waitAction = "watch?wait=true"

// maxOverloadBackoff is long, because each refused handshake costs the server CPU.
const maxOverloadBackoff = 16 * time.Second

// ScheduleMatch creates match before its encoder starts, so that viewers can wait on relays.
// Until then another call replaces the schedule.
func (c *Client) ScheduleMatch(ctx context.Context, match string, schedule protocol.Schedule) error {
	if err := protocol.ValidateMatchID(match); err != nil {
		return err
	}
	return c.Post(ctx, "/v1/matches/"+match+"/schedule", match, schedule, nil)
}

// EndMatch ends a live or interrupted match, or deletes a scheduled one. Stopping an
// active encoder needs an admin token.
func (c *Client) EndMatch(ctx context.Context, match string) error {
	if err := protocol.ValidateMatchID(match); err != nil {
		return err
	}
	return c.Post(ctx, "/v1/matches/"+match+"/end", match, struct{}{}, nil)
}

// CheckPublishable returns the error with which Publish would now refuse match because it has ended or has an
// encoder. It changes nothing.
func (c *Client) CheckPublishable(ctx context.Context, match string) error {
	if err := protocol.ValidateMatchID(match); err != nil {
		return err
	}
	return c.Call(ctx, http.MethodGet, "/v1/matches/"+match+"/publishable", match, nil)
}

// GetWaitingTicket is GetTicket for a match that may also be scheduled or interrupted.
func (c *Client) GetWaitingTicket(ctx context.Context, match string) (ticket protocol.Ticket, err error) {
	_, err = c.postAction(ctx, match, waitAction, &ticket)
	return ticket, err
}

// pollForMatch repeats requestTicket, which has failed with err, until the match exists. If err
// is not a coordinator's answer, it may be a wrong address or certificate, and is returned.
func pollForMatch(ctx context.Context, err error, requestTicket func() error) error {
	if _, isAnswer := errors.AsType[*protocol.Error](err); !isAnswer {
		return err
	}
	random, overloadCount := rand.New(rand.NewPCG(rand.Uint64(), 0)), 0
	for startTime := time.Now(); err != nil && (!isFinal(err) || protocol.AsError(err).Code == protocol.CodeUnknownMatch); err = requestTicket() {
		delay := subscription.DrawPollDelay(random, time.Since(startTime))
		if isOverloaded(err) {
			delay = max(delay, transport.GetBackoff(random, joinRetryInterval, maxOverloadBackoff, overloadCount))
			overloadCount++
		}
		if cause := wait.Sleep(ctx, delay); cause != nil {
			return fmt.Errorf("%w (%w)", cause, err)
		}
	}
	return err
}
