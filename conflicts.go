package tidewater

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/combine"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/peer"
	"tidewater/internal/store/chunk"
)

// A ConflictQuery says which conflicts to explain.
type ConflictQuery struct {
	Root   string `json:"root,omitempty"`
	ID     string `json:"id,omitempty"`     // only those of this record
	Before int    `json:"before,omitempty"` // how many get their Before, which takes a few round trips each
	// Unshown says that nobody will see the values. See Resolution.Root.
	Unshown bool `json:"unshown,omitempty"`
	// Shared says that several users may be asking. What one of them is shown then doesn't count for another, who was shown less before.
	Shared bool `json:"shared,omitempty"`
}

// Conflicts implements DB. Its answer is the same on every peer that has the same names.
func (p *Peer) Conflicts(ctx context.Context, root string, w io.Writer) error {
	ctx = op.Begin(ctx)
	ctx = p.core.OfflineIfAtSea(fetch.ForTrees(ctx), root)
	authors, hasNames := atlas.NewAuthors(p.core.DB), p.core.Directory.HasNames()
	return p.conflicts(ctx, ConflictQuery{Root: root}, false, w, func(d record.Dot) (a Author) {
		if hasNames {
			a = p.authorOf(ctx, authors, d)
		}
		if a.Name == "" {
			return Author{}
		}
		return Author{Peer: a.Peer, Name: a.Name}
	})
}

// ExplainConflicts implements DB.
func (p *Peer) ExplainConflicts(ctx context.Context, q ConflictQuery, w io.Writer) error {
	ctx = op.Begin(ctx)
	ctx = p.core.OfflineIfAtSea(fetch.ForTrees(ctx), q.Root)
	authors := atlas.NewAuthors(p.core.DB)
	return p.conflicts(ctx, q, true, w, func(d record.Dot) Author { return p.authorOf(ctx, authors, d) })
}

func (p *Peer) conflicts(ctx context.Context, q ConflictQuery, withRoot bool, w io.Writer, author func(record.Dot) Author) error {
	_, err := reread(ctx, p, w, func(ctx context.Context, w io.Writer) (struct{}, error) {
		return struct{}{}, p.writeConflicts(fetch.ForTrees(ctx), q, withRoot, w, author)
	}, q.Root)
	return err
}

func (p *Peer) writeConflicts(ctx context.Context, q ConflictQuery, withRoot bool, w io.Writer, author func(record.Dot) Author) error {
	named, release, err := p.core.DB.Roots.ResolveToRead(ctx, q.Root)
	defer release()
	if err != nil {
		return p.core.ExplainIfOffline(ctx, err)
	}
	out := bufio.NewWriterSize(w, peer.OutputBytes)
	encoder := newEncoder(out)
	found := false // the one record that was asked for
	lacked := false
	var root string
	if withRoot {
		root = named.Hash.String()
	}
	var shown peer.ShownConflicts
	write := func(key []byte, state record.State) error {
		id := string(index.ID(key))
		if q.ID != "" && id != q.ID || record.IsTaxon(index.ID(key)) {
			return nil
		} else if found = q.ID != ""; state.Crowded() {
			err := p.writeCrowded(ctx, named.Version, Conflict{ID: id, Root: root}, out, &shown, author)
			if core.IsOffline(ctx) && errors.Is(err, op.ErrUnreachable) { // its shares are not aboard, and nothing of it is written
				lacked, err = true, nil
			}
			return err
		}
		for _, c := range state.Conflicts() {
			for _, v := range c.Values {
				shown.Add(id, c.Field, v)
			}
			c.Values = slices.CompactFunc(c.Values, areCopies)
			conflict := newConflict(id, c, author)
			conflict.Root = root
			if q.Before--; q.Before >= 0 {
				conflict.Before = blame.ValueBefore(ctx, p.core.DB, id, c)
				conflict.Combined = combined(conflict)
				p.addPositions(ctx, &conflict, state, c)
			}
			if err := encoder.Encode(conflict); err != nil {
				return err
			}
		}
		return nil
	}
	if core.IsOffline(ctx) {
		read := false // the one record, by itself
		if q.ID != "" {
			if state, whole, getErr := p.core.DB.Views.GetWhole(ctx, named.Version, q.ID); getErr == nil {
				read, lacked = true, !whole
				err = write(index.DocKey(nil, []byte(q.ID)), state)
			}
		}
		if !read {
			if err = view.HeldConflicts(ctx, p.core.DB.Views, named.Version, write); errors.Is(err, ErrPartial) && found {
				err = nil
			}
		}
		if err == nil && lacked {
			err = ErrPartial
		}
	} else {
		_, err = p.core.DB.Views.Query(ctx, named.Version, view.Query{Range: index.Conflicts}, write)
	}
	if err != nil && !errors.Is(err, ErrPartial) {
		return p.core.Explain(ctx, err, named.Version)
	}
	if !q.Unshown {
		p.core.NoteShown(op.User(ctx), shown, named.Hash, q.Shared)
	}
	return cmp.Or(out.Flush(), peer.Unseen(err, "only the conflicts of records aboard are listed"))
}

