package atlas

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
)

// eventsAtOnce keeps a question about many events to a megabyte or so.
const eventsAtOnce = 20_000

// checkEvent refuses a search by event that would miss an old record whose parent event its matches put under that one.
// At sea it passes one that is kept.
func (c searchCheck) checkEvent(ctx context.Context) error {
	err := c.ifInReach(ctx, c.findUnlinked)
	if err != nil && c.db.keepsEvent(c.Filter) && (errors.Is(err, op.ErrUnreachable) || c.AtSea()) {
		return nil
	}
	return err
}

// keepsEvent reports whether a filter is within a kept search by event.
func (db *DB) keepsEvent(f index.Filter) bool {
	kept, _ := db.Kept() // or it is checked like any other
	return slices.ContainsFunc(kept, func(k index.Selection) bool { return k.Filter.Event != "" && f.Within(k.Filter, false) })
}

func (c searchCheck) findUnlinked(ctx context.Context) error {
	f, spec := c.Filter, tally.Spec{By: index.EventKeys()}
	found, err := c.tally(ctx, f, spec)
	if err != nil {
		return err
	}
	tree := index.NewEventTree(f.Event)
	for _, g := range found.Groups() {
		tree.Add(g.Values)
	}
	for events := range slices.Chunk(tree.Inner(), eventsAtOnce) {
		f.Event = index.InAnyEvent(events).Event
		inner, err := c.tally(ctx, f, spec)
		if err != nil {
			return err
		}
		var parents []string
		for _, g := range inner.Groups() {
			if parent, missed := tree.Misses(g.Values); missed {
				parents = append(parents, parent)
			}
		}
		if len(parents) == 0 {
			continue
		}
		slices.Sort(parents)
		f.Event = index.InAnyEvent(slices.Compact(parents)).Event
		if err := c.refuseOld(ctx, f, tree); err != nil {
			return err
		}
	}
	return nil
}

// refuseOld refuses the search if a tree misses a match of f that is from before commits had headers. Any later import
// has stored all the events above, so its names are alike only by chance, as where stations and hauls both count from 1.
func (c searchCheck) refuseOld(ctx context.Context, f index.Filter, tree *index.EventTree) error {
	parents, keys := map[record.Dot]string{}, index.EventKeys()
	values := make([]string, len(keys))
	err := c.each(ctx, f, func(_ []byte, s record.State) error {
		for i, key := range keys {
			values[i] = cmp.Or(string(index.AppendValue(nil, s.Lookup(record.NameOf(key)))), "null")
		}
		if parent, missed := tree.Misses(values); missed {
			s.Credits(func(d record.Dot) { parents[d] = parent })
		}
		return nil
	})
	if err != nil {
		return err
	}
	for d, parent := range parents {
		if _, info, err := c.db.RunOf(ctx, d); err != nil {
			return err
		} else if info.IsOld() {
			return op.BadInput("the event %.100q lies under %.100q, but an early version wrote records under it that don't say so, "+
				"and this search would miss them; import them again with their table of events and --replace, "+
				"set their %s with `update`, "+orStatedOnly, parent, c.Filter.Event, index.HigherEventsField)
		}
	}
	return nil
}
