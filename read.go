package tidewater

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
	"tidewater/internal/store/chunk"
)

// cheapCount is how many entries a query may read to give its Total.
const cheapCount = 250_000

// Query implements DB.
func (p *Peer) Query(ctx context.Context, q Query, w io.Writer) (QueryResult, error) {
	ctx = p.forSearch(op.Begin(ctx), q.Filter)
	result, err := reread(ctx, p, w, func(ctx context.Context, w io.Writer) (QueryResult, error) { return p.query(ctx, q, w) }, q.Root)
	return result, offerAboard(err, q.Filter)
}

func (p *Peer) query(ctx context.Context, q Query, w io.Writer) (QueryResult, error) {
	ctx = fetch.ForTrees(ctx)
	query, err := q.compile()
	if err != nil {
		return QueryResult{}, err
	}
	if query.After, err = base64.RawURLEncoding.DecodeString(q.After); err != nil || q.Limit < 0 {
		return QueryResult{}, op.BadInput("the limit, or the place to go on from, is not one that a query can have")
	}
	if q.Packed && len(q.Fields) > 0 {
		return QueryResult{}, op.BadInput("a packed answer has whole records; leave out Packed or Fields")
	}
	if q.Count && q.Limit == 0 && q.After == "" && !q.Credits && !q.Splits {
		result, err := p.countOnce(ctx, q, func(count counter) error { _, err := count(tally.Spec{}); return err })
		if err == nil && q.Total {
			result.Total = new(result.Records)
		}
		return result, err
	}
	root, release, err := p.core.DB.Roots.ResolveToRead(ctx, q.Root)
	defer release()
	var notes []Unjudged
	if err == nil && q.After == "" { // or the first page has been checked
		notes, err = p.checkFilter(ctx, root.Version, q.Filter, nil)
	}
	if err == nil && q.Credits {
		var rows unjudged.Count
		rows, err = p.core.DB.Views.FetchUnderRows(ctx, p.searchCheck(ctx, root.Version, q.Filter, nil))
		notes = append(notes, rows.Notes("credits", "pending row", "may have been imported by another member too, so the credits may be "+
			"incomplete; ask again with a station in reach if that is so")...)
	}
	if err != nil {
		return QueryResult{}, err
	}
	result := QueryResult{Root: root.Hash.String(), Stale: p.stale(q.Root)}
	var out, last []byte
	tally, rights, datums := credit.Tally{}, credit.Rights{}, datum.Counter{}
	placesMatter := q.Credits || q.hasArea()
	var writers atlas.Sample
	writersMatter := !p.core.IsStation() && p.core.Directory.HasNames()
	visit := func(key []byte, state record.State) (err error) {
		if q.Limit > 0 && result.Records == q.Limit {
			result.Next = base64.RawURLEncoding.EncodeToString(last)
			return view.Stop
		}
		if result.Records++; result.Records == q.Limit || q.Root != "" {
			last = append(last[:0], key...)
		}
		if q.Credits {
			tally.Add(state)
			rights.Add(state)
		}
		if writersMatter {
			writers.Add(state)
		}
		if placesMatter {
			datums.Add(state)
		}
		if q.Count {
			return nil
		}
		switch state, err = p.core.DB.Views.Uncut(ctx, root.Version, index.ID(key), state); {
		case err != nil:
			return err
		case q.Packed:
			out = appendPacked(out, index.ID(key), state)
		case len(q.Fields) > 0:
			out = append(state.AppendFields(out, index.ID(key), q.Fields), '\n')
		default:
			out = append(state.AppendJSON(out, index.ID(key)), '\n')
		}
		if len(out) >= peer.OutputBytes {
			_, err = w.Write(out)
			out = out[:0]
		}
		return err
	}
	reading, err := p.core.DB.Views.Query(ctx, root.Version, query, visit)
	if err != nil && result.Records > 0 && q.Root != "" { // what reread does, but as a next page
		if err = p.core.Explain(ctx, err, root.Version); !p.mayReread(ctx, err, q.Root) {
			return result, err
		}
		ctx, query.After = fetch.ForTrees(op.Afresh(ctx)), slices.Clone(last)
		if root, _, err = p.core.DB.Roots.ResolveToRead(ctx, root.Hash.String()); err == nil { // only the head is held
			reading, err = p.core.DB.Views.Query(ctx, root.Version, query, visit)
		}
	}
	if err == nil && len(out) > 0 {
		_, err = w.Write(out)
	}
	if err == nil && q.Total {
		if result.Total = new(result.Records); result.Next != "" {
			query.Range = reading.Range
			result.Total, err = p.core.DB.Views.CountHeld(ctx, root.Version, query, cheapCount)
		}
	}
	if err == nil && q.Credits {
		ctx, finder := p.core.CreditFinder(p.core.BriefAtSea(ctx), root.Version)
		finder.Outlines = q.Outlines
		if result.Credits, err = finder.Find(ctx, tally); err == nil {
			result.Credits.AddRights(rights)
		}
	}
	if err == nil && q.Splits {
		result.Splits, err = p.core.DB.Views.SplitsAmong(ctx, p.searchCheck(ctx, root.Version, q.Filter, nil))
	}
	p.core.NoteAuthors(writers)
	result.OtherDatums = datums.Others
	result.Unclassified = err == nil && p.core.DB.Views.LacksTaxa(ctx, root.Version, query.Filter)
	result.Plan, result.Unjudged = planOf(reading), append(notes, reading.Unjudged()...)
	return result, p.core.Explain(ctx, err, root.Version)
}

