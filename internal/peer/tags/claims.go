package tags

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Claims add up ashore, so a round of them goes in pieces, and each is noted once it is accepted.

// firstPieceBytes takes the slowest link a few seconds. Pieces grow while they take less than a second.
const firstPieceBytes = 1 << 10

// claimed is what the shore has accepted.
type claimed struct {
	IDs  []string
	Time time.Time // of the last whole round
	Left []string  `cbor:",omitempty"` // what a round that was cut short has yet to repeat
}

// A sender takes one piece to the stations.
type sender func(context.Context, exchange.Claim) (exchange.ClaimAnswer, error)

// RenewClaim is Claim, also for tags that have not changed if they were last claimed so long ago.
func (t *Tags) RenewClaim(ctx context.Context, interval time.Duration) {
	// A root that is not claimed is collected, so what earlier steps have lost doesn't count.
	err := t.renew(op.Afresh(ctx), interval, func(ctx context.Context, c exchange.Claim) (exchange.ClaimAnswer, error) {
		return t.exchange.Claim(ctx, c, t.host.WorkingStation() != nil)
	})
	if err != nil {
		t.exchange.Log.Debug("the stations don't know of the tags yet", "error", err)
	}
}

var errPutOff = errors.New("the stations can't take claims now")

// Tell claims all tags, however slow the link, and fails unless the stations then have them. Tags that they have accepted
// before are only repeated, so a station's word that it can't take those now is no failure.
func (t *Tags) Tell(ctx context.Context) error {
	err := t.renew(ctx, 0, func(ctx context.Context, c exchange.Claim) (answer exchange.ClaimAnswer, err error) {
		err = t.exchange.Insist(ctx, "tell the stations of the tags", func(ctx context.Context, station member.ID) error {
			answer, err = t.exchange.ClaimAt(ctx, station, c)
			if _, answered := errors.AsType[*link.RemoteError](err); answered && !t.hasNewTags() {
				return errPutOff
			}
			return err
		})
		return answer, err
	})
	if errors.Is(err, errPutOff) {
		return nil
	}
	return err
}

func (t *Tags) hasNewTags() bool {
	claim, _, _ := t.Unclaimed()
	fresh, _ := t.lastClaimed().sort(claim)
	return len(fresh) > 0
}

func (t *Tags) lastClaimed() claimed {
	last, _, _ := history.ReadMeta[claimed](t.db.Store(), claimedKey) // claiming again does no harm
	return last
}

// sort returns the ids of a claim that the shore has yet to accept, and the others.
func (c claimed) sort(claim exchange.Claim) (fresh, known []string) {
	for _, id := range slices.Sorted(maps.Keys(claim.Tags)) {
		if _, found := slices.BinarySearch(c.IDs, id); found {
			known = append(known, id)
		} else {
			fresh = append(fresh, id)
		}
	}
	return fresh, known
}

func (t *Tags) renew(ctx context.Context, interval time.Duration, send sender) error {
	if err := t.lockClaiming(ctx); err != nil {
		return err
	}
	defer t.Claiming.Unlock()
	_ = t.db.Roots.AdoptTags() // until that works, they are claimed under the ids that they came with
	for range 2 {              // a tag that a copy has withdrawn, or whose root is made again, gets a new id, to be claimed at once
		claim, _, due := t.unclaimedFor(interval)
		if interval = renewInterval; !due || t.host.IsOnlyStation() && t.host.WorkingStation() == nil {
			return nil
		}
		claim.AddAliases(t.db.Roots.TagAliases(ctx))
		if err := t.sendRound(ctx, claim, send); err != nil {
			return err
		}
		if len(claim.Tags) <= mostRedrawn && t.db.Commits.RoomForNote() == nil {
			_ = t.db.Roots.RedrawTags() // they stay claimed under their old ids
		}
	}
	return nil
}

// sendRound sends the new tags of a claim, then the others, and last its withdrawals. While the link's bytes are limited,
// it goes on with a round that was cut short.
func (t *Tags) sendRound(ctx context.Context, claim exchange.Claim, send sender) error {
	last, limited := t.lastClaimed(), t.exchange.Node.Limited()
	ids, known := last.sort(claim)
	for _, id := range known {
		if !limited || len(last.Left) == 0 || slices.Contains(last.Left, id) {
			ids = append(ids, id)
		}
	}
	for room, more := firstPieceBytes, true; more; more = len(ids)+len(claim.Withdrawn) > 0 {
		piece, began := pieceOf(claim, ids, room), time.Now()
		if err := t.sendPiece(ctx, piece, send); err != nil {
			return err
		}
		if !limited && time.Since(began) < time.Second {
			room *= 8
		}
		last.IDs = slices.Compact(slices.Sorted(slices.Values(append(last.IDs, ids[:len(piece.Tags)]...))))
		ids, claim.Withdrawn = ids[len(piece.Tags):], claim.Withdrawn[len(piece.Withdrawn):]
		if last.Left = ids; len(ids)+len(claim.Withdrawn) == 0 {
			last = claimed{IDs: slices.Sorted(maps.Keys(claim.Tags)), Time: time.Now()}
		}
		t.host.Note(claimedKey, last)
	}
	t.host.Note(lateKey, t.lateOf(claim, true))
	return nil
}

// pieceOf returns the first of some tags of a claim, and then of its withdrawals, that take about so many bytes.
func pieceOf(claim exchange.Claim, ids []string, room int) exchange.Claim {
	piece := exchange.Claim{Tags: map[string][]chunk.Hash{}, Aliases: map[string]history.Alias{}}
	for ; len(ids) > 0 && room > 0; ids = ids[1:] {
		id := ids[0]
		piece.Tags[id], room = claim.Tags[id], room-len(id)-len(history.Marshal(claim.Tags[id]))
		if alias, ok := claim.Aliases[id]; ok {
			piece.Aliases[id], room = alias, room-len(id)-len(history.Marshal(alias))
		}
	}
	for _, id := range claim.Withdrawn {
		if room > 0 {
			piece.Withdrawn, room = append(piece.Withdrawn, id), room-len(id)
		}
	}
	return piece
}

func (t *Tags) sendPiece(ctx context.Context, piece exchange.Claim, send sender) error {
	answer, err := send(ctx, piece)
	if err == nil {
		err = t.db.Roots.Withdrawn(slices.Concat(piece.Withdrawn, answer.Withdrawn))
	}
	if err == nil {
		t.host.Note(lateKey, slices.Concat(t.lateOf(piece, false), answer.Late, t.remake(ctx, t.lostAshore(answer))))
	}
	return err
}

// lateOf returns those of the roots noted as late that are in a claim, or those that are not.
func (t *Tags) lateOf(claim exchange.Claim, within bool) []chunk.Hash {
	late, _, _ := history.ReadMeta[[]chunk.Hash](t.db.Store(), lateKey)
	roots := slices.Concat(slices.Collect(maps.Values(claim.Tags))...)
	return slices.DeleteFunc(late, func(h chunk.Hash) bool { return slices.Contains(roots, h) != within })
}
