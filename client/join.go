package client

import (
	"context"
	"time"

	"tuvalo.example/spectator/protocol"
)

// fetchFirstTicket returns once the session has a token and a ticket. It runs outside the driver's lock.
func (h *viewerHandler) fetchFirstTicket(ctx context.Context, c *Client, match string, waits bool) error {
	if err := protocol.ValidateMatchID(match); err != nil {
		return err
	}
	getToken := c.getToken
	if waits {
		getToken = c.renewToken // ctx may allow hours of polling, so it cannot end a hung call of the token source
	}
	isFirstAttempt := true
	requestTicket := func() error {
		token, err := getToken(ctx, match)
		if err != nil {
			return err
		}
		if h.setToken(token); isFirstAttempt && h.joinAtServer(ctx, c, match) {
			return nil
		}
		isFirstAttempt = false
		var ticket protocol.Ticket
		if err := c.postWithToken(ctx, match, h.ticketAction, token, &ticket); err != nil {
			return err
		}
		h.setWaitState(ticket.State)
		h.driver.Do(func(now time.Duration) { h.session.SetTicket(now, ticket) })
		return nil
	}
	if waits {
		return pollForMatch(ctx, requestTicket(), requestTicket)
	}
	return retryRequest(ctx, joinRetryInterval, isOverloaded, requestTicket)
}

// joinAtServer reports whether the session got its ticket on its first connection.
func (h *viewerHandler) joinAtServer(ctx context.Context, c *Client, match string) bool {
	if c.sharesTickets.Swap(true) {
		return false
	}
	result, serverURL := make(chan *protocol.JoinAnswer, 1), c.coordinators.Load().GetPreferredURL()
	h.driver.Do(func(now time.Duration) {
		h.joinAnswer = result
		h.session.Join(now, h.driver, serverURL, match, c.options.Site)
	})
	select {
	case answer := <-result:
		if answer == nil {
			c.coordinators.Load().AvoidURL(serverURL)
			return false
		}
		c.sharesTickets.Store(!answer.IsServing)
		return true
	case <-ctx.Done():
		return false
	}
}

// finishJoin reports whether joinAtServer was waiting for answer, which is nil after a failure.
func (h *viewerHandler) finishJoin(answer *protocol.JoinAnswer) bool {
	if h.joinAnswer == nil {
		return false
	}
	h.joinAnswer <- answer
	h.joinAnswer = nil
	return true
}
