package peer

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer/tags"
	"tidewater/internal/store/chunk"
)

// Only the peer that has merged a root knows what it is made of. It tells the stations, so that any peer can make it again.

// untoldMergePrefix and a root name the alias of a merge that the stations have yet to hear of.
const untoldMergePrefix = "untold-merge/"

// mergeLinger is how long the stations beyond a majority are waited for. One that is slower fetches the claim by itself.
const mergeLinger = 250 * time.Millisecond

// NoteMerge has the stations told of a root that this peer has merged: now if it is in touch with them, or else at its next call.
func (p *Peer) NoteMerge(ctx context.Context, root chunk.Hash) error {
	named, _, err := history.Names{Store: p.Store}.Get(root)
	if err != nil || !named.MergedHere() {
		return err
	} else if err := p.DB.RefuseIfRetired(); err != nil { // it may have handed on its aliases while it merged
		return err
	}
	if alias, ok := history.AliasOf(ctx, p.Store, named); ok && len(history.Marshal(alias)) <= exchange.MaxAliasBytes {
		p.Note(untoldMergePrefix+root.String(), alias)
		if err := p.Store.Sync(); err != nil { // nothing makes that note again
			return err
		}
	}
	if p.Online() || p.WorkingStation() != nil { // a station that is cut off still saves its own claim
		ctx, cancel := op.Last(ctx)
		defer cancel()
		p.tellMerges(ctx)
	}
	return nil
}

// tellMerges sends as many of those aliases as the stations keep. If that fails, it is tried again.
func (p *Peer) tellMerges(ctx context.Context) { p.tellAliases(ctx, false) }

// tellAliases is tellMerges, which also sends the aliases of unions. A busy peer may name one between any two automatic
// syncs, so those wait for a minute after the last.
func (p *Peer) tellAliases(ctx context.Context, automatic bool) {
	claim, told := p.untoldAliases(automatic)
	local := p.WorkingStation() != nil
	if told == nil || p.IsOnlyStation() && !local {
		return
	}
	if _, err := p.Exchange.Claim(op.Afresh(ctx), claim, local); err != nil {
		p.Log.Debug("the stations don't know of the merges yet", "error", err)
		return
	}
	_ = p.Store.Apply(told) // or they are told again
}

// insistOnAliases is tellAliases for a sync that owes it. They retain nothing, so a station's word that it can't take them
// now is no failure.
func (p *Peer) insistOnAliases(ctx context.Context) error {
	claim, told := p.untoldAliases(false)
	if told == nil || p.IsOnlyStation() {
		return nil
	}
	return p.Exchange.Insist(ctx, "tell the stations of the merges", func(ctx context.Context, station member.ID) error {
		_, err := p.Exchange.ClaimAt(ctx, station, claim)
		if err == nil {
			_ = p.Store.Apply(told) // or they are told again
		} else if _, answered := errors.AsType[*link.RemoteError](err); answered {
			return nil
		}
		return err
	})
}

// untoldAliases returns the claim that tells of them, and the batch that notes that it has. That is nil if there are none.
func (p *Peer) untoldAliases(automatic bool) (claim exchange.Claim, told *chunk.Batch) {
	told = new(chunk.Batch)
	claim = exchange.Claim{Linger: mergeLinger, Merges: history.TakeAliases(p.Store, untoldMergePrefix, told, exchange.MaxAliasBytes)}
	if last := p.unionsTold.Load(); !automatic || last == nil || time.Since(*last) >= tags.AutomaticRenewal {
		if claim.Unions = p.DB.Roots.UntoldUnions(told, exchange.MaxAliasBytes); len(claim.Unions) > 0 {
			p.unionsTold.Store(new(time.Now()))
		}
	}
	if len(claim.Merges)+len(claim.Unions) == 0 {
		return claim, nil
	}
	return claim, told
}
