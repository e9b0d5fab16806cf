package atlas

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// LookupTimeout is how long a command waits for what it can do without, such as a record that an import would count.
const LookupTimeout = 3 * time.Second

// Authors says which member each writer is, for the length of one operation. A root doesn't
// tell, but every run of the writer does. It is safe for concurrent use.
type Authors struct {
	// Piecemeal has Learn look up a few at a time, so that a link which is cut keeps most of what it has carried.
	Piecemeal bool
	// Slack is how much longer than LookupTimeout the link may take over a lookup.
	Slack time.Duration

	db    *DB
	known sync.Map    // record.Writer → func() member.Member
	blind atomic.Bool // a lookup has waited in vain, so no other will wait
}

// NewAuthors returns the authors of db's writers.
func NewAuthors(db *DB) *Authors { return &Authors{db: db} }

// Of returns the member who made a dot, or the zero Member if that can't be found out.
func (a *Authors) Of(ctx context.Context, d record.Dot) member.Member {
	answer, ok := a.known.Load(d.Writer)
	if !ok {
		answer, _ = a.known.LoadOrStore(d.Writer, sync.OnceValue(func() member.Member {
			if a.blind.Load() {
				ctx = core.Offline(ctx)
			}
			credential, err := a.credential(op.Within(ctx, LookupTimeout+a.Slack), d)
			if err != nil {
				a.blind.Store(true)
			}
			return member.Claimed(credential)
		}))
	}
	return answer.(func() member.Member)()
}

// Find is Of for a caller that must know, and will wait.
func (a *Authors) Find(ctx context.Context, d record.Dot) (member.Member, error) {
	credential, err := a.credential(ctx, d)
	return member.Claimed(credential), err
}

func (a *Authors) credential(ctx context.Context, d record.Dot) ([]byte, error) {
	db := a.db
	if s, open := db.Commits.State(); db.cfg.Signer != nil && (d.Writer == s.Own.Tip.Writer || open != nil && d.Writer == open.Info.Writer) {
		return db.cfg.Signer.Credential(), nil
	}
	if credential, ok, _ := history.ReadMeta[[]byte](db.store, authorPrefix+d.Writer.String()); ok {
		return credential, nil
	}
	run, _, err := db.Commits.RunOf(ctx, d)
	if err != nil {
		return nil, err
	}
	var b chunk.Batch
	b.Set(authorPrefix+d.Writer.String(), history.Marshal(run.Credential))
	_ = db.store.Apply(&b) // it can be looked up again
	if db.cfg.MetAuthor != nil {
		db.cfg.MetAuthor(member.Claimed(run.Credential))
	}
	return run.Credential, nil
}

// IsOwn reports whether this peer is known to have made a dot.
func (a *Authors) IsOwn(ctx context.Context, d record.Dot) bool {
	return a.db.cfg.Signer != nil && a.Of(ctx, d).ID == a.db.cfg.Signer.PublicKey()
}

// learnedAtOnce bounds what Learn adds to a port call.
const learnedAtOnce = 64

// learnedInAPiece take a few kB.
const learnedInAPiece = 4

func (a *Authors) isNoted(w record.Writer) bool {
	_, noted, _ := a.db.store.Meta(authorPrefix + w.String())
	return noted
}

// Want notes in b that Learn should look up who made a dot, unless that is known.
func (a *Authors) Want(b *chunk.Batch, d record.Dot) {
	if !a.isNoted(d.Writer) {
		b.Set(wantedAuthorPrefix+d.Writer.String(), history.Marshal(d))
	}
}

// A Sample has one dot each of some writers of an answer's records. It has room for one more writer with each
// recordsPerAuthor, so that looking them up costs about as many bytes as the answer.
type Sample struct {
	dots    map[record.Writer]record.Dot
	records int
	last    record.Writer
}

const recordsPerAuthor = 16

// Add takes the next record.
func (s *Sample) Add(state record.State) {
	s.records++
	state.Dots(func(d record.Dot) {
		if d.Writer != s.last && len(s.dots) < learnedAtOnce+min(s.records/recordsPerAuthor, 15*learnedAtOnce) {
			if s.dots == nil {
				s.dots = map[record.Writer]record.Dot{}
			}
			s.dots[d.Writer], s.last = d, d.Writer
		}
	})
}

// WantSample is Want for a sample, and reports whether that has added any writer.
func (a *Authors) WantSample(s Sample) (unknown bool) {
	var b chunk.Batch
	for w, d := range s.dots {
		if _, wanted, _ := a.db.store.Meta(wantedAuthorPrefix + w.String()); !wanted && !a.isNoted(w) {
			a.Want(&b, d)
			unknown = true
		}
	}
	return unknown && a.db.store.Apply(&b) == nil
}

