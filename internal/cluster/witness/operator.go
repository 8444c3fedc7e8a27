package witness

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/net/transport"
)

// FenceState is what a PresenceQuery says about the sender's site.
type FenceState uint8

const (
	// FenceUnchanged says nothing.
	FenceUnchanged FenceState = iota
	// FenceClaimed means that the site will be fenced, unless the reply says that its peer is.
	FenceClaimed
	fenceInForce
)

// QueryPresence returns what the witness hears of the peer site. Its errors are of type *problem.Error.
func QueryPresence(ctx context.Context, network *transport.Transport, state FenceState) (*Presence, error) {
	peer := &Presence{}
	return peer, callForOperator(ctx, network, methodQueryPresence, encodePresenceQuery(state), peer.UnmarshalVT)
}

// ProbeWitness reports whether the witness answers a new call. IsReachable notices a failure only after several heartbeats.
func (c *Client) ProbeWitness(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := c.options.Transport.Call(ctx, ids.Witness, transport.ChannelControl, methodQueryPresence, encodePresenceQuery(FenceUnchanged))
	return err == nil && c.IsReachable()
}

// reportFence replaces the heartbeat of a fenced node, which must not count as up.
func (c *Client) reportFence() {
	_ = c.options.Transport.Send(ids.Witness, transport.ChannelControl, methodQueryPresence, encodePresenceQuery(fenceInForce)) // The next one repairs a loss.
}

// encodePresenceQuery ignores the error of MarshalVT, which cannot fail for this type.
func encodePresenceQuery(state FenceState) []byte {
	payload, _ := (&PresenceQuery{FenceState: uint32(state)}).MarshalVT()
	return payload
}

// ConfirmDisk relays `serafin witness confirm-disk`. Its errors are of type *problem.Error.
func (c *Client) ConfirmDisk(ctx context.Context, isDiskNewest bool) error {
	confirmation := &Confirmation{}
	payload, _ := (&ConfirmationRequest{IsDiskNewest: &isDiskNewest}).MarshalVT() // It cannot fail for this type.
	if err := callForOperator(ctx, c.options.Transport, methodConfirmDisk, payload, confirmation.UnmarshalVT); err != nil {
		return err
	}
	if confirmation.MayBeRestored {
		return problem.Errorf(problem.InvalidTransition, "the witness's machine has rebooted or was restored from a copy, and on a copy an envelope could be sealed twice. "+
			"If it has the disk on which it last ran, add --confirm-newest-disks (confirm_newest_disks=true)")
	}
	switch confirmation.Trust {
	case uint32(failover.TrustConfirmed):
		return nil
	case uint32(failover.TrustDisk):
		return problem.Unavailablef(problem.ReasonStarting, "the witness has not yet compared its disk with what the nodes have seen")
	default:
		return problem.Errorf(problem.InvalidTransition,
			"the witness started on an empty or damaged disk, or on an older one than its anchor file or the nodes have seen; it grants again once both sites have answered it")
	}
}

func callForOperator(ctx context.Context, network *transport.Transport, method transport.Method, payload []byte, decodeReply func([]byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := network.Call(ctx, ids.Witness, transport.ChannelControl, method, payload)
	if err == nil {
		err = decodeReply(reply)
	}
	switch {
	case errors.Is(err, transport.ErrNoHandler):
		return problem.Unavailablef(problem.ReasonPeerUnreachable, "the witness is starting")
	case err != nil:
		return problem.Unavailablef(problem.ReasonPeerUnreachable, "node %s cannot reach the witness, which this command needs", network.GetSelf())
	}
	return nil
}

func answerPresenceQuery(a *arbiter, request *transport.Request) ([]byte, error) {
	query := &PresenceQuery{}
	if err := query.UnmarshalVT(request.Payload); err != nil || query.FenceState > uint32(fenceInForce) {
		return nil, fmt.Errorf("%d bytes are not a presence query", len(request.Payload))
	}
	return a.presence.exchangePresence(request.From.GetSite(), FenceState(query.FenceState)).MarshalVT()
}

func answerConfirmation(a *arbiter, request *transport.Request) ([]byte, error) {
	query := &ConfirmationRequest{}
	if err := query.UnmarshalVT(request.Payload); err != nil {
		return nil, fmt.Errorf("decode the confirmation of the disk: %w", err)
	}
	if a.mayBeRestored && query.IsDiskNewest != nil && !*query.IsDiskNewest && a.ledger.GetTrust() == failover.TrustDisk {
		return (&Confirmation{MayBeRestored: true}).MarshalVT()
	}
	trust := a.confirmDisk()
	slog.Info("an operator confirms the disk", "node", request.From, "is_accepted", trust == failover.TrustConfirmed)
	return (&Confirmation{Trust: uint32(trust)}).MarshalVT()
}