// Get implements DB.
func (p *Peer) Get(ctx context.Context, id, root string) (Record, error) {
	return reread(ctx, p, nil, func(ctx context.Context, _ io.Writer) (Record, error) { return p.get(ctx, id, root) }, root)
}

func (p *Peer) get(ctx context.Context, id, root string) (Record, error) {
	ctx = fetch.ForTrees(ctx)
	if err := checkID(id); err != nil {
		return Record{}, err
	}
	named, release, err := p.core.DB.Roots.ResolveToRead(ctx, root)
	defer release()
	if err != nil {
		return Record{}, err
	}
	stale := p.stale(root) // of this head, which the peer may have left by the time that the record has come
	state, whole, err := p.getWithConflicts(ctx, named.Version, id)
	if err == nil {
		state, err = p.core.DB.Views.Uncut(ctx, named.Version, []byte(id), state)
	}
	if err != nil {
		return Record{}, p.core.Explain(ctx, err, named.Version)
	}
	if !state.Live() {
		return Record{Stale: stale}, fmt.Errorf("%q at root %s: %w", id, named.Hash.Short(), ErrNotFound)
	}
	var writers atlas.Sample
	writers.Add(state)
	p.core.NoteAuthors(writers)
	return Record{
		Root: named.Hash.String(), Doc: state.AppendJSON(nil, []byte(id)), Stale: stale,
		Conflicted: state.HasConflict(), ConflictsUnknown: !whole,
	}, nil
}

// getWithConflicts returns a record's state, and whether that has all its conflicts. What lies under a pending
// import is fetched if a station answers soon, as the row itself needs none.
func (p *Peer) getWithConflicts(ctx context.Context, version history.Version, id string) (record.State, bool, error) {
	state, whole, err := p.core.DB.Views.GetWhole(core.Offline(ctx), version, id)
	switch {
	case err != nil: // others may have what this peer lacks, or has collected
		return p.core.DB.Views.GetWhole(ctx, version, id)
	case whole:
		return state, true, nil
	}
	if op.Timeout(ctx) > 0 {
		ctx = op.Within(ctx, atlas.LookupTimeout)
	}
	ctx = op.Within(p.core.OfflineIfAtSea(ctx, ""), atlas.LookupTimeout)
	if fetched, whole, err := p.core.DB.Views.GetWhole(ctx, version, id); err == nil {
		return fetched, whole, nil
	}
	return state, false, nil
}

func checkID(id string) error {
	if id == "" || len(id) > record.MaxID {
		return op.BadInput("an id has from 1 to %d bytes", record.MaxID)
	}
	if record.IsTaxon([]byte(id)) {
		return op.BadInput("id %+q is reserved for the classification, so no record has it", id)
	}
	return nil
}

// dotTime returns a commit's time, as near as JSON can say it: a writer's clock may be anything.
func dotTime(d record.Dot) time.Time {
	const first, last = -62135596800_000, 253402300799_999 // the years 1 to 9999
	return time.UnixMilli(min(max(d.Time, first), last)).UTC()
}

func (p *Peer) commitInfo(c core.Logged) CommitInfo {
	info := CommitInfo{
		Root: c.Hash.String(), Author: p.author(member.Member{ID: c.Author, Invite: c.Invite}), Writer: c.Dot.Writer.String(), Seq: c.Dot.Seq,
		Time: dotTime(c.Dot), Message: c.Message, Edits: int64(c.Edits - c.Seen), Kind: c.Kind.String(), Copy: c.IsCopy(),
	}
	if c.Before > 0 || c.After > 0 {
		info.Part, info.Parts = int(c.Before)+1, int(c.Before)+1+int(c.After)
	}
	return info
}

// Log implements DB.
func (p *Peer) Log(ctx context.Context, root string, limit int) ([]CommitInfo, error) {
	return p.LogWith(ctx, LogQuery{Root: root, Limit: limit})
}

// Writers implements DB.
func (p *Peer) Writers(ctx context.Context, root string) ([]WriterTip, error) {
	ctx = op.Begin(ctx)
	named, err := p.core.DB.Roots.Resolve(ctx, root)
	if err != nil {
		return nil, err
	}
	tips, err := blame.Writers(ctx, p.core.DB, named.Version)
	writers := make([]WriterTip, len(tips))
	for i, t := range tips {
		writers[i] = WriterTip{Root: t.Hash.String(), Writer: t.Writer.String(), Seq: t.Seq}
	}
	return writers, err
}

