package coordinator

import (
	"context"
	"crypto/tls"
	"fmt"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/protocol"
)

// probeOrigin asks an origin about the encoder of match. If route has a higher epoch
// than that encoder, the origin first disconnects it, so the answer's
// LastTimestamp is final for all lower epochs.
func probeOrigin(ctx context.Context, tlsConfig *tls.Config, node cluster.Node, match, route string) (protocol.EncoderStatus, error) {
	socket, err := wsconn.Dial(ctx, protocol.NewEndpoint(node.ID, node.InternalURL, protocol.SubscribePath).URL, tlsConfig)
	if err != nil {
		return protocol.EncoderStatus{}, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, socket.Close)()
	socket.Send(&protocol.Subscribe{Match: match, Route: route, Paused: true})
	answer, err := socket.Receive()
	if err != nil {
		return protocol.EncoderStatus{}, fmt.Errorf("probe %s: %w", node.ID, err)
	}
	if accept, ok := answer.(*protocol.Accept); ok && accept.Encoder != nil {
		return *accept.Encoder, nil
	}
	return protocol.EncoderStatus{}, fmt.Errorf("probe %s: unexpected answer %v", node.ID, answer)
}
