package atlas

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Stations count conflicts as they settle commits, which may take several steps. A later step can end one.

// StillInConflict returns those of some records that have a conflict at a settled root.
func (db *DB) StillInConflict(ctx context.Context, root chunk.Hash, ids []string) (still []string, err error) {
	base, err := history.LoadRoot(ctx, db.reader, root)
	if err != nil {
		return nil, err
	}
	var keys prolly.Keys
	for _, id := range ids {
		keys = append(keys, conflictKey([]byte(id)))
	}
	err = db.readKeys(ctx, base, settle.SortKeys(keys), func(key, _ []byte) { still = append(still, string(index.ID(key))) })
	return still, err
}

// MayBeElsewhere reports whether another peer may have some of the parts: one has been sent, or is another member's.
func (db *DB) MayBeElsewhere(ctx context.Context, parts []history.Part) bool {
	return slices.ContainsFunc(parts, func(p history.Part) bool {
		if db.lastSent(p.Writer) >= p.From {
			return true
		}
		run, err := db.LoadRun(Offline(ctx), p.Info)
		return err != nil || run.Author != db.cfg.Signer.PublicKey()
	})
}

func conflictKey(id []byte) []byte { return append([]byte{byte(index.Conflicts)}, id...) }

// ConflictsOf counts the records that some commits have edited, and in which one of their writers
// is party to a conflict at a settled root. It lists the first of them.
func (db *DB) ConflictsOf(ctx context.Context, root chunk.Hash, parts []history.Part) (count int64, ids []string, err error) {
	base, err := history.LoadRoot(ctx, db.reader, root)
	if err != nil {
		return 0, nil, err
	}
	var first, last []byte // of the edited ids
	var keys prolly.Keys   // of them all, unless they are too many
	since := map[record.Writer]uint64{}
	for _, p := range parts {
		if from, ok := since[p.Writer]; !ok || p.From < from {
			since[p.Writer] = p.From
		}
		_, _, err := db.merger.ReadRun(ctx, p.Info, func(_ record.Dot, e record.Edit) error {
			if first == nil || bytes.Compare(e.ID, first) < 0 {
				first = append(first[:0], e.ID...)
			}
			if bytes.Compare(e.ID, last) > 0 {
				last = append(last[:0], e.ID...)
			}
			if len(keys) <= lookupKeys {
				keys = append(keys, conflictKey(e.ID))
			}
			return nil
		})
		if err != nil {
			return 0, nil, err
		}
	}
	if len(keys) == 0 {
		return 0, nil, nil
	}
	isParty := func(c record.Conflict) bool {
		return slices.ContainsFunc(c.Values, func(v record.Value) bool { return since[v.Dot.Writer] > 0 })
	}
	span := prolly.Span{Lo: conflictKey(first), Hi: append(conflictKey(last), 0)}
	wanted, selection := span.Contains, index.Selection{Spans: prolly.Spans{span}}
	if len(keys) <= lookupKeys { // other members' conflicts between these ids may be all the atlas's
		selection = index.Selection{Keys: settle.SortKeys(keys)}
		wanted = func(key []byte) bool {
			_, found := slices.BinarySearchFunc(selection.Keys, key, bytes.Compare)
			return found
		}
	}
	err = db.reader.Scan(ctx, fetch.Want{From: history.Tree(base.Top), Select: selection}, func(key, value []byte) error {
		if !wanted(key) {
			return nil
		}
		state := record.State(value)
		dots, err := db.dots(ctx, history.Settled(root), string(index.ID(key)), state)
		edited := slices.ContainsFunc(dots, func(d record.Dot) bool { return since[d.Writer] > 0 && d.Seq >= since[d.Writer] })
		found := edited && slices.ContainsFunc(state.Conflicts(), isParty)
		if edited && err == nil && state.Crowded() { // its summary takes any displaced value for a conflict
			err = db.EachConflict(ctx, history.Settled(root), string(index.ID(key)), func(string, record.Value) error { found = true; return nil })
		}
		if found {
			if count++; len(ids) < settle.MaxConflictIDs {
				ids = append(ids, string(index.ID(key)))
			}
		}
		return err
	})
	return count, ids, err
}
