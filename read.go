package tidewater

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
)

// outputBytes is how much of an answer is written at once.
const outputBytes = 256 << 10

// cheapCount is how many entries a query may read to give its Total.
const cheapCount = 250_000

// creditTimeout is how long an answer at sea waits for its credits before it says that they are incomplete.
const creditTimeout = 3 * time.Second

// keptCreditsTimeout is how long a sync waits for the credits of what is kept. It outlasts a silent station.
const keptCreditsTimeout = 10 * time.Second

// Query implements DB.
func (p *Peer) Query(ctx context.Context, q Query, w io.Writer) (QueryResult, error) {
	ctx = op.Begin(ctx)
	ctx = fetch.ForTrees(ctx)
	query := atlas.Query{Filter: index.Filter(q.Filter)}
	if _, err := index.Compile(query.Filter); err != nil {
		return QueryResult{}, err
	}
	var err error
	if query.After, err = base64.RawURLEncoding.DecodeString(q.After); err != nil || q.Limit < 0 {
		return QueryResult{}, op.BadInput("the limit, or the place to go on from, is not one that a query can have")
	}
	if q.Packed && len(q.Fields) > 0 {
		return QueryResult{}, op.BadInput("a packed answer has whole records; leave out Packed or Fields")
	}
	if q.Scan {
		query.Range = index.Documents
	}
	root, release, err := p.db.ResolveToRead(ctx, q.Root)
	defer release()
	if err != nil {
		return QueryResult{}, err
	}
	result := QueryResult{Root: root.Hash.String(), Stale: p.stale(q.Root)}
	var out, last []byte
	tally := credit.Tally{}
	reading, err := p.db.Query(ctx, root.Version, query, func(key []byte, state record.State) (err error) {
		if q.Limit > 0 && result.Records == q.Limit {
			result.Next = base64.RawURLEncoding.EncodeToString(last)
			return atlas.Stop
		}
		if result.Records++; result.Records == q.Limit {
			last = slices.Clone(key)
		}
		if q.Credits {
			tally.Add(state)
		}
		switch {
		case q.Count:
			return nil
		case q.Packed:
			out = appendPacked(out, index.ID(key), state)
		case len(q.Fields) > 0:
			out = append(state.AppendFields(out, index.ID(key), q.Fields), '\n')
		default:
			out = append(state.AppendJSON(out, index.ID(key)), '\n')
		}
		if len(out) >= outputBytes {
			_, err = w.Write(out)
			out = out[:0]
		}
		return err
	})
	if err == nil && len(out) > 0 {
		_, err = w.Write(out)
	}
	if err == nil && q.Total {
		if result.Total = new(result.Records); result.Next != "" {
			query.Range = reading.Range
			result.Total, err = p.db.CountHeld(ctx, root.Version, query, cheapCount)
		}
	}
	if err == nil && q.Credits {
		ctx, finder := p.creditFinder(ctx, root.Version)
		result.Credits, err = finder.Find(ctx, tally)
	}
	result.Plan = Plan{
		Index: reading.Range.String(), Nodes: reading.Nodes, Leaves: reading.Leaves, Entries: reading.Entries,
		PendingEdits: reading.PendingEdits, Fetched: reading.Fetched.Nodes, FetchedBytes: reading.Fetched.Bytes,
	}
	return result, p.explain(ctx, err, root.Version)
}

// creditFinder returns what finds the credits of a version's records, and the context to do that under.
func (p *Peer) creditFinder(ctx context.Context, v history.Version) (context.Context, credit.Finder) {
	if !p.online() {
		ctx = op.Within(ctx, creditTimeout)
	}
	ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
	reader := p.db.Merger().Reader
	return ctx, credit.Finder{Reader: reader, FindRuns: p.db.FindRuns, Past: history.NewPast(ctx, reader, v)}
}

// explain says so if a read failed because the stations have collected its root, or because a boat is at sea.
func (p *Peer) explain(ctx context.Context, err error, versions ...history.Version) error {
	switch {
	case errors.Is(err, ErrPartial):
	case err != nil && p.online() && !atlas.IsOffline(ctx):
		if op.Timeout(ctx) > 0 { // which the read has spent
			var cancel context.CancelFunc
			ctx, cancel = op.Limit(ctx, maxAside)
			defer cancel()
		}
		return p.db.Explain(ctx, err, versions...)
	case errors.Is(err, ErrUnreachable) && !p.isStation():
		p.log.Debug("a read failed at sea", "error", err)
		return op.Unreachable("no station is in reach, and part of the answer is not aboard; ask within a kept area, or try again in port")
	}
	return err
}

