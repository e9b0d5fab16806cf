package tidewater

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/rescue"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/boat"
	"tidewater/internal/peer"
)

// This file says what a boat has aboard, and exchanges that with others.

// SyncOptions are the optional parts of a sync.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/sync.go.
type SyncOptions struct {
	Peer string `json:"peer,omitempty"` // HOST:PORT of a station or a boat
	// Filter names the query that comes next. Its data is fetched during the sync, and is cached, not kept.
	// The sync fails with ErrUnreachable if that can't be fetched, or is more than the cache holds. Its commits settle all the same.
	Filter *Filter `json:"filter,omitempty"`
	// NoWait ends the sync once the commits are handed over. The head stays where it is, and pending.
	// With no commits to hand over, it changes nothing.
	NoWait bool `json:"no_wait,omitempty"`
	// Quick ends the sync once the commits are handed over too, but lays them over the newest settled root, and refreshes
	// what is kept. The head stays pending, and the next sync reports its conflicts. It doesn't go with NoWait.
	// If that would fetch the records under many edits, the sync waits for its root as usual.
	Quick bool `json:"quick,omitempty"`
	// DryRun only says what the sync would carry, in SyncResult.UpBytes and DownBytes. It hands nothing over, and leaves the head alone.
	DryRun bool `json:"dry_run,omitempty"`
	// MaxBytes, unless it is 0, ends the sync with ErrUnreachable once the link has carried about so many bytes, both ways
	// together. The commits go first, and the next sync goes on from there. A station can't have it.
	MaxBytes int64 `json:"max_bytes,omitempty"`
	// Recompute first adds a commit that has the stations settle all commits again, from
	// nothing. That replaces a root that was settled wrongly. Only a station may ask for it, and the other options are then not used.
	// It is off as it costs as much as loading the atlas. Turn it on once verify has found a wrong root. The gain was not measured. See
	// journal/recomputing.md.
	Recompute bool `json:"recompute,omitempty"`
}

// SyncResult describes a sync.
type SyncResult struct {
	Root          string `json:"root"`
	Settled       bool   `json:"settled"`              // Root is a settled root
	Fresh         bool   `json:"fresh"`                // it holds every earlier fresh sync
	Recomputed    bool   `json:"recomputed,omitempty"` // as SyncOptions asked
	Carried       int64  `json:"carried"`              // commits aboard that the head doesn't hold yet
	HandedOver    bool   `json:"handed_over"`          // the commits are safe ashore, and settle without this peer
	Peer          string `json:"peer"`
	Commits       int64  `json:"commits"` // handed over, or given to a boat
	Edits         int64  `json:"edits"`
	SentBytes     int64  `json:"sent_bytes"` // all that the link carried: headers, handshakes and repeats too
	ReceivedBytes int64  `json:"received_bytes"`
	// Conflicts counts those at Root, in the records of commits that no sync has reported on.
	// It is known only if Root is Settled. Otherwise it is 0, and null in JSON.
	Conflicts   int64    `json:"conflicts"`
	ConflictIDs []string `json:"conflict_ids,omitempty"` // the first hundred
	// ConflictsError says why the conflicts could not be counted. Conflicts is then 0, and null in JSON. The next sync counts them.
	ConflictsError string   `json:"conflicts_error,omitempty"`
	LateTags       []string `json:"late_tags,omitempty"` // whose roots the stations had collected before they heard of them
	Lost           []string `json:"lost,omitempty"`      // what this peer's disk has lost for good, as Status says it
	SetAside       int64    `json:"set_aside,omitempty"` // as in Status
	// RevokedCommits has the roots of revoked members' commits that this peer has brought ashore since a sync last named
	// any, because a current member's commit builds on them. Each can be reverted. It has the first thousand.
	RevokedCommits []string `json:"revoked_commits,omitempty"`
	// ImportAgain has the roots of imports that may have left out rows as unchanged, without knowing what this member had
	// imported or reverted in another copy of its folder. Each is named once. Import their files again.
	ImportAgain []string `json:"import_again,omitempty"`
	// DryRun says that nothing was done. Root is the head, and Commits and Edits are those that would be handed over.
	DryRun bool `json:"dry_run,omitempty"`
	// UpBytes and DownBytes are a dry run's estimates of SentBytes and ReceivedBytes. DownBytes is nil unless a station has answered.
	UpBytes   *int64 `json:"up_bytes,omitempty"`
	DownBytes *int64 `json:"down_bytes,omitempty"`
}

// Sync implements DB.
func (p *Peer) Sync(ctx context.Context, o SyncOptions) (SyncResult, error) {
	if err := refuseAboard(o.Filter); err != nil {
		return SyncResult{}, err
	}
	result, err := p.core.Sync(ctx, peer.SyncOptions{
		Peer: o.Peer, Filter: (*index.Filter)(o.Filter), NoWait: o.NoWait, Quick: o.Quick, Recompute: o.Recompute,
		DryRun: o.DryRun, MaxBytes: o.MaxBytes,
	})
	return SyncResult(result), err
}

