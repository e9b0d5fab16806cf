package importer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A row is left out if it is that of its member's last import. But a folder that was restored or copied may lack later
// imports, which only the stations can tell of. See journal/bugs/restored-folder-skips-rows.md.

// A placeNote says where the ledger is kept.
type placeNote struct {
	Place string // as in atlas.Config
	// Later is what atlas.DB.LaterImport gave when the note was made.
	Later string `cbor:",omitempty"`
	// Copied is set from when the ledger is found in another place, or behind its writer, until a port call has settled.
	Copied bool `cbor:",omitempty"`
	// The ledger's Epoch and Notes when it was found there. Later notes are of this copy's time.
	Epoch uint64 `cbor:",omitempty"`
	Notes int    `cbor:",omitempty"`
	// Unasked is the first import, since a user's last sync, that left rows out with no station to ask.
	Unasked noteRef `cbor:",omitempty"`
	// LeftOut is a plain tree from the id of each row that has been left out so to its digest.
	LeftOut chunk.Hash `cbor:",omitzero"`
}

// A noteRef names a note of the ledger. The zero one names none.
type noteRef struct {
	Epoch uint64 `cbor:",omitempty"`
	After int    `cbor:",omitempty"` // its number, plus one
}

// readPlace takes a folder without a note for the original.
func (im *Importer) readPlace(l *ledger) placeNote {
	here, later := im.db.Config().Place, im.db.Commits.LaterImport()
	note, found, _ := history.ReadMeta[placeNote](im.store, placeKey)
	if !found || im.db.Config().Ashore { // a station catches up before it imports
		return placeNote{Place: here}
	} else if note.Place != here || later != "" && later != note.Later || note.Copied && note.Epoch != l.Epoch {
		return placeNote{Place: here, Later: later, Copied: true, Epoch: l.Epoch, Notes: l.count(), Unasked: note.Unasked, LeftOut: note.LeftOut}
	}
	return note
}

// NoteRestored has the ledger of a store that a backup was copied over count as found in another place.
func NoteRestored(store *chunk.Store) {
	var b chunk.Batch
	b.Set(placeKey, history.Marshal(placeNote{Place: "a backup"}))
	_ = store.Apply(&b) // a disk that takes no writes keeps the backup's stamp too, so the next opening comes here again
}

// NoteSettled comes after a port call that has settled. The head then has all of its member's imports that the shore has.
func (im *Importer) NoteSettled() {
	im.amendPlace(func(note *placeNote) {
		*note = placeNote{Place: im.db.Config().Place, Later: im.db.Commits.LaterImport(), Unasked: note.Unasked, LeftOut: note.LeftOut}
	})
}

func (im *Importer) amendPlace(amend func(*placeNote)) {
	was, _, _ := history.ReadMeta[placeNote](im.store, placeKey)
	note := was
	if amend(&note); note != was && !im.db.Config().Ashore {
		var b chunk.Batch
		b.Set(placeKey, history.Marshal(note))
		_ = im.store.Apply(&b) // or else it is only more careful until the next call
	}
}

// TakeMisjudged comes after a user's sync has settled. It returns, once, the roots of the imports that left rows out at
// sea, and did not know of an import or a revert that this member had made in another copy of its folder. It first
// writes the rows that they should not have left out.
func (im *Importer) TakeMisjudged(ctx context.Context) (roots []string, err error) {
	note, _, _ := history.ReadMeta[placeNote](im.store, placeKey)
	if note.Unasked.After == 0 {
		return nil, nil
	}
	defer im.db.Work()()
	head, release := im.db.HoldHead()
	defer release()
	l, err := im.catchUp(withLookupTimeout(ctx), head, false)
	if err != nil {
		return nil, err
	}
	first := note.Unasked.After - 1
	if l.Epoch != note.Unasked.Epoch { // the notes have been numbered anew
		first = 0
	}
	reader := l.at(history.NewPast(ctx, im.db.Reader(), head), nil)
	if roots, err = reader.overtaken(first); err == nil && roots != nil && l.Epoch == note.Unasked.Epoch {
		err = im.writeLeftOut(ctx, reader, note.LeftOut, first)
	}
	if err == nil {
		im.amendPlace(func(now *placeNote) {
			if now.LeftOut == note.LeftOut { // or else an import has added to it meanwhile
				now.Unasked, now.LeftOut = noteRef{}, chunk.Hash{}
			}
		})
	}
	return roots, err
}

