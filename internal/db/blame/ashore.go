package blame

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// To find a few commits takes the logs, descriptions and edits of many. So a boat has a station find the settled ones.
// It reads their authors, times and messages from the signed runs, and adds its pending commits.

// A Question asks for the newest commits of some settled roots or, if it has an id, for the edits of that record.
type Question struct {
	Bases []chunk.Hash
	Limit int    `cbor:",omitempty"`
	ID    string `cbor:",omitempty"`
}

// An Answer lists commits, newest first.
type Answer struct {
	Citations []Citation `cbor:",omitempty"`
	Truncated bool       `cbor:",omitempty"` // older edits may be left out
}

// A Citation names a commit in a run, with what only the run's edits can tell of it.
type Citation struct {
	_    struct{} `cbor:",toarray"`
	Key  []byte   // of the run's custodians
	Run  chunk.Hash
	Seq  uint64
	Hash chunk.Hash
	Seen uint64
	Edit []byte // of the record in question, if there is one
}

// A Shore has a station answer a question. It returns ErrNoAnswer if the asker had better find out for itself.
// Whatever it returns has passed Check, here or at a second station.
type Shore func(context.Context, Question) (Answer, error)

// ErrNoAnswer means that no station has taken a question on.
var ErrNoAnswer = errors.New("no station answers the question")

// maxLimit is the longest log that is found from a frontier. A longer one may as well describe all commits.
const maxLimit = 10_000

// Respond answers a question on a station. It returns ErrNoAnswer for a root that the station doesn't know,
// and for a history that is too long for one message.
func Respond(ctx context.Context, db *atlas.DB, q Question) (a Answer, err error) {
	version := history.Version{Bases: q.Bases}
	if !version.WellFormed() || len(q.ID) > record.MaxID || q.ID == "" && (q.Limit <= 0 || q.Limit > maxLimit) {
		return a, op.BadInput("the question is malformed")
	}
	for _, h := range q.Bases {
		if _, known, _ := (history.Names{Store: db.Store()}).Get(h); !known {
			return a, ErrNoAnswer
		}
	}
	if q.ID == "" {
		commits, err := Log(ctx, db, version, q.Limit)
		for _, c := range commits {
			a.Citations = append(a.Citations, cite(c, nil))
		}
		return a, err
	}
	var changes []Change
	var whole bool
	tab := newTab(db)
	tab.needsAll = true
	defer tab.clear()
	if slices.ContainsFunc(q.Bases, db.IsCollected) { // a boat that has been away still has it
		if changes, whole, err = searchWithin(ctx, db, version, q.ID, db.Roots.MostSearched.Load(), tab); !whole && err == nil {
			return a, ErrNoAnswer
		}
	} else {
		changes, whole, err = historyWithin(op.Begin(ctx), db, version, q.ID, db.Roots.MostSearched.Load(), tab)
	}
	for _, c := range changes {
		a.Citations = append(a.Citations, cite(c.Logged, c.Edit.Append(nil)))
	}
	a.Truncated = !whole
	return a, err
}

func cite(c core.Logged, edit []byte) Citation {
	return Citation{Key: c.Run.Key(), Run: c.Run.Hash, Seq: c.Dot.Seq, Hash: c.Hash, Seen: c.Seen, Edit: edit}
}

// ErrMiscited means that a run doesn't say what an answer has of it.
var ErrMiscited = errors.New("a commit is not as a station has described it")

// A citedRun is a run whose signature has been checked, and the places of its citations in an answer.
type citedRun struct {
	*history.Run
	hash   chunk.Hash
	places []int
}

// eachCited fetches the runs of an answer, without their edits, and passes them to f so many at a time.
func eachCited(ctx context.Context, db *atlas.DB, a Answer, atOnce int, f func(context.Context, citedRun) error) error {
	var runs []citedRun
	index := map[chunk.Hash]int{}
	for i, c := range a.Citations {
		if _, ok := index[c.Run]; !ok {
			index[c.Run], runs = len(runs), append(runs, citedRun{hash: c.Run})
		}
		runs[index[c.Run]].places = append(runs[index[c.Run]].places, i)
	}
	return eachAtOnce(ctx, runs, atOnce, func(ctx context.Context, r *citedRun) error {
		c, err := chunk.GetOne(ctx, db.Reader().Source(a.Citations[r.places[0]].Key), r.hash)
		if err != nil {
			return err
		}
		run, err := history.DecodeRun(c)
		outside := func(i int) bool { return a.Citations[i].Seq < run.First || a.Citations[i].Seq > run.Last() }
		if err != nil || slices.ContainsFunc(r.places, outside) {
			return ErrMiscited
		}
		return f(ctx, citedRun{run, r.hash, r.places})
	})
}