// combined returns the value that holds all of a conflict's edits, or nil if there is none.
func combined(c Conflict) json.RawMessage {
	if c.Before == nil {
		return nil
	}
	var sides []json.RawMessage
	for _, v := range c.Values {
		sides = append(sides, v.Value)
	}
	return combine.Lists(c.Before, sides...)
}

// writeCrowded writes the conflicts of a crowded record, whose lines may be too long to hold.
func (p *Peer) writeCrowded(ctx context.Context, version history.Version, c Conflict, out *bufio.Writer, shown *peer.ShownConflicts, author func(record.Dot) Author) error {
	var buf bytes.Buffer
	encoder := newEncoder(&buf)
	write := func(prefix string, v any, cut string) error {
		buf.Reset()
		buf.WriteString(prefix)
		if err := encoder.Encode(v); err != nil {
			return err
		}
		_, err := out.Write(bytes.TrimSuffix(buf.Bytes(), []byte(cut+"\n")))
		return err
	}
	var current, end string // the field whose line is open, and what closes that
	var last record.Value
	err := p.core.DB.Views.EachConflict(ctx, version, c.ID, func(field string, v record.Value) error {
		shown.Add(c.ID, field, v)
		separator := ","
		if end == "" || field != current {
			if err := write(end, Conflict{ID: c.ID, Root: c.Root, Field: field, Values: []ConflictValue{}}, "]}"); err != nil {
				return err
			}
			current, end, separator = field, "]}\n", ""
		} else if areCopies(last, v) {
			return nil
		}
		last = record.Value{JSON: append(last.JSON[:0], v.JSON...), Origin: v.Origin}
		return write(separator, newConflictValue(v, author), "")
	})
	if err == nil {
		_, err = out.WriteString(end)
	}
	return err
}

func newConflictValue(v record.Value, author func(record.Dot) Author) ConflictValue {
	return ConflictValue{Value: v.JSON, Writer: v.Dot.Writer.String(), Time: dotTime(v.Dot), Author: author(v.Dot)}
}

// areCopies reports whether two values are one write, which a rescue, a repair or a revert has committed again.
func areCopies(a, b record.Value) bool { return a.Origin == b.Origin && bytes.Equal(a.JSON, b.JSON) }

func newConflict(id string, c record.Conflict, author func(record.Dot) Author) Conflict {
	conflict := Conflict{ID: id, Field: c.Field}
	for _, v := range slices.Backward(c.Values) {
		conflict.Values = append(conflict.Values, newConflictValue(v, author))
	}
	if c.Field == record.DeletedField { // the edit is shown, however old: "false" sorts before "true"
		slices.SortStableFunc(conflict.Values, func(a, b ConflictValue) int { return slices.Compare(a.Value, b.Value) })
	}
	return conflict
}

