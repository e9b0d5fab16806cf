package boat

import (
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Join asks the station at addr for the roster and its head, and takes them on.
func (b Boat) Join(ctx context.Context, addr string) error {
	var result exchange.Result
	err := exchange.Retry(ctx, "reach "+addr, func(ctx context.Context, _ func()) (bool, error) {
		station, err := b.X.Node.Connect(ctx, link.Target{Addr: addr})
		if err == nil && station.Role != member.Station {
			return true, op.BadInput("%s is a %s; join at a station", addr, station.Role)
		}
		if err == nil {
			b.X.Node.Alias(station.ID, addr)
			result, err = link.Call[bool, exchange.Result](ctx, b.X.Node, link.Target{ID: station.ID}, exchange.JoinMethod, true)
		}
		if err == nil {
			err = b.Remember(station.ID, addr)
		}
		return !errors.Is(err, op.ErrUnreachable), err
	})
	if err != nil {
		return err
	}
	if _, err := b.X.Rosters.MergeEncoded(result.Roster); err != nil {
		return err
	}
	if !result.Root.Valid() {
		return fmt.Errorf("%s answered with something that is no root", addr)
	}
	if err := b.keepAttestation(result.Attestation); err != nil {
		return err
	}
	if b.X.ProvesJoin(result.Proof, b.X.Self.Member()) { // any other may be too long for a request
		var batch chunk.Batch
		batch.Set(proofKey, result.Proof)
		if err := b.X.Store.Apply(&batch); err != nil {
			return err
		}
		b.X.Node.Show(result.Proof)
	}
	return b.DB.Advance(ctx, result.Root)
}

// proofKey notes a station's word on this member's join.
const proofKey = "join-proof"

const aliasPrefix = "alias/"

// Remember notes an address at which a station answered. It may be the only one
// that works from here, as when the station is behind a gateway.
func (b Boat) Remember(station member.ID, addr string) error {
	b.X.Node.Alias(station, addr)
	var batch chunk.Batch
	batch.Set(aliasPrefix+station.Hex(), history.Marshal(link.Target{ID: station, Addr: addr}))
	return b.X.Store.Apply(&batch)
}

// Recall tells the node the addresses that Remember noted, and the proof that Join did.
func (b Boat) Recall() error {
	if proof, ok, _ := b.X.Store.Meta(proofKey); ok { // without it, only a station that is cut off may not know this member
		b.X.Node.Show(proof)
	}
	return history.SkipUnreadable(history.ScanMeta(b.X.Store, aliasPrefix, func(_ string, t link.Target) error {
		b.X.Node.Alias(t.ID, t.Addr)
		return nil
	}))
}
