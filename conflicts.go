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
	"time"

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
	"tidewater/internal/peer/shown"
	"tidewater/internal/store/chunk"
)

// This file lists conflicts, and ends them.

// Conflict is one field of one record with differing concurrent values. A
// delete against an edit has the field "_deleted".
type Conflict struct {
	ID    string `json:"id"`
	Field string `json:"field"`
	// Root is where it was read, for Resolution.Root. Only ExplainConflicts gives it.
	Root   string          `json:"root,omitempty"`
	Values []ConflictValue `json:"values"` // the one that queries show comes first
	// Before is the value that they were all made from, if ExplainConflicts was asked for it, there is one, and it could be reached.
	Before json.RawMessage `json:"before,omitempty"`
	// Combined comes with Before if the field is a list, such as of measurements, whose edits don't contradict each other. It holds them all.
	Combined json.RawMessage `json:"combined,omitempty"`
}

// ConflictValue is one side of a conflict. Unset is null.
type ConflictValue struct {
	Value  json.RawMessage `json:"value"`
	Writer string          `json:"writer"`
	Time   time.Time       `json:"time"`
	Author                 // Conflicts gives only members that have names, and never says Yours
	// Position is the one that a latitude or longitude was reported in.
	// It is given where Before is asked for, if it can be told.
	Position *Position `json:"position,omitempty"`
}

