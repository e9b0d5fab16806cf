package atlas

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"tidewater/internal/model/record"
)

// An undoing is one record of a revert: before and after the commits, and at the head.
type undoing struct {
	*reverter
	before, after, now record.State
	dots               []record.Dot // of now, if it is crowded and differs from after
	again              []string     // see rewritten
}

// inverse returns the edit that takes back the change from before to after, and replaces no other value. It has no op
// if there is nothing to do. left lists what it therefore can't take back, and ended the conflicts that it can't bring back.
func (u undoing) inverse(ctx context.Context) (e record.Edit, left, ended []string) {
	was, is := u.before.Live(), u.now.Live()
	if was && !u.after.Live() && !is {
		return u.revive(ctx)
	}
	changed, since := changedFields(u.before, u.after), u.writtenSince(ctx)
	if was && u.after.Live() && is {
		ended = u.endedConflicts()
	}
	before, now := valuesOf(u.before), valuesOf(u.now)
	// The record keeps the commits' credit for as long as it has any of their values, even one that it had before.
	var credited []record.Name
	for field, values := range now {
		if was && is && u.credited && field != record.DeletedField && !differ(values) && slices.ContainsFunc(values, func(v record.Value) bool { return u.made(v.Dot) }) {
			credited = append(credited, record.NameOf(field))
		}
	}
	switch {
	case len(credited) == 0 && (was == u.after.Live() && len(changed) == 0 || was == is && len(changedFields(u.before, u.now)) == 0):
		return e, nil, ended
	case len(since) > 0 && (was != u.after.Live() || !is):
		return e, since, ended // to delete a record or bring it back would touch every field
	case !was:
		return record.Edit{Op: record.Delete}, nil, ended
	}
	for _, name := range sortNames(append(changed, credited...)) {
		field, old := name.String(), u.before.Lookup(name)
		// What an import displaced is still there, and in conflict. So is a value of its own that was in conflict before.
		// Only the value that comes back may be written over.
		standing := u.now.Crowded() && u.now.HasConflict() || slices.ContainsFunc(now[field], func(v record.Value) bool {
			wasThere := differ(now[field]) && slices.ContainsFunc(before[field], func(b record.Value) bool { return bytes.Equal(b.JSON, v.JSON) })
			return (wasThere || !u.made(v.Dot) && u.past.Has(v.Dot)) && !bytes.Equal(v.JSON, old.AppendJSON(nil))
		})
		if !standing && !slices.Contains(since, field) {
			e.Op, e.Fields = record.Patch, record.AppendField(e.Fields, name, old)
		} else if !u.now.Lookup(name).Equal(old) {
			left = append(left, field)
		}
	}
	if e.Op != 0 && (slices.Contains(since, record.DeletedField) || differ(now[record.DeletedField])) {
		return record.Edit{}, []string{record.DeletedField}, ended // any edit would end the conflict, and so drop the deletion unseen
	}
	return e, left, ended
}

// revive is inverse for a delete. A tombstone keeps all values with their writers, so a patch
// of nothing brings the record back as it was, with its conflicts and credits.
func (u undoing) revive(ctx context.Context) (e record.Edit, left, ended []string) {
	now := valuesOf(u.now)
	isOthers := func(v record.Value) bool { return !u.past.Has(v.Dot) && !u.authors.IsOwn(ctx, v.Dot) }
	if len(u.again) > 0 || slices.ContainsFunc(now[record.DeletedField], isOthers) || u.now.Crowded() && !bytes.Equal(u.after, u.now) {
		return e, []string{record.DeletedField}, nil
	}
	if e.Op = record.Patch; u.now.Crowded() {
		return e, nil, nil
	}
	// The record may have been written, and deleted again.
	_, was := u.before.Cut()
	_, is := u.now.Cut()
	for _, name := range differingFields(was, is) {
		if values := now[name.String()]; differ(values) || slices.ContainsFunc(values, isOthers) {
			left = append(left, name.String())
		}
		e.Fields = record.AppendField(e.Fields, name, u.before.Lookup(name))
	}
	if len(left) > 0 {
		return record.Edit{}, left, nil
	}
	return e, nil, u.endedConflicts()
}

