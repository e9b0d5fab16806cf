package boat

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	var station member.Member
	err := exchange.Retry(ctx, "reach "+addr, func(ctx context.Context, _ func()) (_ bool, err error) {
		station, err = b.X.Node.Connect(ctx, link.Target{Addr: addr})
		if err == nil && station.Role != member.Station {
			return true, op.BadInput("%s is a %s; join at a station", addr, station.Role)
		}
		if err == nil {
			b.X.Node.Alias(station.ID, addr)
			result, err = link.Call[bool, exchange.Result](ctx, b.X.Node, link.Target{ID: station.ID}, exchange.JoinMethod, true)
		}
		if err == nil {
			err = b.X.Rosters.MergeAnchored(station.ID, result.Roster, b.X.Self.Anchors())
		}
		return !errors.Is(err, op.ErrUnreachable), err
	})
	if err != nil {
		return err
	}
	if err := b.checkProved(station); err != nil {
		return err
	}
	if err := b.Remember(station.ID, addr); err != nil {
		return err
	}
	if !result.Root.Valid() {
		return fmt.Errorf("%s answered with something that is no root", addr)
	}
	if err := b.takeFirstRoot(station.ID, result); err != nil {
		return err
	}
	if err := b.keepProof(result.Proof); err != nil {
		return err
	}
	return b.DB.Keeper.Advance(ctx, result.Root)
}

// proofKey notes the stations' word on this member's join.
const proofKey = "join-proof"

func (b Boat) proof() []byte {
	proof, _, _ := b.X.Store.Meta(proofKey) // one that can't be read is renewed
	return proof
}

func (b Boat) keepProof(proof []byte) error {
	if !b.X.ProvesJoin(proof, b.X.Self.Member()) { // it may be too long for a request
		return nil
	}
	b.X.Node.Show(proof)
	var batch chunk.Batch
	batch.Set(proofKey, proof)
	return b.X.Store.Apply(&batch)
}

// RenewProof asks the nearest station for the proof of this member's join, if it has no current one.
func (b Boat) RenewProof(ctx context.Context) error {
	if b.X.ProofIsCurrent(b.proof(), b.X.Self.Member()) {
		return nil
	}
	station, err := b.X.Nearest(ctx)
	if err != nil {
		return err
	}
	result, err := link.Call[bool, exchange.Result](ctx, b.X.Node, link.Target{ID: station}, exchange.JoinMethod, true)
	if err != nil {
		return err
	}
	return b.keepProof(result.Proof)
}

const aliasPrefix = "alias/"

// An aliasNote is an address at which a station has answered.
type aliasNote struct {
	link.Target
	Listed bool `cbor:",omitempty"` // the roster had it there too, and so will tell if it moves
}

// Remember notes an address at which a station answered. It may be the only one
// that works from here, as when the station is behind a gateway.
func (b Boat) Remember(station member.ID, addr string) error {
	listed := slices.ContainsFunc(b.X.Rosters.Roster().Stations(), func(e member.Entry) bool { return e.Addr == addr })
	note := aliasNote{link.Target{ID: station, Addr: addr}, listed}
	b.useAlias(note)
	var batch chunk.Batch
	batch.Set(aliasPrefix+station.Hex(), history.Marshal(note))
	return b.X.Store.Apply(&batch)
}

func (b Boat) useAlias(note aliasNote) {
	if note.Listed {
		b.X.Node.Alias(note.ID, note.Addr)
	} else {
		b.X.Node.Gateway(note.ID, note.Addr)
	}
}

// Recall tells the node the addresses that Remember noted, and the proof that Join did.
func (b Boat) Recall() error {
	b.X.Node.Show(b.proof())
	return history.SkipUnreadable(history.ScanMeta(b.X.Store, aliasPrefix, func(_ string, note aliasNote) error {
		b.useAlias(note)
		return nil
	}))
}