// Resolution picks the value that ends a conflict. Null unsets the field. For
// "_deleted", true deletes the record and false keeps it.
//
// A position is chosen whole. To pick a latitude or a longitude picks the one that was
// reported with it too, and is refused unless that is known, and is only one.
type Resolution struct {
	ID    string          `json:"id"`
	Field string          `json:"field"`
	Value json.RawMessage `json:"value,omitempty"`
	// Position, in place of Field and Value, ends the conflicts of both coordinates.
	Position *Position `json:"position,omitempty"`
	// Root is where the conflict was read. Values that came later stay, and conflict with this one. Without it
	// the head's values are replaced, unless one of them has come since this peer last listed the conflict to its caller. See ConflictQuery.Shared.
	Root string `json:"root,omitempty"`
}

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
	var listed shown.Conflicts
	past := history.NewPast(ctx, p.core.DB.Reader(), named.Version)
	if !q.Unshown {
		w = p.core.Shown.Noting(w, op.User(ctx), &listed, named.Hash, q.Shared)
	}
	out := bufio.NewWriterSize(w, peer.OutputBytes)
	encoder := newEncoder(out)
	found := false // the one record that was asked for
	lacked := false
	var root string
	if withRoot {
		root = named.Hash.String()
	}
	write := func(key []byte, state record.State) error {
		id := string(index.ID(key))
		if q.ID != "" && id != q.ID || record.IsTaxon(index.ID(key)) {
			return nil
		} else if found = q.ID != ""; state.Crowded() {
			err := p.writeCrowded(ctx, named.Version, Conflict{ID: id, Root: root}, out, &listed, author)
			if core.IsOffline(ctx) && errors.Is(err, op.ErrUnreachable) { // its shares are not aboard, and nothing of it is written
				lacked, err = true, nil
			}
			return err
		}
		for _, c := range state.Conflicts() {
			for _, v := range c.Values {
				listed.Add(id, c.Field, v)
			}
			c.Values = slices.CompactFunc(c.Values, areCopies)
			conflict := newConflict(id, withFirstWriters(c, past), author)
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
func (p *Peer) writeCrowded(ctx context.Context, version history.Version, c Conflict, out *bufio.Writer, listed *shown.Conflicts, author func(record.Dot) Author) error {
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
	past := history.NewPast(ctx, p.core.DB.Reader(), version)
	err := p.core.DB.Views.EachConflict(ctx, version, c.ID, func(field string, v record.Value) error {
		listed.Add(c.ID, field, v)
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
		v.Dot = firstWriter(field, v, past)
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

// firstWriter returns the commit that is named for a value: its origin, unless the root has only a copy of that. A revert's
// own marks and removals have the origin of the row that it edited, and so those are named for the revert.
func firstWriter(field string, v record.Value, past *history.Past) record.Dot {
	isRemoval := v.Displaced && string(v.JSON) == "null"
	if v.Origin == v.Dot || field == record.DeletedField || isRemoval || !past.Has(v.Origin) {
		return v.Dot
	}
	return v.Origin
}

func withFirstWriters(c record.Conflict, past *history.Past) record.Conflict {
	c.Values = slices.Clone(c.Values)
	for i, v := range c.Values {
		c.Values[i].Dot = firstWriter(c.Field, v, past)
	}
	return c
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
		p.core.NoteKeptCredits(ctx) // the kept areas have moved to that root
	}
	p.core.NoteWrite()
	p.core.Shown.Note(op.User(ctx), shown.Resolved(r.ID, cmp.Or(r.Field, record.LatitudeField)), chunk.Hash{}, false)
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
		listed, wasListed = p.core.Shown.Last(ctx, r.ID, field)
	}
	err = p.eachToResolve(ctx, version, r.ID, func(name string, v record.Value) error {
		if deleted = deleted || name == record.DeletedField; name == field {
			found, unseen = true, unseen || wasListed && !slices.Contains(listed, shown.ValueOf(field, v))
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

// A Position is a latitude and a longitude that belong together, each as JSON. Unset is null.
type Position struct {
	Latitude  json.RawMessage `json:"decimalLatitude"`
	Longitude json.RawMessage `json:"decimalLongitude"`
}

// positionOf returns the position that has value in field, and other in its other coordinate.
func positionOf(field string, value, other []byte) *Position {
	if field == record.LongitudeField {
		return &Position{other, value}
	}
	return &Position{value, other}
}

// addPositions gives each value of a conflict in a coordinate the position that it was reported in.
func (p *Peer) addPositions(ctx context.Context, to *Conflict, state record.State, c record.Conflict) {
	if record.OtherCoordinate(c.Field) == "" {
		return
	}
	for i, other := range blame.OtherCoordinates(ctx, p.core.DB, to.ID, state, c) {
		if other != nil {
			to.Values[len(c.Values)-1-i].Position = positionOf(c.Field, c.Values[i].JSON, other)
		}
	}
}

// chosen returns the values that a resolution gives, by field.
func (r Resolution) chosen() (map[string]json.RawMessage, error) {
	switch {
	case r.Position == nil:
		return map[string]json.RawMessage{r.Field: r.Value}, nil
	case r.Field != "" || r.Value != nil || r.Position.Latitude == nil || r.Position.Longitude == nil:
		return nil, op.BadInput("a resolution by position needs both coordinates, and no field or value")
	}
	return map[string]json.RawMessage{record.LatitudeField: r.Position.Latitude, record.LongitudeField: r.Position.Longitude}, nil
}

// otherCoordinate returns the coordinate that goes with the one that a resolution has chosen.
func (p *Peer) otherCoordinate(ctx context.Context, version history.Version, r Resolution) ([]byte, error) {
	state, _, err := p.getWithConflicts(ctx, version, r.ID)
	if err != nil {
		return nil, err
	}
	c := record.Conflict{Field: r.Field}
	err = p.eachToResolve(ctx, version, r.ID, func(field string, v record.Value) error {
		if field == r.Field && len(c.Values) < maxPositions {
			v.JSON = bytes.Clone(v.JSON)
			c.Values = append(c.Values, v)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var others [][]byte
	for i, other := range blame.OtherCoordinates(ctx, p.core.DB, r.ID, state, c) {
		if bytes.Equal(c.Values[i].JSON, bytes.TrimSpace(r.Value)) {
			others = append(others, other)
		}
	}
	if others = slices.CompactFunc(others, bytes.Equal); len(others) != 1 || others[0] == nil || len(c.Values) == maxPositions {
		return nil, op.BadInput("%s=%.40s does not say which position of record %q is meant; give both %s and %s",
			r.Field, r.Value, r.ID, record.LatitudeField, record.LongitudeField)
	}
	return others[0], nil
}

// confirmCoordinate is otherCoordinate for a position that is in no conflict. A program that goes through
// a list of conflicts comes to the second coordinate after its first choice has ended both. It may agree with that.
func (p *Peer) confirmCoordinate(ctx context.Context, version history.Version, r Resolution) (json.RawMessage, error) {
	state, err := p.core.DB.Views.Get(ctx, version, r.ID)
	if err != nil {
		return nil, err
	}
	shown := func(field string) []byte {
		if value := state.Field(field); value != nil {
			return value
		}
		return []byte("null")
	}
	other := record.OtherCoordinate(r.Field)
	if !state.Live() || !bytes.Equal(shown(r.Field), bytes.TrimSpace(r.Value)) {
		return nil, op.BadInput("record %q has no conflict in field %q; a choice of its %s ends that one too", r.ID, r.Field, other)
	}
	return shown(other), nil
}

// maxPositions bounds the values that are held to find the one position that a coordinate belongs to.
const maxPositions = 64