// overtaken returns the roots of the imports, from a number on, that a later note's commit has not seen. So neither knew
// of the other.
func (r *ledgerReader) overtaken(first int) (roots []string, _ error) {
	var imports []*heldCommit
	for n := first; n < r.ledger.count(); n++ {
		c, err := r.held(n)
		if err != nil {
			return nil, err
		} else if c == nil {
			continue
		}
		if len(c.Behind)+len(c.apart) > 0 {
			imports = slices.DeleteFunc(imports, func(earlier *heldCommit) bool {
				if !c.saw(earlier) {
					roots = append(roots, earlier.Hash.String())
				}
				return !c.saw(earlier)
			})
		}
		if c.Kind == history.Import {
			imports = append(imports, c)
		}
	}
	return roots, nil
}

// newestTimeout is how long a folder with no sign of being a copy waits to hear that it is behind.
const newestTimeout = time.Second

// A currency tells whether the head has this member's last imports. It is safe for concurrent use.
type currency struct {
	placeNote
	// These ask the stations, the first time.
	newest func() (chunk.Hash, error)
	doubt  func() error
	// unasked is set once doubt has let rows pass without an answer.
	unasked *atomic.Bool
}

func (im *Importer) currencyOf(ctx context.Context, p *plan) currency {
	c := currency{placeNote: im.readPlace(p.ledger), unasked: new(atomic.Bool)}
	if !c.Copied {
		ctx = op.Within(ctx, newestTimeout)
	}
	c.newest = sync.OnceValues(func() (chunk.Hash, error) {
		if p.Newest == nil {
			return chunk.Hash{}, op.Unreachable("there is no station to ask")
		}
		return p.Newest(p.records.within(ctx))
	})
	c.doubt = sync.OnceValue(func() error {
		switch lacks, err := im.lacksImports(p.records.within(ctx), p); {
		case lacks:
			return op.BadInput("this member has imported or reverted from another copy of its folder, so nothing was imported; " +
				"run sync, and import again")
		case err != nil && c.Copied:
			return op.Unreachable("this folder has been restored or copied, and may not know of its member's last import, so nothing " +
				"was imported; run sync first, or give --corrects to write the unchanged rows too, in conflict with any edits since")
		case err != nil:
			c.unasked.Store(p.Newest != nil)
		}
		return nil
	})
	return c
}

// lacksImports reports whether the stations have imports or reverts of this member's that the plan's head lacks.
func (im *Importer) lacksImports(ctx context.Context, p *plan) (bool, error) {
	root, err := p.currency.newest()
	if err != nil {
		return false, err
	}
	lacking, _, err := im.lacking(ctx, p.ledger, history.Settled(root))
	if err != nil {
		return false, err
	}
	lacking = slices.DeleteFunc(lacking, func(s history.Stretch) bool { // numbers don't tell of a writer that has forked
		has, _ := p.ledger.has(commitNote{Writer: s.Writer, First: s.To, Hash: s.End})
		return has
	})
	parts, err := im.findParts(ctx, lacking)
	return len(parts) > 0, err
}

// checkCurrent has the rows that would not be written again written all the same, or refuses them, if a later import
// may have changed their records.
func (p *plan) checkCurrent(rows []row) error {
	for i := range rows {
		r, c := &rows[i], p.currency
		writtenHere := c.Copied && len(r.past.wrote) > 0 && r.past.wrote[0].number >= c.Notes
		if !p.leavesOut(r) && !r.isOnlySeen() || writtenHere {
			continue
		}
		if err := c.doubt(); err == nil {
			return nil
		} else if errors.Is(err, op.ErrBadInput) || !p.Corrects && !p.Replace {
			return err
		}
		r.unchecked = r.unchecked || p.leavesOut(r) && !r.past.mayBeBehind // so it was not looked up
		r.rewritten = true
	}
	return nil
}