// Resolve implements DB.
func (p *Peer) Resolve(ctx context.Context, r Resolution) (CommitResult, error) {
	ctx = op.Begin(ctx)
	if r.Root == "" {
		if err := p.core.AwaitHead(ctx); err != nil {
			return CommitResult{}, err
		}
	}
	trees := fetch.AsBestEffort(ctx, nil)
	named, release, err := p.core.DB.Roots.ResolveToRead(trees, r.Root)
	defer release()
	if err != nil {
		return CommitResult{}, err
	}
	set, err := p.resolving(trees, named.Version, r)
	if err != nil {
		return CommitResult{}, err
	}
	parent := named.Version
	if r.Root != "" {
		if parent, err = p.core.DB.Roots.Parent(ctx, named); err != nil {
			return CommitResult{}, err
		}
	}
	edit := map[string]any{"op": "patch", "id": r.ID}
	switch value := string(bytes.TrimSpace(r.Value)); {
	case r.Field != record.DeletedField:
		edit["set"] = set
	case value == "true":
		edit["op"] = "delete"
	case value != "false":
		return CommitResult{}, op.BadInput("%s must be true, to delete the record, or false, to keep it", record.DeletedField)
	}
	var line bytes.Buffer
	if err := newEncoder(&line).Encode(edit); err != nil {
		return CommitResult{}, op.BadInput("the value is not JSON: %w", err)
	}
	bases := p.core.DB.Head().Bases
	w, err := p.core.DB.Commit(ctx, &line, &parent, fmt.Sprintf("Resolve %.200s of %.200s", cmp.Or(r.Field, "the position"), r.ID))
	if err != nil {
		return CommitResult{}, err
	}
	p.core.DB.Roots.NoteParent(named)
	if !slices.Equal(bases, p.core.DB.Head().Bases) {
		p.core.NoteKeptCredits(ctx, false) // the kept areas have moved to that root
	}
	p.core.NoteWrite()
	p.core.NoteShown(op.User(ctx), peer.ResolvedConflict(r.ID, cmp.Or(r.Field, record.LatitudeField)), chunk.Hash{}, false)
	return CommitResult{Root: w.Root.String(), Edits: w.Edits, Breaches: p.core.Rules.BreachesOf(ctx, w.Root.String())}, nil
}

// resolving returns the values that a resolution writes, by field, or the reason why it may not.
func (p *Peer) resolving(ctx context.Context, version history.Version, r Resolution) (map[string]json.RawMessage, error) {
	set, err := r.chosen()
	if err != nil {
		return nil, err
	}
	other := record.OtherCoordinate(r.Field)
	if other != "" {
		set[other] = nil
	}
	conflicted := map[string]bool{}
	for _, field := range slices.Sorted(maps.Keys(set)) {
		if conflicted[field], err = p.mayReplace(ctx, version, r, field); err != nil {
			return nil, err
		}
	}
	switch {
	case r.Position != nil && !conflicted[record.LatitudeField] && !conflicted[record.LongitudeField]:
		return nil, op.BadInput("record %q has no conflict in its position", r.ID)
	case other != "" && !conflicted[r.Field] && !conflicted[other]:
		set[other], err = p.confirmCoordinate(ctx, version, r)
	case r.Position == nil && !conflicted[r.Field]:
		return nil, op.BadInput("record %q has no conflict in field %q", r.ID, r.Field)
	case other != "":
		set[other], err = p.otherCoordinate(ctx, version, r)
	}
	return set, err
}

// eachToResolve passes f the values in conflict that a resolution would end. Of a pending row whose record is out of
// reach, those are the row's own, as an edit then stays within the row.
func (p *Peer) eachToResolve(ctx context.Context, version history.Version, id string, f func(string, record.Value) error) error {
	state, whole, err := p.getWithConflicts(ctx, version, id)
	if err != nil {
		return err
	} else if whole || state.Crowded() {
		return p.core.DB.Views.EachConflict(ctx, version, id, f)
	}
	for _, c := range state.Conflicts() {
		for _, v := range c.Values {
			if err := f(c.Field, v); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayReplace reports whether a field is in conflict. It fails if the resolution may not replace that conflict's values.
func (p *Peer) mayReplace(ctx context.Context, version history.Version, r Resolution, field string) (found bool, err error) {
	var listed []uint64
	var wasListed, deleted, unseen bool
	if r.Root == "" {
		listed, wasListed = p.core.LastShown(ctx, r.ID, field)
	}
	err = p.eachToResolve(ctx, version, r.ID, func(name string, v record.Value) error {
		if deleted = deleted || name == record.DeletedField; name == field {
			found, unseen = true, unseen || wasListed && !slices.Contains(listed, peer.ShownValueOf(field, v))
		}
		return nil
	})
	if err == nil && !found { // only the whole record can say that there is none
		err = p.core.DB.Views.EachConflict(ctx, version, r.ID, func(string, record.Value) error { return nil })
	}
	switch {
	case err != nil || !found:
		return false, err
	case deleted && field != record.DeletedField: // the choice would count as an edit against the delete
		return true, op.BadInput("record %q was also deleted; resolve %s first, to keep or to delete it", r.ID, record.DeletedField)
	case unseen && len(listed) == 0:
		return true, op.BadInput("this peer no longer knows which values of field %q of record %q you were shown; list its conflict again, and give the root that is listed with it", field, r.ID)
	case unseen:
		return true, op.BadInput("field %q of record %q has got another value since its conflict was listed; list it again, and give the root that is listed with it", field, r.ID)
	}
	return true, nil
}
