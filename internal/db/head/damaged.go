package head

import (
	"context"
	"encoding/binary"
	"errors"

	"tidewater/internal/db/core"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A DamagedJournal is the intact commits of a journal that come after a lost one. Their hashes can't be known, and only
// tell them apart. One that an earlier build wrote has no writer in its dot.
type DamagedJournal struct {
	Lost    int
	Sound   int // how many commits of the run come before the first lost one
	Gap     int // how many are lost before the first of Commits
	Commits []core.Logged
	Edits   [][]record.Edit // of each
}

// replayDamagedJournal has the entries committed again that follow the open run, of which the first is lost.
func (db *Commits) replayDamagedJournal(ctx context.Context, entries [][]byte, replay func(context.Context, DamagedJournal) error) error {
	if replay == nil && !db.cfg.Salvage {
		return errors.New("the journal of small commits is damaged")
	}
	var j DamagedJournal
	var author [32]byte
	parent := db.state.Head
	if db.open != nil {
		parent, j.Sound, author = db.open.Version(), len(db.open.Hashes), db.open.Run.Author
	}
	if db.cfg.Signer != nil {
		author = db.cfg.Signer.PublicKey()
	}
	for i, data := range entries {
		c, edits, err := readStrandedEntry(data)
		if err != nil {
			j.Lost++
			continue
		}
		if len(j.Commits) == 0 {
			j.Gap = j.Lost
		}
		if c.Dot.Seq == 0 {
			c.Dot.Seq = uint64(i + 1)
		}
		c.Hash, c.Parent, c.Author = chunk.Sum(binary.AppendUvarint(data, c.Dot.Seq)), parent, author
		j.Commits, j.Edits, parent = append(j.Commits, c), append(j.Edits, edits), c.Version()
	}
	if db.replayingJournal = true; db.cfg.Salvage { // they can't be signed, so the journal stays as it is
		db.Stranded = j
		return nil
	}
	db.ClaimUnsentNotes() // first, as the copies are this folder's own even if the journal is not
	err := replay(ctx, j)
	if db.replayingJournal = false; err != nil {
		return err
	}
	return db.journal.Reset()
}

func readStrandedEntry(data []byte) (c core.Logged, edits []record.Edit, err error) {
	entry, err := decodeJournalEntry(data)
	if err == nil {
		c.Commit, err = entry.Commit()
	}
	c.Dot, edits = record.Dot{Time: entry.Time, Writer: entry.Writer, Seq: entry.Seq}, make([]record.Edit, len(entry.Edits))
	for i := 0; i < len(edits) && err == nil; i++ {
		edits[i], err = record.DecodeEdit(entry.Edits[i])
	}
	return c, edits, err
}
