package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/view"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// A row that moves its record writes the events above too. They are worked out here, and not by the commit, as they must
// meet later edits as any changed cell does.

const followsEvent = "it follows the event that the record is moved to"

// isAboveAChange reports whether a field is for events above one that a row changes.
func isAboveAChange(field string, changes map[string]string) bool {
	return slices.ContainsFunc(eventsBelow(field), func(below string) bool { return changes[below] != "" })
}

func eventsBelow(field string) []string {
	return view.EventFields[:max(slices.Index(view.EventFields, field), 0)]
}

// wasBroughtAlong reports whether an earlier import of the export has last written a field as part of a move.
func (e *entry) wasBroughtAlong(field string) bool {
	_, origin := e.lastOwn(field)
	return slices.ContainsFunc(eventsBelow(field), func(below string) bool { _, with := e.lastOwn(below); return with == origin })
}

// repeatsOwnMove reports whether a later patch of the record's event has only written again what an earlier import of
// the export had put above that.
func (e *entry) repeatsOwnMove(field string, later record.Value) bool {
	own, _ := e.lastOwn(field)
	return own == string(later.JSON) && len(eventsBelow(field)) > 0 &&
		slices.ContainsFunc(e.values(view.EventFields[0]), func(v record.Value) bool { return v.Origin == later.Origin })
}

// addGivenEvents adds to a move the events above that its row gives. An export's untouched cells give none, as they only
// say where the record was.
func (s *sheet) addGivenEvents(e *entry, changes, sheetShows map[string]string, untouched []string) {
	for _, field := range view.EventFields {
		switch was, inRow := valueIn(e.was, field), slices.Contains(untouched, field); {
		case changes[field] != "" || !isAboveAChange(field, changes):
		case sheetShows[field] != "":
			changes[field] = sheetShows[field]
		case inRow && was != "" && (s.roots == nil || s.table.IsMeant(field)):
			changes[field] = was
		}
	}
}

// writeOrHold holds back a patch of a record's events until all rows are decided, as others may change those events too.
func (s *sheet) writeOrHold(c *correction, e *entry, patch record.Edit) error {
	for it := record.Iterate(patch.Fields); it.Next(); {
		if view.IsEventField(it.Name) {
			return s.moves.Add(e.key, patch.Fields)
		}
	}
	return s.write(c, e, patch)
}

// writeMoves completes and writes the patches that were held back.
func (s *sheet) writeMoves(ctx context.Context, c *correction, moves *extsort.Set) error {
	err := c.lineages.Prepare(ctx, s.db, c.version, func(add func(record.Edit, record.State) error) error {
		return s.eachMove(ctx, moves, func(e *entry, patch record.Edit) error { return add(patch, e.placeInSheet()) })
	})
	if err != nil {
		return err
	}
	return s.eachMove(ctx, moves, func(e *entry, patch record.Edit) error {
		whole, err := s.completeMove(c, e, patch)
		if err != nil {
			return err
		}
		return s.write(c, e, whole)
	})
}

func (s *sheet) eachMove(ctx context.Context, moves *extsort.Set, f func(*entry, record.Edit) error) error {
	it := moves.Read(nil, nil)
	defer it.Close()
	return s.eachEntry(ctx, moves, func(e *entry) error {
		if !it.Next() || !bytes.Equal(it.Key(), e.key) {
			return cmp.Or(it.Err(), fmt.Errorf("the sorted moves lack record %q", e.id))
		}
		return f(e, e.patch(bytes.Clone(it.Value())))
	})
}

// placeInSheet returns the record under the events that its export has, or that an earlier sheet's cells have given it.
func (e *entry) placeInSheet() record.State {
	if !e.was.Live() {
		return e.now
	}
	var own record.Edit
	for _, field := range view.EventFields {
		if e.showsOwn(field) && !e.wasBroughtAlong(field) {
			own = own.With(record.NameOf(field), e.now.Lookup(record.NameOf(field)))
		}
	}
	return e.was.Showing(own.Fields)
}

// completeMove adds the events above as other records have them, or else as the row's untouched cells do.
func (s *sheet) completeMove(c *correction, e *entry, patch record.Edit) (record.Edit, error) {
	from, stored := e.placeInSheet(), e.was
	if !stored.Live() {
		stored = e.now
	}
	var cells record.Edit
	for it := record.Iterate(e.fields); it.Next(); {
		if name := record.NameOf(s.fieldOf(it.Name.String())); view.IsEventField(name) && !record.Names(patch.Fields, name) {
			cells = cells.With(name, from.Lookup(name))
		}
	}
	whole, err := c.complete(patch, from, stored)
	for _, field := range view.EventFields[1:] {
		switch name := record.NameOf(field); {
		case !record.Names(cells.Fields, name):
		case errors.Is(err, atlas.ErrStrangersEvent):
			return patch, op.BadInput("record %q is moved to an event that another member's records put under other events, so nothing "+
				"was changed; change its %s too if it is that event, or give --edited %[2]s to keep that cell", e.id, field)
		case errors.Is(err, atlas.ErrEventsUnknown):
			patch = patch.With(name, from.Lookup(name))
			whole, err = c.complete(patch, from, stored)
		default:
			if was, is := valueIn(from, field), valueIn(from.Showing(whole.Fields), field); was != is {
				s.unwritten.add(e.id, field, followsEvent, was, is)
			}
		}
	}
	return e.withRestOf(from, whole), err
}

// withRestOf adds to a move the fields above that only the parent has, or the commit would write over those.
func (e *entry) withRestOf(from record.State, move record.Edit) record.Edit {
	above := false
	for _, field := range view.EventFields {
		if name := record.NameOf(field); record.Names(move.Fields, name) {
			above = true
		} else if above && valueIn(e.now, field) != "" {
			move = move.With(name, from.Lookup(name))
		}
	}
	return move
}
