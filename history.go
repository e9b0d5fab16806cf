package tidewater

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/review"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
)

// This file reads commits, and compares roots.

// CommitInfo describes one commit.
type CommitInfo struct {
	Root string `json:"root,omitempty"` // empty, like Message and Edits, for a change whose commit is not aboard
	Author
	Writer  string    `json:"writer"`
	Seq     uint64    `json:"seq"`
	Time    time.Time `json:"time"`
	Message string    `json:"message,omitempty"`
	Edits   int64     `json:"edits"` // without the rows that an import found unchanged
	// Kind is "edit", "import" or "revert". It is empty for a commit that a version before protocol 7 made.
	Kind string `json:"kind,omitempty"`
	// Part counts from 1 to Parts if the command took several commits. The last has the root that Revert takes.
	Part  int `json:"part,omitempty"`
	Parts int `json:"parts,omitempty"`
	// Copy says that a repair or a rescue made it again. It has its original's time, and another root.
	Copy bool `json:"copy,omitempty"`
}

// WriterTip is a writer's latest commit. One that has forked has a tip for each branch.
type WriterTip struct {
	Root   string `json:"root"`
	Writer string `json:"writer"`
	Seq    uint64 `json:"seq"`
}

// Change is one commit's edit of one record, in the form that Commit takes.
// An import's is given as a put, and a revert's as the patch or delete that shows the same.
type Change struct {
	CommitInfo
	Edit json.RawMessage `json:"edit"`
	// Withdrawn marks an edit that only takes back one row or one commit's values. Whatever else the record has may show instead.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// History is the edits of one record, newest first.
type History struct {
	Changes []Change `json:"changes"`
	// Truncated says that older edits may be left out: the roots that lead to them
	// are collected, and the atlas has too many edits to search them all. It comes with ErrPartial.
	Truncated bool `json:"truncated"`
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
	return reread(ctx, p, nil, func(ctx context.Context, _ io.Writer) (h History, err error) {
		h.Truncated, err = p.history(ctx, id, root, func(c Change) error { h.Changes = append(h.Changes, c); return nil })
		return h, err
	}, root)
}

// WriteHistory implements DB.
func (p *Peer) WriteHistory(ctx context.Context, id, root string, w io.Writer) (truncated bool, err error) {
	return reread(ctx, p, w, func(ctx context.Context, w io.Writer) (bool, error) {
		out := bufio.NewWriterSize(w, peer.OutputBytes)
		lines := json.NewEncoder(out)
		lines.SetEscapeHTML(false)
		truncated, err := p.history(ctx, id, root, func(c Change) error { return lines.Encode(c) })
		return truncated, cmp.Or(out.Flush(), err)
	}, root)
}

func (p *Peer) history(ctx context.Context, id, root string, f func(Change) error) (truncated bool, err error) {
	if err := checkID(id); err != nil {
		return false, err
	}
	ctx = p.core.OfflineIfAtSea(fetch.ForReading(ctx), root)
	trees := fetch.AsBestEffort(ctx, nil) // commits are never collected, so only the first read can be one
	named, release, err := p.core.DB.Roots.ResolveToRead(trees, root)
	defer release()
	if err != nil {
		return false, p.core.ExplainIfOffline(ctx, err)
	}
	var found []blame.Change
	if core.IsOffline(ctx) {
		found, err = blame.HistoryAboard(ctx, p.core.DB, named.Version, id)
	} else if _, err = p.core.DB.Views.Get(trees, named.Version, id); err != nil {
		return false, p.core.DB.Roots.Explain(op.WithTimeout(trees, peer.MaxAside), err, named.Version)
	} else {
		var whole bool
		found, whole, err = p.core.Blame.History(ctx, p.core.DB, named.Version, id)
		truncated = !whole
	}
	if err == nil && len(found) == 0 {
		err = fmt.Errorf("%q at root %s: %w", id, named.Hash.Short(), ErrNotFound)
	}
	for _, c := range found {
		p.core.Directory.Want(c.Invite)
	}
	p.core.FetchNames(ctx)
	if err := p.showChanges(ctx, id, found, f); err != nil {
		return false, p.core.ExplainIfOffline(ctx, err)
	}
	err = peer.Unseen(p.core.ExplainIfOffline(ctx, err), "earlier edits may be left out, and one whose commit is not aboard shows only the values that are")
	if truncated && err == nil {
		err = peer.PartialError("Older edits may be left out: the roots that lead to them were collected.")
	}
	return truncated, err
}

func (p *Peer) showChanges(ctx context.Context, id string, found []blame.Change, f func(Change) error) error {
	reading, authors := ctx, atlas.NewAuthors(p.core.DB)
	return blame.Each(ctx, p.core.DB, id, found, func(c blame.Change) error {
		edit, sure := c.Shown(reading, p.core.DB)
		if !sure { // the older roots are not worth a wait each
			reading = core.Offline(ctx)
		}
		change := Change{CommitInfo: p.commitInfo(c.Logged), Edit: edit.AppendJSON(nil)}
		change.Withdrawn = !sure || c.Edit.Op == record.Withdraw || c.Edit.Op == record.Delete && c.Edit.Scope().Undoes
		if c.Hash.IsZero() {
			change.Root, change.Author = "", p.authorOf(ctx, authors, c.Dot)
		}
		return f(change)
	})
}

// A LogQuery asks for some of a root's commits.
type LogQuery struct {
	Root   string `json:"root,omitempty"`
	Author string `json:"author,omitempty"` // a member's name or id; empty for anyone
	Since  string `json:"since,omitempty"`  // a root that lacks them; empty for the beginning
	Limit  int    `json:"limit,omitempty"`  // of the newest; 0 for all
}

// LogWith implements DB.
func (p *Peer) LogWith(ctx context.Context, q LogQuery) ([]CommitInfo, error) {
	ctx = op.Begin(ctx)
	ctx = p.core.OfflineIfAtSea(fetch.ForReading(ctx), q.Root)
	named, err := p.core.DB.Roots.Resolve(ctx, q.Root)
	if err != nil {
		return nil, p.core.ExplainIfOffline(ctx, err)
	}
	commits, err := p.selectCommits(ctx, named.Version, q)
	for i, c := range commits {
		if i == 0 || c.Invite != commits[i-1].Invite {
			p.core.Directory.Want(c.Invite)
		}
	}
	p.core.FetchNames(ctx)
	log := make([]CommitInfo, len(commits))
	for i, c := range commits {
		log[i] = p.commitInfo(c)
	}
	return log, peer.Unseen(p.core.ExplainIfOffline(ctx, err), "only the commits aboard are listed, and most of other members' are not")
}

// selectCommits lists those of a version that a query asks for, the newest first.
func (p *Peer) selectCommits(ctx context.Context, v history.Version, q LogQuery) (_ []core.Logged, err error) {
	s := blame.Selection{Aboard: core.IsOffline(ctx)}
	if all := q.Author+q.Since == ""; all && s.Aboard {
		return blame.LogAboard(ctx, p.core.DB, v, max(q.Limit, 0))
	} else if all {
		return p.core.Blame.Log(ctx, p.core.DB, v, max(q.Limit, 0))
	}
	if q.Author != "" {
		if s.By, err = p.core.Recognize(ctx, q.Author); err != nil {
			return nil, err
		}
	}
	if q.Since != "" {
		since, err := p.resolveLog(ctx, q.Since)
		if err != nil {
			return nil, err
		}
		s.Since = since.Version
	}
	return s.Log(fetch.AsBestEffort(ctx, nil), p.core.DB, v, max(q.Limit, 0))
}

// resolveLog resolves a root of which only the log is wanted. That is kept when the root is collected.
func (p *Peer) resolveLog(ctx context.Context, root string) (history.Named, error) {
	named, err := p.core.DB.Roots.Resolve(fetch.AsBestEffort(ctx, nil), root)
	if errors.Is(err, ErrCollected) && len(named.Version.Bases) > 0 {
		err = nil
	}
	return named, err
}

// A Review is what has come between two roots.
type Review struct {
	Since   string   `json:"since"`
	Root    string   `json:"root"`
	Stale   *Stale   `json:"stale,omitempty"`
	HandIns []HandIn `json:"hand_ins"` // the latest first
}

// A HandIn is one member's commits. It counts the records that differ between the two roots by a value which that member
// wrote. So a record may count for two members, and what is undone or written over counts for nobody.
type HandIn struct {
	Author
	Commits  int64     `json:"commits"`
	First    time.Time `json:"first"` // by that member's clock
	Last     time.Time `json:"last"`
	Added    int64     `json:"added"`
	Changed  int64     `json:"changed"`
	Removed  int64     `json:"removed"`
	Breaches Breaches  `json:"breaches"` // of the rules in force, in those records as they are now
}

// Review implements DB.
func (p *Peer) Review(ctx context.Context, since string) (Review, error) {
	if since == "" {
		published, err := p.Publications(ctx)
		if since = p.core.DB.Empty().Hash.String(); err != nil {
			return Review{}, err
		} else if len(published) > 0 {
			since = published[0].Source
		}
	}
	return reread(ctx, p, nil, func(ctx context.Context, _ io.Writer) (Review, error) { return p.review(ctx, since) }, since)
}

func (p *Peer) review(ctx context.Context, since string) (Review, error) {
	ctx = p.core.OfflineIfAtSea(fetch.ForTrees(ctx), "")
	from, err := p.resolveLog(ctx, since)
	if err == nil {
		from, _, err = p.core.DB.Roots.ResolveToRead(ctx, since) // which holds only the head
	}
	if err != nil {
		return Review{}, p.core.ExplainIfOffline(ctx, err)
	}
	head, release, err := p.core.DB.Roots.ResolveToRead(ctx, "")
	defer release()
	if err != nil {
		return Review{}, err
	}
	var all []review.HandIn
	_, rules, err := p.core.Rules.InForce(ctx)
	if err == nil {
		all, err = review.HandIns(ctx, p.core.DB, review.Query{
			Since: from.Version, To: head.Version, Rules: rules, Aboard: core.IsOffline(ctx),
		})
	}
	if errors.Is(err, ErrPartial) {
		return Review{}, op.Unreachable("no station is in reach, and what has come since %s is not all aboard; review it in port", since)
	} else if err != nil {
		return Review{}, p.core.Explain(ctx, err, from.Version, head.Version)
	}
	for _, h := range all {
		p.core.Directory.Want(h.Member.Invite)
	}
	p.core.FetchNames(ctx)
	r := Review{Since: from.Hash.String(), Root: head.Hash.String(), Stale: p.stale(""), HandIns: make([]HandIn, len(all))}
	for i, h := range all {
		first, last := time.UnixMilli(h.First).UTC(), time.UnixMilli(h.Last).UTC()
		r.HandIns[i] = HandIn{p.author(h.Member), h.Commits, first, last, h.Added, h.Changed, h.Removed, h.Breaches}
	}
	return r, nil
}

// A DiffQuery asks for the records that differ between two roots, and match a filter at either.
type DiffQuery struct {
	From, To string // roots
	Filter   Filter
	Stat     bool // only count, and write nothing
}

// DiffStat counts the records that differ.
type DiffStat struct {
	Added   int64            `json:"added"`
	Removed int64            `json:"removed"`
	Changed int64            `json:"changed"`
	Fields  map[string]int64 `json:"fields"` // in how many of the changed records each field differs

	Unjudged []Unjudged `json:"unjudged,omitempty"` // as in QueryResult
}

// add leaves out a record of which only one side is known.
func (s *DiffStat) add(d view.Difference) {
	switch {
	case d.Unseen != "":
	case !d.Before.Live():
		s.Added++
	case !d.After.Live():
		s.Removed++
	default:
		s.Changed++
		for name := range d.Fields() {
			s.Fields[name.String()]++
		}
	}
}

// Diff implements DB.
func (p *Peer) Diff(ctx context.Context, a, b string, w io.Writer) error {
	_, err := p.DiffWith(ctx, DiffQuery{From: a, To: b}, w)
	return err
}

// DiffWith implements DB.
func (p *Peer) DiffWith(ctx context.Context, q DiffQuery, w io.Writer) (DiffStat, error) {
	return reread(ctx, p, w, func(ctx context.Context, w io.Writer) (DiffStat, error) { return p.diff(ctx, q, false, w) }, q.From, q.To)
}

// diff is for a feed if interim is set: see view.Interim.
func (p *Peer) diff(ctx context.Context, q DiffQuery, interim bool, w io.Writer) (DiffStat, error) {
	if _, err := index.Compile(index.Filter(q.Filter)); err != nil {
		return DiffStat{}, err
	} else if err := index.CheckSlips(index.Filter(q.Filter)); err != nil {
		return DiffStat{}, err
	} else if err := refuseAboard(&q.Filter); err != nil {
		return DiffStat{}, err
	}
	ctx = p.core.OfflineIfAtSea(fetch.ForTrees(ctx), q.To)
	versions, err := p.versions(ctx, q.From, q.To)
	if err != nil {
		return DiffStat{}, p.core.ExplainIfOffline(ctx, err)
	}
	stat, out := DiffStat{Fields: map[string]int64{}}, bufio.NewWriterSize(w, peer.OutputBytes)
	query := view.DiffQuery{
		From: versions[0], To: versions[1], Filter: index.Filter(q.Filter),
		Unjudged: map[string]Unjudged{}, Aboard: core.IsOffline(ctx),
	}
	if interim {
		query.Interim = p.interim(query.From, query.To)
	}
	err = p.core.DB.Views.Diff(ctx, query, func(d view.Difference) (err error) {
		if d.Outside = d.Outside && interim; q.Stat { // only a feed says so
			stat.add(d)
		} else {
			_, err = out.Write(appendDifference(out.AvailableBuffer(), d))
		}
		return err
	})
	if err != nil && !errors.Is(err, ErrPartial) {
		return DiffStat{}, p.core.Explain(ctx, err, versions...)
	}
	stat.Unjudged = p.noteUnclassified(ctx, query.To, q.Filter)
	for _, kind := range slices.Sorted(maps.Keys(query.Unjudged)) {
		stat.Unjudged = append(stat.Unjudged, query.Unjudged[kind])
	}
	const unseen = "records that are not aboard are left out, and so is a side that is marked as unseen"
	return stat, cmp.Or(out.Flush(), peer.Unseen(err, unseen))
}

func appendDifference(dst []byte, d view.Difference) []byte {
	dst = record.AppendString(append(dst, `{"id":`...), d.ID)
	side := func(name string, s record.State) {
		if name == d.Unseen {
			return
		}
		if dst = append(append(append(dst, `,"`...), name...), `":`...); s.Live() {
			dst = s.AppendJSON(dst, d.ID)
		} else {
			dst = append(dst, "null"...)
		}
	}
	side("before", d.Before)
	if side("after", d.After); d.Unseen != "" {
		dst = append(dst, `,"unseen":"`+d.Unseen+`"`...)
	} else if d.Outside {
		dst = append(dst, `,"matches":false`...)
	}
	return append(dst, "}\n"...)
}
