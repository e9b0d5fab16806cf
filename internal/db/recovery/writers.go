package recovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A replay must find the copies that any member has made of a commit, and a root's log lists only writers. So a copy's
// writer starts with the day of its origin's, and is drawn until it is tied to that writer. A copy that must have its
// member's mark is found by that instead, as drawing for both would take a minute.

// tieOdds is how many of a day's writers there are for each that is tied to a given one by chance.
const tieOdds = 1 << 14

// dayBytes start a nonce, and its writer.
const dayBytes = 2

func isTied(w, origin record.Writer) bool {
	return xxh3.HashSeed(w[:], xxh3.Hash(origin[:]))%tieOdds == 0
}

// nonceFor draws the nonce of a new writer for o's copy.
func nonceFor(cfg *core.Config, o Original) history.Nonce {
	nonce, self, origin := history.NewNonce(cfg.Now()), cfg.Signer.PublicKey(), o.Origin().Writer
	if o.Anonymous {
		return nonce
	}
	if copy(nonce[:dayBytes], origin[:]); o.isInLedgerOf(self) {
		return head.WithMark(nonce, self)
	}
	for counter := nonce[len(nonce)-4:]; !isTied(nonce.Writer(self), origin); {
		binary.BigEndian.PutUint32(counter, binary.BigEndian.Uint32(counter)+1)
	}
	return nonce
}

// isRescuersCopy reports whether o is a copy whose original may have had another member's mark. It doesn't say whose.
func (o Original) isRescuersCopy() bool { return o.IsCopy() && !o.Marked && o.Kind != history.Edit }

// isInLedgerOf reports whether o, or its original, has a member's mark. An original's writer may have that by chance.
func (o Original) isInLedgerOf(member [32]byte) bool {
	return o.Marked && o.Author == member || o.isRescuersCopy() && core.HasMark(o.Origin().Writer, member)
}

// mayHaveCopied reports whether w, a writer of the same day as o's origin, may have made a copy of it.
func mayHaveCopied(w record.Writer, o Original, self [32]byte) bool {
	return o.isRescuersCopy() || isTied(w, o.Origin().Writer) || o.Marked && (core.HasMark(w, o.Author) || core.HasMark(w, self))
}

// writersOfDay returns the writers in a version that start with the same day as w. With an error, it returns those that it found.
func writersOfDay(ctx context.Context, db *atlas.DB, v history.Version, w record.Writer) ([]record.Writer, error) {
	var writers []record.Writer
	add := func(key, _ []byte) error {
		if len(key) == len(w) && bytes.HasPrefix(key, w[:dayBytes]) {
			writers = append(writers, record.Writer(key))
		}
		return nil
	}
	for _, t := range v.Tips {
		_ = add(t.Writer[:], nil)
	}
	day := prolly.Span{Lo: w[:dayBytes], Hi: binary.BigEndian.AppendUint16(nil, binary.BigEndian.Uint16(w[:])+1)}
	for _, h := range v.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		if err == nil {
			err = prolly.Scan(ctx, db.Reader(), history.Tree(base.Log), prolly.Spans{day}, add)
		}
		if err != nil {
			return writers, err
		}
	}
	return writers, nil
}

// MayBeCopied reports whether a version is known to have a writer that is tied to w. It reads only the log.
func MayBeCopied(ctx context.Context, db *atlas.DB, v history.Version, w record.Writer) bool {
	writers, _ := writersOfDay(ctx, db, v, w) // those that it found will do
	return slices.ContainsFunc(writers, func(other record.Writer) bool { return isTied(other, w) })
}

// CountArrivals returns a number that grows whenever a version gains commits of some writers, or a new writer of copies
// of them. It reads only the log.
func CountArrivals(ctx context.Context, db *atlas.DB, v history.Version, of []history.Stretch) (n uint64, err error) {
	past, counted := history.NewPast(ctx, db.Reader(), v), map[[dayBytes]byte]bool{}
	for _, s := range of {
		if n += min(past.Seq(s.Writer), s.To); !counted[[dayBytes]byte(s.Writer[:])] {
			writers, err := writersOfDay(ctx, db, v, s.Writer)
			if err != nil {
				return 0, err
			}
			n, counted[[dayBytes]byte(s.Writer[:])] = n+uint64(len(writers)), true
		}
	}
	return n, past.Err()
}