// History implements DB.
func (p *Peer) History(ctx context.Context, id, root string) (History, error) {
	return reread(ctx, p, nil, func(ctx context.Context, _ io.Writer) (History, error) { return p.history(ctx, id, root) }, root)
}

func (p *Peer) history(ctx context.Context, id, root string) (History, error) {
	if err := checkID(id); err != nil {
		return History{}, err
	}
	ctx = p.core.OfflineIfAtSea(fetch.ForReading(ctx), root)
	trees := fetch.AsBestEffort(ctx, nil) // commits are never collected, so only the first read can be one
	named, release, err := p.core.DB.Roots.ResolveToRead(trees, root)
	defer release()
	if err != nil {
		return History{}, p.core.ExplainIfOffline(ctx, err)
	}
	if !core.IsOffline(ctx) {
		if _, err := p.core.DB.Views.Get(trees, named.Version, id); err != nil {
			return History{}, p.core.DB.Roots.Explain(op.WithTimeout(trees, peer.MaxAside), err, named.Version)
		}
	}
	found, whole, err := p.core.Blame.History(ctx, p.core.DB, named.Version, id)
	if err == nil && len(found) == 0 {
		err = fmt.Errorf("%q at root %s: %w", id, named.Hash.Short(), ErrNotFound)
	}
	for _, c := range found {
		p.core.Directory.Want(c.Invite)
	}
	p.core.FetchNames(ctx)
	changes, authors := make([]Change, len(found)), atlas.NewAuthors(p.core.DB)
	for i, c := range found {
		changes[i] = Change{CommitInfo: p.commitInfo(c.Logged), Edit: c.Edit.Simplified().AppendJSON(nil)}
		if changes[i].Withdrawn = c.Edit.Op == record.Withdraw; c.Hash.IsZero() {
			changes[i].Root, changes[i].Author = "", p.authorOf(ctx, authors, c.Dot)
		}
	}
	err = peer.Unseen(p.core.ExplainIfOffline(ctx, err), "earlier edits may be left out, and one whose commit is not aboard shows only the values that are")
	truncated := !whole && !core.IsOffline(ctx)
	if truncated && err == nil {
		err = peer.PartialError("Older edits may be left out: the roots that lead to them were collected.")
	}
	return History{Changes: changes, Truncated: truncated}, err
}

// A packed record is the lengths of its id and of its fields, in 32 bits each, and then those as they are stored.
const packedHeader = 8

func appendPacked(dst, id []byte, state record.State) []byte {
	_, fields := state.Cut()
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(id)))
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(fields)))
	return append(append(dst, id...), fields...)
}

// splitPacked is a bufio.SplitFunc for packed records.
func splitPacked(data []byte, atEOF bool) (advance int, packed []byte, err error) {
	if len(data) >= packedHeader {
		end := packedHeader + int64(binary.BigEndian.Uint32(data)) + int64(binary.BigEndian.Uint32(data[4:]))
		if end <= int64(len(data)) {
			return int(end), data[:end], nil
		}
	}
	if atEOF && len(data) > 0 {
		err = io.ErrUnexpectedEOF
	}
	return 0, nil, err
}

// Unpack reads the answer to a query with Packed set, and writes the NDJSON that the query would have written without.
func Unpack(w io.Writer, packed io.Reader) (err error) {
	in := bufio.NewScanner(packed)
	in.Buffer(make([]byte, 64<<10), chunk.MaxSize)
	in.Split(splitPacked)
	var out []byte
	for in.Scan() {
		packed := in.Bytes()
		fieldsAt := packedHeader + binary.BigEndian.Uint32(packed)
		if out = append(record.AppendJSON(out, packed[packedHeader:fieldsAt], packed[fieldsAt:]), '\n'); len(out) >= peer.OutputBytes {
			if _, err := w.Write(out); err != nil {
				return err
			}
			out = out[:0]
		}
	}
	if err := in.Err(); err != nil {
		return fmt.Errorf("read a packed answer: %w", err)
	}
	if len(out) > 0 {
		_, err = w.Write(out)
	}
	return err
}

func (p *Peer) versions(ctx context.Context, roots ...string) ([]history.Version, error) {
	versions := make([]history.Version, len(roots))
	for i, root := range roots {
		named, release, err := p.core.DB.Roots.ResolveToRead(ctx, root)
		if release(); err != nil {
			return nil, err
		}
		versions[i] = named.Version
	}
	return versions, nil
}

// stale returns nil if root was asked for by name, or if this peer is keeping its head new by itself.
func (p *Peer) stale(root string) *Stale {
	if root == "" && p.core.IsRestoredAlone() {
		return &Stale{Restored: true}
	}
	if root != "" || p.core.IsOnlyStation() {
		return nil
	}
	if s := p.core.WorkingStation(); s != nil {
		if !s.IsStale() {
			return nil
		}
		return &Stale{}
	}
	synced := p.core.LastSynced()
	if p.core.Syncer.Periodic.Load() && time.Since(synced) < 2*peer.RefreshInterval {
		return nil
	}
	return &Stale{Synced: synced}
}