// Learn looks up some writers whose members this peer doesn't know yet: all of the head's while they are few, and the wanted ones.
// What fails is left for the next time. It reports whether more are wanted, and another call would get on with them.
func (a *Authors) Learn(ctx context.Context) (more bool) {
	unknown := map[record.Writer]uint64{}
	if base, err := a.db.Base(ctx, a.db.Head()); err == nil {
		newest, _ := base.NewestWriters(ctx, a.db.reader, learnedAtOnce+1)
		for _, t := range newest {
			if len(newest) <= learnedAtOnce && !a.isNoted(t.Writer) {
				unknown[t.Writer] = t.Seq
			}
		}
	}
	var met chunk.Batch
	err := history.ScanMetaInPages(a.db.store, wantedAuthorPrefix, func(_ string, d record.Dot) error {
		if a.isNoted(d.Writer) {
			met.Delete(wantedAuthorPrefix + d.Writer.String())
		} else if len(unknown) >= learnedAtOnce {
			return errEnoughAuthors
		} else {
			unknown[d.Writer] = d.Seq
		}
		return nil
	})
	_ = a.db.store.Apply(&met)
	var g errgroup.Group
	if a.Piecemeal {
		g.SetLimit(learnedInAPiece)
	}
	for w, seq := range unknown {
		g.Go(func() error { a.Of(ctx, record.Dot{Writer: w, Seq: seq}); return nil })
	}
	_ = g.Wait() // none fails
	for w := range unknown {
		if !a.isNoted(w) {
			return false
		}
	}
	return errors.Is(err, errEnoughAuthors)
}

var errEnoughAuthors = errors.New("enough authors for one call")

// manyRecords is how many records of other members a commit that asks first may not delete or replace.
const manyRecords = 10

// ErrUnconfirmed matches the refusal of such a commit.
var ErrUnconfirmed = errors.New("nothing was written")

// An UnconfirmedError is such a refusal.
type UnconfirmedError struct {
	Reason error
	// Parent, unless it is empty, is the root whose records were counted. Consent is to a commit on that root.
	Parent string
}

func (u UnconfirmedError) Error() string { return u.Reason.Error() }

func (u UnconfirmedError) Unwrap() []error { return []error{u.Reason, ErrUnconfirmed} }

// Confirm fails with ErrUnconfirmed if edits would delete or replace many records that other members have written to.
// They are at most n, of different records. At sea, those that are not aboard aren't counted: see core.AtSea.
func (db *DB) Confirm(ctx context.Context, parent history.Version, edits head.Edits, n int64) error {
	if n < manyRecords {
		return nil
	}
	v, err := db.Views.Open(ctx, parent)
	if err != nil {
		return err
	}
	defer v.Close()
	v.Piecemeal = true
	var batch []record.Edit
	var size int
	authors, counts := NewAuthors(db), map[record.Op]int{}
	countSome := func(batch []record.Edit) error {
		slices.SortFunc(batch, func(a, b record.Edit) int { return bytes.Compare(a.ID, b.ID) })
		keys := make(prolly.Keys, len(batch))
		for i, e := range batch {
			keys[i] = index.DocKey(nil, e.ID)
		}
		states, err := v.States(core.Offline(ctx), keys)
		if errors.Is(err, op.ErrUnreachable) && core.AtSea(ctx) {
			states, _, err = v.HeldStates(ctx, keys)
		} else if err != nil {
			states, err = v.States(ctx, keys)
		}
		for i, state := range states {
			others := false
			if state.Live() && removesFrom(state, batch[i]) {
				state.Dots(func(d record.Dot) { others = others || !authors.IsOwn(ctx, d) })
			}
			if others {
				counts[batch[i].Op]++
			}
		}
		return err
	}
	count := func() error {
		full := batch
		batch, size = nil, 0
		return view.InPieces(full, countSome)
	}
	err = edits(func(e record.Edit) error {
		if e.Op == record.Restore && len(e.Scope().Origins) == 0 { // of a rescued revert
			e = e.Simplified()
		}
		if e.Op == record.Put || e.Op == record.Delete || e.Op == record.Patch && len(e.Unset()) > 0 {
			batch, size = append(batch, e.Clone()), size+e.Size()
		}
		if len(batch) < view.LookupKeys && size < view.LookupBytes {
			return nil
		}
		return count()
	})
	if err == nil {
		err = count()
	}
	if n := counts[record.Patch]; err == nil && n >= manyRecords && len(counts) == 1 {
		return UnconfirmedError{Reason: op.BadInput("this removes fields from %d records that other members have written", n)}
	}
	return cmp.Or(err, Unconfirmed(counts[record.Delete], counts[record.Put]+counts[record.Patch]))
}

// removesFrom reports whether an edit deletes a live record, replaces it by another, or unsets a field that it shows.
func removesFrom(state record.State, e record.Edit) bool {
	if e.Op == record.Patch {
		return slices.ContainsFunc(e.Unset(), func(name record.Name) bool { return !state.Lookup(name).IsNull() })
	}
	return e.Op == record.Delete || !bytes.Equal(state.AppendShown(nil), e.Fields)
}

// Unconfirmed returns the refusal of a commit that asks first, and deletes and replaces so many records of other
// members. It is nil if they are few.
func Unconfirmed(deleted, replaced int) error {
	switch {
	case deleted+replaced < manyRecords:
		return nil
	case replaced == 0:
		return UnconfirmedError{Reason: op.BadInput("this deletes %d records that other members have written", deleted)}
	case deleted == 0:
		return UnconfirmedError{Reason: op.BadInput("this replaces %d records that other members have written", replaced)}
	}
	return UnconfirmedError{Reason: op.BadInput("this deletes %d and replaces %d records that other members have written", deleted, replaced)}
}
