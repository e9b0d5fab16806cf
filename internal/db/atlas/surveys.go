package atlas

import (
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
)

// Many surveys have a haul 1. Records are of one survey if they name the same data set or, naming none, if one member
// has written them or they are under one event.

// A survey is the records that name one data set, or those of one writer that name none.
type survey struct {
	dataset string
	writer  record.Writer
}

func surveyOf(state record.State, dataset string) survey {
	if dataset != "" {
		return survey{dataset: dataset}
	}
	return survey{writer: rowOrigin(state).Writer}
}

// rowOrigin returns that of a record's last whole write, or else of its first source.
func rowOrigin(state record.State) (origin record.Dot) {
	state.Sources(func(s record.Source) {
		if s.Stamp != 0 && !s.Undone || origin.Seq == 0 {
			origin = s.Origin
		}
	})
	return origin
}

// rowWriters says what a version knows of the commits that wrote its records.
type rowWriters struct {
	ctx     context.Context
	authors *Authors
	settled *history.Past
}

func newRowWriters(ctx context.Context, db *DB, v history.Version) *rowWriters {
	ctx = context.WithoutCancel(ctx) // it serves all of a command's batches, and each lookup has a timeout
	return &rowWriters{ctx, NewAuthors(db), history.NewPast(ctx, db.reader, history.Version{Bases: v.Bases})}
}

func (r *rowWriters) authorOf(w record.Writer) member.ID {
	author := r.authors.Of(r.ctx, record.Dot{Writer: w, Seq: 1}).ID
	if self := r.authors.db.cfg.Signer; author == (member.ID{}) && self != nil &&
		(core.HasMark(w, self.PublicKey()) || r.authors.db.Commits.HasWrittenAs(w)) {
		return self.PublicKey() // as at sea, of an earlier voyage's rows
	}
	return author
}

func (r *rowWriters) isPending(row record.Dot) bool {
	return !r.settled.Has(row) && r.settled.Err() == nil
}

// maxAuthorsAsked bounds the lookups for one event. Among more writers, only those of a member's imports are recognized.
const maxAuthorsAsked = 32

// A testimony is what an event's records say to one survey.
type testimony struct {
	own       lineages // nil if it had no record there
	strangers lineages // other members', which name no data set either
}

func (r *rowWriters) testimony(all map[survey]lineages, to survey) (t testimony) {
	isOwn := func(w record.Writer) bool {
		author := r.authorOf(to.writer)
		return author != member.ID{} && (core.HasMark(w, author) || len(all) <= maxAuthorsAsked && r.authorOf(w) == author)
	}
	for s, told := range all {
		if s == to || isOwn(s.writer) {
			t.own = t.own.with(told)
		} else {
			t.strangers = t.strangers.with(told.withParents())
		}
	}
	return t
}

// about returns the lineages that count for a record under some events, and whether they leave its survey in doubt.
func (t testimony) about(events []string) (told lineages, doubt bool) {
	told = t.own
	for _, above := range t.strangers {
		if slices.ContainsFunc(above, func(id string) bool { return slices.Contains(events, id) }) {
			told = slices.Clone(told).add(above)
		}
	}
	return told, len(told) == 0 && len(t.strangers) > 0
}