// Get implements DB.
func (p *Peer) Get(ctx context.Context, id, root string) (Record, error) {
	ctx = op.Begin(ctx)
	ctx = fetch.ForTrees(ctx)
	if err := checkID(id); err != nil {
		return Record{}, err
	}
	named, release, err := p.db.ResolveToRead(ctx, root)
	defer release()
	if err != nil {
		return Record{}, err
	}
	state, err := p.db.Get(ctx, named.Version, id)
	if err != nil {
		return Record{}, p.explain(ctx, err, named.Version)
	}
	if !state.Live() {
		return Record{Stale: p.stale(root)}, fmt.Errorf("%q at root %s: %w", id, named.Hash.Short(), ErrNotFound)
	}
	return Record{Root: named.Hash.String(), Doc: state.AppendJSON(nil, []byte(id)), Stale: p.stale(root)}, nil
}

func checkID(id string) error {
	if id == "" || len(id) > record.MaxID {
		return op.BadInput("an id has from 1 to %d bytes", record.MaxID)
	}
	return nil
}

// dotTime returns a commit's time, as near as JSON can say it: a writer's clock may be anything.
func dotTime(d record.Dot) time.Time {
	const first, last = -62135596800_000, 253402300799_999 // the years 1 to 9999
	return time.UnixMilli(min(max(d.Time, first), last)).UTC()
}

// Diff implements DB.
func (p *Peer) Diff(ctx context.Context, a, b string, w io.Writer) error {
	ctx = op.Begin(ctx)
	ctx = p.offlineIfAtSea(fetch.ForTrees(ctx), b)
	versions, err := p.versions(ctx, a, b)
	if err != nil {
		return p.explainIfOffline(ctx, err)
	}
	type line struct {
		ID     string          `json:"id"`
		Before json.RawMessage `json:"before,omitempty"`
		After  json.RawMessage `json:"after,omitempty"`
		Unseen string          `json:"unseen,omitempty"`
	}
	out := bufio.NewWriterSize(w, outputBytes)
	encoder := newEncoder(out)
	write := func(id, before, after []byte, unseen string) error {
		if before == nil && unseen != "before" {
			before = []byte("null")
		}
		if after == nil && unseen != "after" {
			after = []byte("null")
		}
		return encoder.Encode(line{string(id), before, after, unseen})
	}
	if atlas.IsOffline(ctx) {
		err = atlas.HeldDiff(ctx, p.db, versions[0], versions[1], write)
	} else {
		err = p.db.Diff(ctx, versions[0], versions[1], func(id, before, after []byte) error { return write(id, before, after, "") })
	}
	if err != nil && !errors.Is(err, ErrPartial) {
		return p.explain(ctx, err, versions...)
	}
	return cmp.Or(out.Flush(), unseen(err, "records that are not aboard are left out, and so is a side that is marked as unseen"))
}

func (p *Peer) commitInfo(c atlas.Logged) CommitInfo {
	return CommitInfo{
		Root: c.Hash.String(), Author: p.author(member.Member{ID: c.Author, Invite: c.Invite}), Writer: c.Dot.Writer.String(), Seq: c.Dot.Seq,
		Time: dotTime(c.Dot), Message: c.Message, Edits: int64(c.Edits),
	}
}

// Log implements DB.
func (p *Peer) Log(ctx context.Context, root string, limit int) ([]CommitInfo, error) {
	ctx = op.Begin(ctx)
	ctx = p.offlineIfAtSea(fetch.ForReading(ctx), root)
	named, err := p.db.Resolve(ctx, root)
	if err != nil {
		return nil, p.explainIfOffline(ctx, err)
	}
	commits, err := p.db.Log(ctx, named.Version, max(limit, 0))
	log := make([]CommitInfo, len(commits))
	for i, c := range commits {
		log[i] = p.commitInfo(c)
	}
	return log, unseen(p.explainIfOffline(ctx, err), "only the commits aboard are listed, and most of other members' are not")
}

// Writers implements DB.
func (p *Peer) Writers(ctx context.Context, root string) ([]WriterTip, error) {
	ctx = op.Begin(ctx)
	named, err := p.db.Resolve(ctx, root)
	if err != nil {
		return nil, err
	}
	tips, err := p.db.Writers(ctx, named.Version)
	writers := make([]WriterTip, len(tips))
	for i, t := range tips {
		writers[i] = WriterTip{Root: t.Hash.String(), Writer: t.Writer.String(), Seq: t.Seq}
	}
	return writers, err
}