// Check reads the runs of an answer whole, and fails with ErrMiscited unless they bear it out.
func Check(ctx context.Context, db *atlas.DB, q Question, a Answer) error {
	return eachCited(ctx, db, a, skimmedAtOnce, func(ctx context.Context, r citedRun) error {
		edits := map[uint64][]byte{}
		info := history.Info{Hash: r.hash, Writer: r.Writer(), First: r.First, Last: r.Last(), Edits: r.Commits[0].Edits}
		commits, err := db.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
			if e.Op != record.Seen && string(e.ID) == q.ID {
				edits[d.Seq] = e.Append(nil)
			}
			return nil
		})
		if err == nil && slices.ContainsFunc(r.places, func(i int) bool {
			c := a.Citations[i]
			read := commits[c.Seq-r.First]
			return c.Hash != read.Hash || c.Seen != read.Seen || !bytes.Equal(c.Edit, edits[c.Seq])
		}) {
			return ErrMiscited
		}
		return err
	})
}

// settledChanges returns a station's answer as changes, which have no Parent and no Run.
func (ask Shore) settledChanges(ctx context.Context, db *atlas.DB, q Question) (changes []Change, whole bool, err error) {
	if db.Config().Ashore {
		return nil, false, ErrNoAnswer
	}
	a, err := ask(ctx, q)
	if err != nil {
		return nil, false, err
	}
	changes = make([]Change, len(a.Citations))
	err = eachCited(ctx, db, a, logFetches, func(_ context.Context, r citedRun) (err error) {
		for _, i := range r.places {
			c := a.Citations[i]
			commit := r.Commits[c.Seq-r.First]
			changes[i].Logged = core.Logged{Commit: commit, Hash: c.Hash, Author: r.Author, Seen: c.Seen,
				Invite: member.Claimed(r.Credential).Invite, Dot: record.Dot{Time: commit.Time, Writer: r.Writer(), Seq: c.Seq}}
			if q.ID == "" {
				continue
			} else if changes[i].Edit, err = record.DecodeEdit(c.Edit); err != nil || changes[i].Edit.Validate() != nil {
				return ErrMiscited
			}
		}
		return nil
	})
	if errors.Is(err, ErrMiscited) {
		err = ErrNoAnswer
	}
	return changes, !a.Truncated, err
}

// Log is the function of that name, with a station's help.
func (ask Shore) Log(ctx context.Context, db *atlas.DB, version history.Version, limit int) ([]core.Logged, error) {
	if limit == 0 || limit > maxLimit {
		return Log(ctx, db, version, limit)
	}
	settled, _, err := ask.settledChanges(ctx, db, Question{Bases: version.Bases, Limit: limit})
	if errors.Is(err, ErrNoAnswer) {
		return Log(ctx, db, version, limit)
	} else if err != nil {
		return nil, err
	}
	parts, err := pendingParts(ctx, db, version)
	if err != nil {
		return nil, err
	}
	own, err := newLister(db, limit, nil).list(ctx, parts)
	if err != nil {
		return nil, err
	}
	pending := make([]Change, len(own))
	for i, c := range own {
		pending[i].Logged = c
	}
	all, err := interleave(ctx, db, version, pending, settled)
	log := make([]core.Logged, min(len(all), limit))
	for i := range log {
		log[i] = all[i].Logged
	}
	return log, err
}

// History is the function of that name, with a station's help.
func (ask Shore) History(ctx context.Context, db *atlas.DB, version history.Version, id string) ([]Change, bool, error) {
	settled, whole, err := ask.settledChanges(ctx, db, Question{Bases: version.Bases, ID: id})
	if errors.Is(err, ErrNoAnswer) {
		return History(ctx, db, version, id)
	} else if err != nil {
		return nil, false, err
	}
	parts, err := pendingParts(ctx, db, version)
	if err != nil {
		return nil, false, err
	}
	tab := newTab(db)
	defer tab.clear()
	pending, err := search(ctx, db, parts, []byte(id), tab)
	if err != nil {
		return nil, false, err
	}
	all, err := interleave(ctx, db, version, pending, settled)
	return all, whole, err
}

// interleave merges two lists of a version's changes, each newest first.
func interleave(ctx context.Context, db *atlas.DB, version history.Version, pending, settled []Change) (all []Change, err error) {
	order := newOrdering(db)
	sawNext := func(p Change) bool {
		if slices.Equal(p.Parent.Bases, version.Bases) {
			return true
		}
		past, next := order.pastOf(ctx, p.Parent.Bases), settled[0].Dot
		saw := p.Parent.Seq(next.Writer) >= next.Seq || past.Has(next)
		err = past.Err()
		return saw || err != nil
	}
	for len(pending) > 0 && len(settled) > 0 && err == nil {
		if newestFirst(settled[0].Logged, pending[0].Logged) < 0 && !slices.ContainsFunc(pending, sawNext) {
			all, settled = append(all, settled[0]), settled[1:]
		} else {
			all, pending = append(all, pending[0]), pending[1:]
		}
	}
	return slices.Concat(all, pending, settled), err
}
