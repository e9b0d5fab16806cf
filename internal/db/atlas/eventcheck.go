package atlas

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/tally"
)

// eventsAtOnce keeps a question about many events to a megabyte or so.
const eventsAtOnce = 20_000

// checkEvent refuses a search by event that would miss a record whose parent event its matches put under that one.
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
		for _, g := range inner.Groups() {
			if parent, missed := tree.Misses(g.Values); missed {
				return op.BadInput("the event %.100q lies under %.100q, but the records of the events under it don't say so, as after an "+
					"import by an early version, so this search would miss them; import them again with their table of events and --replace, "+
					"set their %s with `update`, "+orStatedOnly, parent, c.Filter.Event, index.HigherEventsField)
			}
		}
	}
	return nil
}