// History implements DB.
func (p *Peer) History(ctx context.Context, id, root string) (History, error) {
	ctx = op.Begin(ctx)
	if err := checkID(id); err != nil {
		return History{}, err
	}
	ctx = p.offlineIfAtSea(fetch.ForReading(ctx), root)
	trees := fetch.AsBestEffort(ctx, nil) // commits are never collected, so only the first read can be one
	named, release, err := p.db.ResolveToRead(trees, root)
	defer release()
	if err != nil {
		return History{}, p.explainIfOffline(ctx, err)
	}
	if !atlas.IsOffline(ctx) {
		if _, err := p.db.Get(trees, named.Version, id); err != nil {
			return History{}, p.db.Explain(op.WithTimeout(trees, maxAside), err, named.Version)
		}
	}
	found, whole, err := p.db.History(ctx, named.Version, id)
	if err == nil && len(found) == 0 {
		err = fmt.Errorf("%q at root %s: %w", id, named.Hash.Short(), ErrNotFound)
	}
	changes, authors := make([]Change, len(found)), atlas.NewAuthors(p.db)
	for i, c := range found {
		if changes[i] = (Change{CommitInfo: p.commitInfo(c.Logged), Edit: c.Edit.AppendJSON(nil)}); c.Hash.IsZero() {
			changes[i].Root, changes[i].Author = "", p.author(authors.Of(ctx, c.Dot))
		}
	}
	err = unseen(p.explainIfOffline(ctx, err), "earlier edits may be left out, and one whose commit is not aboard shows only the values that are")
	truncated := !whole && !atlas.IsOffline(ctx)
	if truncated && err == nil {
		err = partial("Older edits may be left out: the roots that lead to them were collected.")
	}
	return History{Changes: changes, Truncated: truncated}, err
}

// typicalRecordBytes is what a kept record takes on disk, as measured on survey data.
const typicalRecordBytes = 130

// Measure implements DB.
func (p *Peer) Measure(ctx context.Context, f Filter) (Size, error) {
	ctx = op.Begin(ctx)
	if err := p.awaitHead(ctx); err != nil {
		return Size{}, err
	}
	records, aboard, err := p.db.Measure(ctx, index.Filter(f))
	return Size{Records: int64(records), Bytes: int64(records) * typicalRecordBytes, Aboard: aboard, Stale: p.stale("")}, err
}

// Keep implements DB.
func (p *Peer) Keep(ctx context.Context, f Filter) (KeepResult, error) {
	ctx = op.Begin(ctx)
	if err := p.awaitHead(ctx); err != nil {
		return KeepResult{}, err
	}
	tally := credit.Tally{}
	version, records, err := p.db.Keep(ctx, index.Filter(f), tally.Add)
	if err != nil {
		return KeepResult{}, err
	}
	noting, finder := p.creditFinder(ctx, version)
	if err := finder.Note(noting, tally); err != nil {
		p.syncer.credited.Store(nil)
		return KeepResult{}, fmt.Errorf("the records are kept, but can't be exported to a file yet: %w; sync, or keep them again, in port", err)
	}
	named, err := p.db.Name(ctx, version)
	return KeepResult{Root: named.Hash.String(), Records: records, Stale: p.stale("")}, err
}

// noteKeptCredits does for the head what Keep does. It reads only what is aboard, and fetches only credits that are new.
// After an automatic sync it does nothing if it has had them all at that settled root.
func (p *Peer) noteKeptCredits(ctx context.Context, automatic bool) {
	kept, _ := p.db.Kept()
	if len(kept) == 0 || p.isStation() {
		return
	}
	head, release, err := p.db.ResolveToRead(ctx, "")
	defer release()
	if done := p.syncer.credited.Load(); err != nil || automatic && done != nil && slices.Equal(*done, head.Version.Bases) {
		return
	}
	tally := credit.Tally{}
	for _, k := range kept {
		_, _ = p.db.Query(atlas.Offline(ctx), head.Version, atlas.Query{Filter: k.Filter}, func(_ []byte, s record.State) error { tally.Add(s); return nil })
	}
	ctx, finder := p.creditFinder(op.Within(ctx, keptCreditsTimeout), head.Version)
	if err := finder.Note(ctx, tally); err == nil {
		p.syncer.credited.Store(&head.Version.Bases)
	} else if !automatic {
		p.log.Warn("kept records can't be exported to a file at sea; sync again before you sail", "error", err)
	}
}

// Release implements DB.
func (p *Peer) Release(ctx context.Context, f *Filter) (int, error) {
	ctx = op.Begin(ctx)
	return p.db.Release(ctx, (*index.Filter)(f))
}
