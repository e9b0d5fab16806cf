package head

import (
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// Any copy of a member's folder must find that member's imports, and its reverts of them. They come with the head, but
// a root doesn't say whose a writer is, and a boat can't ask about them all. So the writers of those commits are
// drawn until one has the member's mark, which leaves few to ask about.

// WithMark turns a new nonce into one whose writer has the author's mark.
func WithMark(n history.Nonce, author [32]byte) history.Nonce {
	copy(n[2:], core.MarkedNonce)
	for counter := n[len(n)-4:]; !core.HasMark(n.Writer(author), author); {
		binary.BigEndian.PutUint32(counter, binary.BigEndian.Uint32(counter)+1)
	}
	return n
}

// A WriterChoice says which writer is to sign a chain of commits.
type WriterChoice int

const (
	// EditWriter is this folder's writer of edits, or a new one if that can't safely go on.
	EditWriter WriterChoice = iota
	// ImportWriter is the same for imports, which have a marked writer to themselves.
	ImportWriter
	// NewWriter is a writer that is used for nothing else.
	NewWriter
	// NewMarkedWriter is a NewWriter with this member's mark.
	NewMarkedWriter
	// TaxaWriter is a NewWriter that shows in a root's log as one of a classification.
	TaxaWriter
	// RulesWriter is the same for an atlas's rules.
	RulesWriter
)

// lastOf returns where s notes the last commit of a writer that goes on from one command to the next, or nil.
func (s *State) lastOf(choice WriterChoice) *Own {
	switch choice {
	case EditWriter:
		return &s.Own
	case ImportWriter:
		return &s.Imports
	}
	return nil
}

// OwnWriters returns the last writers of this folder, as many as a scope can list.
func (s *State) OwnWriters() []record.Writer {
	writers := slices.Clone(s.Writers)
	for _, last := range []history.Tip{s.Imports.Tip, s.Own.Tip} {
		if last.Seq > 0 && !slices.Contains(writers, last.Writer) {
			writers = append(writers, last.Writer)
		}
	}
	return writers[max(len(writers)-record.MaxReplaced, 0):]
}

// HasWrittenAs reports whether w is known to be one of this folder's writers, without a look at its runs.
func (db *Commits) HasWrittenAs(w record.Writer) bool {
	s, _ := db.State()
	_, noted, _ := db.store.Meta(core.OwnWriterPrefix + w.String())
	return noted || slices.Contains(s.OwnWriters(), w)
}

// NewChain starts a chain whose first commit is to be on parent.
func (tx *Tx) NewChain(ctx context.Context, choice WriterChoice, parent history.Version) (*Chain, error) {
	if err := tx.db.MayWrite(""); err != nil {
		return nil, err
	}
	var last Own
	if noted := tx.Next.lastOf(choice); noted != nil {
		last = *noted
	}
	if choice == ImportWriter && !core.HasMark(last.Tip.Writer, tx.db.cfg.Signer.PublicKey()) { // as before folder version 4
		last = Own{}
	}
	run, err := tx.db.startRunAfter(ctx, parent, last)
	if err != nil {
		return nil, err
	}
	if run.First == 1 && (choice == ImportWriter || choice == NewMarkedWriter) {
		run.Nonce = WithMark(run.Nonce, run.Author)
	}
	if choice == TaxaWriter {
		run.Nonce = history.NewTaxaNonce()
	} else if choice == RulesWriter {
		run.Nonce = history.NewRulesNonce()
	}
	last = Own{Nonce: run.Nonce, Tip: history.Tip{Writer: run.Writer(), Seq: run.First - 1, Hash: run.Prev}}
	return &Chain{tx: tx, choice: choice, last: last}, nil
}