// MarshalJSON writes a count of conflicts that is not known as null.
func (r SyncResult) MarshalJSON() ([]byte, error) {
	type fields SyncResult
	if r.Settled && r.ConflictsError == "" && !r.DryRun {
		return json.Marshal(fields(r))
	}
	return json.Marshal(struct {
		fields
		Conflicts *int64 `json:"conflicts"`
	}{fields: fields(r)})
}

// FileSyncResult describes a hand-over by file.
type FileSyncResult struct {
	Commits  int64  `json:"commits"` // in the file, whether this peer had them or not
	Edits    int64  `json:"edits"`
	Root     string `json:"root"`                // the head, afterwards; it may be empty if that is damaged
	Carried  int64  `json:"carried"`             // as in SyncResult
	SetAside int64  `json:"set_aside,omitempty"` // likewise
}

// SyncToFile implements DB.
func (p *Peer) SyncToFile(ctx context.Context, w io.Writer) (FileSyncResult, error) {
	ctx = op.Begin(ctx)
	given, err := p.core.Boat.WriteFile(ctx, w)
	if err != nil {
		return FileSyncResult{}, err
	}
	return p.fileSyncResult(ctx, given)
}

// SyncFromFile implements DB.
func (p *Peer) SyncFromFile(ctx context.Context, r io.Reader) (FileSyncResult, error) {
	ctx = op.Begin(ctx)
	if err := p.core.DB.RefuseIfRetired(); err != nil {
		return FileSyncResult{}, err
	} else if err := p.core.AwaitHead(ctx); err != nil {
		return FileSyncResult{}, err
	}
	taken, err := p.core.ReadFile(ctx, r)
	if err != nil {
		return FileSyncResult{}, err
	}
	p.core.NoteWrite()
	return p.fileSyncResult(ctx, taken)
}

func (p *Peer) fileSyncResult(ctx context.Context, file boat.Given) (FileSyncResult, error) {
	holdings := p.core.DB.Commits.Holdings()
	backlog, err := p.core.DB.Commits.Backlog(ctx, holdings)
	if err != nil {
		return FileSyncResult{}, err
	}
	root, _, err := p.nameHead(ctx, holdings)
	return FileSyncResult{
		Commits: file.Commits, Edits: file.Edits, Root: root, Carried: backlog.Carried, SetAside: backlog.Aside,
	}, err
}

// Size bounds what it takes to search for a filter, or to keep it.
type Size struct {
	Records int64  `json:"records"` // at most
	Bytes   int64  `json:"bytes"`
	Aboard  bool   `json:"aboard,omitempty"` // this peer holds it all, so a query downloads nothing
	Stale   *Stale `json:"stale,omitempty"`
	// TaxaBytes is the download of the whole classification, if Keep would fetch that too.
	TaxaBytes int64 `json:"taxa_bytes,omitempty"`
}

// KeepResult describes a kept query.
type KeepResult struct {
	Root    string `json:"root"`
	Records int64  `json:"records"`
	Stale   *Stale `json:"stale,omitempty"`

	Unjudged []Unjudged `json:"unjudged,omitempty"` // as in QueryResult
}

// Measure implements DB.
func (p *Peer) Measure(ctx context.Context, f Filter) (Size, error) {
	ctx = op.Begin(ctx)
	if err := p.core.AwaitHead(ctx); err != nil {
		return Size{}, err
	}
	stale := p.stale("")
	if f.Aboard {
		counted, err := p.Query(ctx, Query{Filter: f, Count: true}, io.Discard)
		return Size{Records: counted.Records, Aboard: true, Stale: stale}, err
	}
	asked, pending, err := p.core.DB.Views.PendingShare(ctx, p.core.DB.Head(), index.Filter(f))
	if err != nil {
		return Size{}, p.core.ExplainAtHead(ctx, err)
	}
	c, err := p.core.DB.Keeper.Measure(ctx, asked)
	size := Size{Records: int64(c.Entries) + pending, Bytes: int64(c.Bytes), TaxaBytes: int64(c.TaxaBytes), Aboard: c.Held, Stale: stale}
	return size, p.core.ExplainAtHead(ctx, err)
}

// Keep implements DB.
func (p *Peer) Keep(ctx context.Context, f Filter) (KeepResult, error) {
	ctx = op.Begin(ctx)
	if err := refuseAboard(&f); err != nil {
		return KeepResult{}, err
	} else if err := p.core.AwaitHead(ctx); err != nil {
		return KeepResult{}, err
	}
	return atSeaOrInPort(ctx, p, nil, func(ctx context.Context, _ io.Writer) (KeepResult, error) { return p.keep(ctx, f) })
}

