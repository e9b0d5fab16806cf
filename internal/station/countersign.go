package station

import (
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
)

// This file stands in for the second side, and goes when that comes. Its second signature proves nothing.

var countersignMethod = link.Method{Name: "countersign"}

func (s *Station) serveCountersign(_ context.Context, from member.Member, t seal.Terms) ([]byte, error) {
	if t.Leads != [2]member.ID{from.ID, s.self} {
		return nil, op.BadInput("the terms name other leads")
	}
	return t.Sign(s.x.Self), nil
}

func (d *driver) countersignAndPublish(ctx context.Context, a epoch.Vote, frames, late []chunk.Frame) epoch.Event {
	sealed, ok := d.countersign(ctx, a.Root)
	if !ok {
		return epoch.Voted{Number: a.Number}
	}
	return d.publish(ctx, a, sealed, frames, late)
}

func (s *Station) countersign(ctx context.Context, root history.Root) (seal.Seal, bool) {
	if held := s.x.Seals.Of(root.Hash); s.x.Seals.IsCurrent(held) && !held.Listed {
		return held, true
	}
	terms := seal.Terms{Root: root.Hash, Leads: [2]member.ID{s.self}}
	terms.Ancestry = s.ancestry.Publish(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), root)
	if s.isAlone() {
		return seal.Seal{Terms: terms, Signatures: [2][]byte{terms.Sign(s.x.Self)}}, true
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.VoteTimeout+s.x.Slack())
	defer cancel()
	others := s.x.Health.UpFirst(s.others())
	others = others[:min(len(others), member.MaxWitnesses)]
	seals := make(chan seal.Seal, len(others))
	for _, id := range others {
		terms := terms
		terms.Leads[1] = id
		go func() {
			signature, _ := link.Call[seal.Terms, []byte](ctx, s.x.Node, link.Target{ID: id}, countersignMethod, terms)
			seals <- seal.Seal{Terms: terms, Signatures: [2][]byte{terms.Sign(s.x.Self), signature}}
		}()
	}
	for range others {
		if sealed := <-seals; sealed.IsSigned() {
			return sealed, true
		}
	}
	return seal.Seal{}, false
}