// endedConflicts lists the fields that were in conflict before, and have lost one of those values to the commits.
func (u undoing) endedConflicts() (fields []string) {
	if !u.before.HasConflict() {
		return nil
	} else if u.before.Crowded() {
		for _, name := range changedFields(u.before, u.after) {
			fields = append(fields, name.String())
		}
		return fields
	}
	after, now := valuesOf(u.after), valuesOf(u.now)
	for _, c := range u.before.Conflicts() {
		lacksOne := func(values []record.Value) bool {
			if n := len(values); n > 0 && values[n-1].Displaced { // the import's side is to have no value
				values = append(slices.Clip(values), record.Value{JSON: []byte("null")})
			}
			return slices.ContainsFunc(c.Values, func(old record.Value) bool {
				return !slices.ContainsFunc(values, func(v record.Value) bool { return bytes.Equal(v.JSON, old.JSON) })
			})
		}
		if lacksOne(after[c.Field]) && lacksOne(now[c.Field]) {
			fields = append(fields, c.Field)
		}
	}
	return fields
}

// writtenSince lists the fields that differ from after, or that have a value which the commits had not seen.
// This member may have written the same value as they did: that is what reverting a later commit does.
func (u undoing) writtenSince(ctx context.Context) (fields []string) {
	if bytes.Equal(u.after, u.now) {
		return nil
	}
	if u.after.Live() != u.now.Live() {
		return []string{record.DeletedField}
	}
	fields = slices.Clone(u.again)
	for _, name := range changedFields(u.after, u.now) {
		fields = append(fields, name.String())
	}
	// A summary doesn't tell which fields a commit wrote, nor the values that it hides.
	hidden := slices.ContainsFunc(u.dots, func(d record.Dot) bool {
		return !u.past.Has(d) && (u.now.HasConflict() || !u.authors.IsOwn(ctx, d))
	})
	for field, values := range valuesOf(u.now) {
		if hidden || slices.ContainsFunc(values, func(v record.Value) bool {
			// Any edit marks a record as live, so of those marks only a deletion counts. Under a tombstone no field does.
			counts, wrote := u.now.Live(), u.after.Lookup(record.NameOf(field)).AppendJSON(nil)
			if field == record.DeletedField {
				counts, wrote = string(v.JSON) == "true", []byte(strconv.FormatBool(!u.after.Live()))
			}
			return counts && !u.past.Has(v.Dot) && (differ(values) || !bytes.Equal(v.JSON, wrote) || !u.authors.IsOwn(ctx, v.Dot))
		}) {
			fields = append(fields, field)
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// valuesOf returns a state's values by field. Of a crowded record it has only those that are shown, with the greatest dot.
func valuesOf(s record.State) map[string][]record.Value {
	values := map[string][]record.Value{}
	for _, field := range s.Values() {
		values[field.Field] = field.Values
	}
	if s.Crowded() {
		s.Dots(func(d record.Dot) {
			for it := record.Iterate(s.AppendShown(nil)); it.Next(); {
				values[it.Name.String()] = []record.Value{{JSON: it.Value.AppendJSON(nil), Dot: d}}
			}
		})
	}
	return values
}

func differ(values []record.Value) bool {
	return slices.ContainsFunc(values, func(v record.Value) bool { return !bytes.Equal(v.JSON, values[0].JSON) })
}

// changedFields lists, in stored order, the fields that two records show differently.
func changedFields(a, b record.State) []record.Name {
	return differingFields(a.AppendShown(nil), b.AppendShown(nil))
}

// differingFields is changedFields for two lists of fields. A null is the same as no value.
func differingFields(a, b []byte) (names []record.Name) {
	values := map[string][2]record.Text{}
	for side, list := range [][]byte{a, b} {
		for it := record.Iterate(list); it.Next(); {
			both := values[string(it.Name)]
			both[side] = it.Value
			values[string(it.Name)] = both
		}
	}
	for name, both := range values {
		if !both[0].Equal(both[1]) {
			names = append(names, record.Name(name))
		}
	}
	return sortNames(names)
}

func sortNames(names []record.Name) []record.Name {
	slices.SortFunc(names, record.Name.Compare)
	return slices.CompactFunc(names, func(a, b record.Name) bool { return a.Compare(b) == 0 })
}