func (p *Peer) keep(ctx context.Context, f Filter) (KeepResult, error) {
	notes, err := p.checkFilter(ctx, p.core.DB.Head(), f, nil)
	if err != nil {
		return KeepResult{}, err
	}
	tally, stale := credit.Tally{}, p.stale("")
	version, records, err := p.core.DB.Keeper.Keep(ctx, index.Filter(f), tally.Add)
	if err != nil {
		return KeepResult{}, p.core.ExplainAtHead(ctx, err)
	}
	p.core.LearnKeptAuthors(ctx, tally)
	noting, finder := p.core.CreditFinder(ctx, version)
	finder.Outlines = true // which a sync leaves ashore
	if err := finder.Note(noting, tally); err != nil {
		return KeepResult{}, fmt.Errorf("the records are kept, but can't be exported to a file yet: %w; sync, or keep them again, in port", err)
	}
	notes = append(notes, p.noteUnclassified(ctx, version, f)...)
	named, err := p.core.DB.Roots.Name(ctx, version)
	return KeepResult{Root: named.Hash.String(), Records: records, Stale: stale, Unjudged: notes}, err
}

// Release implements DB.
func (p *Peer) Release(ctx context.Context, f *Filter) (int, error) {
	ctx = op.Begin(ctx)
	if kept, _ := p.core.DB.Views.Kept(); f == nil && len(kept) > 0 && core.IsOffline(p.core.OfflineIfAtSea(op.Within(ctx, peer.ProbeTimeout), "")) {
		return 0, op.BadInput("no station is in reach, so what is released could not be fetched again, and nothing was; " +
			"give the filters of one query, which status lists, or use release --all")
	}
	return p.core.DB.Keeper.Release(ctx, (*index.Filter)(f))
}

// A PendingRecord is a record that unsettled commits touch. Op, Time and Author are those of its last edit.
type PendingRecord struct {
	ID   string    `json:"id"`
	Op   string    `json:"op"`
	Time time.Time `json:"time"`
	Author
	Doc json.RawMessage `json:"doc,omitempty"` // as it now stands, unless it is deleted
	// Unchecked is set for a row that was deleted without its record, while that is out of reach. Another member's edit may keep it alive.
	Unchecked bool `json:"unchecked,omitempty"`
	// Edits are in order, in the form that Commit takes. It refuses those that would do the wrong thing without their
	// commits, such as concurrent ones. To commit a peer's work elsewhere, use DB.PendingEdits.
	Edits []json.RawMessage `json:"edits"`
}

// showAboard passes see the records that a filter selects in any taxon, until it has had enough or the next is not aboard.
func (p *Peer) showAboard(ctx context.Context, f Filter, see func([]byte, record.State) bool) {
	f.Taxon = nil
	_, _ = p.core.DB.Views.Query(core.Offline(ctx), p.core.DB.Head(), view.Query{Filter: index.Filter(f)}, func(key []byte, s record.State) error {
		if see(index.ID(key), s) {
			return view.Stop
		}
		return nil
	})
}

func (p *Peer) scanPending(ctx context.Context) view.Scan {
	return func(see func([]byte, record.State) bool) error {
		return p.core.DB.Views.EachPending(ctx, func(r view.PendingRecord) error { see(r.ID, r.State); return nil })
	}
}

// compilePending prepares a filter for pending records' values. The matcher is nil if it bounds only their ids.
func (p *Peer) compilePending(ctx context.Context, f Filter) (m *index.Matcher, notes []Unjudged, err error) {
	if m, err = index.Compile(index.Filter(f)); err != nil || !testsValues(f) {
		return nil, nil, err
	}
	if err := p.core.AwaitHead(ctx); err != nil {
		return nil, nil, err
	}
	showPending := p.scanPending(ctx)
	err = m.SettleTaxa(func(see func([]byte, record.State) bool) error {
		err := showPending(see)
		p.showAboard(ctx, f, see)
		return err
	})
	if err == nil {
		err = p.core.DB.Views.Classify(ctx, p.core.DB.Head(), m, showPending)
	}
	if err == nil {
		notes, err = p.checkFilter(ctx, p.core.DB.Head(), f, showPending)
	}
	return m, notes, err
}

// PendingUnjudged implements DB.
func (p *Peer) PendingUnjudged(ctx context.Context, f Filter) ([]Unjudged, error) {
	if len(f.Taxon) == 0 && f.WKT+f.BBox+f.Event == "" {
		return nil, nil
	}
	ctx = fetch.ForReading(p.core.WithReach(ctx))
	m, notes, err := p.compilePending(ctx, f)
	if err != nil {
		return nil, p.core.Explain(ctx, err)
	}
	var reading view.Reading
	if m = m.WithEdge(); f.WKT+f.BBox != "" {
		err = p.scanPending(ctx)(func(id []byte, s record.State) bool {
			if m.AtEdge(s) && m.Match(id, s) {
				reading.AtEdge.Add(1, string(id))
			}
			return false
		})
	}
	return slices.Concat(p.noteUnclassified(ctx, p.core.DB.Head(), f), notes, reading.Unjudged()), p.core.Explain(ctx, err)
}

// pendingMatcher returns the test of such a filter, or nil.
func (p *Peer) pendingMatcher(ctx context.Context, f Filter) (func([]byte, record.State) bool, error) {
	m, _, err := p.compilePending(ctx, f)
	if m == nil {
		return nil, err
	}
	return func(id []byte, s record.State) bool {
		if whole, err := p.core.DB.Views.Uncut(ctx, p.core.DB.Head(), id, s); err == nil {
			return m.Match(id, whole)
		}
		return m.MayMatch(id, s)
	}, err
}

// testsValues reports whether a filter has any condition but bounds of ids. An empty list is none, and is not encoded.
func testsValues(f Filter) bool {
	f.IDFrom, f.IDTo = "", ""
	conditions, _ := json.Marshal(index.Filter(f))
	return string(conditions) != "{}"
}

// Pending implements DB.
func (p *Peer) Pending(ctx context.Context, f Filter, w io.Writer) error {
	ctx = fetch.ForReading(p.core.WithReach(ctx))
	if err := p.core.AwaitHead(ctx); err != nil {
		return fmt.Errorf("%w; pending --edits needs no station", err)
	}
	match, err := p.pendingMatcher(ctx, f)
	if err != nil {
		return p.core.Explain(ctx, err)
	}
	out := bufio.NewWriterSize(w, peer.OutputBytes)
	encoder, authors := newEncoder(out), atlas.NewAuthors(p.core.DB)
	ids := rescue.Filter{IDFrom: f.IDFrom, IDTo: f.IDTo}
	fetched := sync.OnceValue(func() bool { // the list must come at sea too
		return p.core.DB.Views.FetchUnderDeletedRows(p.core.OfflineIfAtSea(fetch.ForTrees(ctx), ""), p.core.DB.Head()) == nil
	})
	err = rescue.EachRecord(ctx, p.core.DB, func(r rescue.Record) error {
		if record.IsTaxon(r.ID) || !ids.HasID(r.ID) {
			return nil
		}
		if r.Unchecked && fetched() {
			if state, err := p.core.DB.Views.Get(core.Offline(ctx), p.core.DB.Head(), string(r.ID)); err == nil {
				r.State, r.IfAlive, r.Unchecked = state, nil, false
			}
		}
		if match != nil && !match(r.ID, r.State) && (r.IfAlive == nil || !match(r.ID, r.IfAlive)) {
			return nil
		}
		if whole, err := p.core.DB.Views.Uncut(ctx, p.core.DB.Head(), r.ID, r.State); err == nil { // its edits are worth listing anyway
			r.State = whole
		}
		line := PendingRecord{ID: string(r.ID), Op: r.Op.String(), Time: dotTime(r.Last), Author: p.author(authors.Of(ctx, r.Last))}
		for _, e := range r.Edits {
			line.Edits = append(line.Edits, e)
		}
		if ctx.Err() != nil { // which the lookups above take for being out of reach
			return context.Cause(ctx)
		} else if line.Unchecked = r.Unchecked; r.State.Live() {
			line.Doc = r.State.AppendJSON(nil, r.ID)
		}
		return encoder.Encode(line)
	})
	if err != nil && !errors.Is(err, core.ErrPartial) {
		return p.core.Explain(ctx, err)
	}
	return cmp.Or(out.Flush(), peer.Unseen(err, "this member's commits that a swap or a file has brought back are not listed, "+
		"as they seem to have settled; pending --edits has them"))
}

// PendingEdits implements DB.
func (p *Peer) PendingEdits(ctx context.Context, f Filter, w io.Writer) error {
	ctx = fetch.ForReading(p.core.WithReach(ctx))
	match, err := p.pendingMatcher(ctx, f)
	if err == nil {
		err = rescue.WriteOn(ctx, p.core.DB, p.core.JudgeBase(ctx), rescue.Filter{IDFrom: f.IDFrom, IDTo: f.IDTo, Match: match}, w)
	}
	if errors.Is(err, op.ErrUnreachable) {
		if _, stranded := recovery.Stranded(ctx, p.core.DB); stranded {
			return fmt.Errorf("%w; %v", err, recovery.ErrStranded)
		}
	}
	return p.core.Explain(ctx, err)
}
