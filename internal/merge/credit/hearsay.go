package credit

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A swapped edit may bring a record into a kept area, and the commits that first wrote it are ashore. So the other boat
// passes on its notes of them. Those can't be checked, so they count only while the commits are out of reach.

const (
	hearsayPrefix = "credit-hearsay/"
	// mostHearsayBytes bounds the notes of one swap.
	mostHearsayBytes = 1 << 20
)

// Hearsay is a note that one boat gives another.
type Hearsay struct {
	Writer record.Writer
	Note   []byte
}

func noteKey(prefix string, w record.Writer, n note) string {
	return fmt.Sprintf("%s%s/%d", prefix, w, n.First)
}

// Hearsay returns the notes that give the credits of the tallied records, as far as they can be found.
func (f Finder) Hearsay(ctx context.Context, t Tally) (notes []Hearsay) {
	room := mostHearsayBytes
	f.used = func(w record.Writer, n note) {
		h := Hearsay{w, history.Marshal(n)}
		if room -= len(w) + len(h.Note); room >= 0 {
			notes = append(notes, h)
		}
	}
	_, _ = f.find(ctx, t) // an export says which it lacks
	return notes
}

// TakeHearsay adds another boat's notes to b. It leaves out those that make no sense.
func TakeHearsay(b *chunk.Batch, notes []Hearsay) {
	room := mostHearsayBytes
	for _, h := range notes {
		var n note
		if room -= len(h.Writer) + len(h.Note); room >= 0 && history.UnmarshalReceived(h.Note, &n) == nil && n.First <= n.Last {
			b.Set(noteKey(hearsayPrefix, h.Writer, n), history.Marshal(n))
		}
	}
}

// recall passes take the notes under a prefix of the writers that have commits left in t.
func (f Finder) recall(prefix string, t counts, take func(record.Writer, note)) error {
	for w, left := range t {
		if w == (record.Writer{}) || len(left) == 0 {
			continue
		}
		err := history.ScanMeta(f.Reader.Store, prefix+w.String()+"/", func(_ string, n note) error { take(w, n); return nil })
		if history.SkipUnreadable(err) != nil { // what is not noted is looked up again
			return err
		}
	}
	return nil
}

// within returns the commits of a writer that a note is of. A note on another boat's word may span any number.
func (t counts) within(w record.Writer, n note) (seqs []uint64) {
	if n.Last-n.First < uint64(len(t[w])) {
		for i := range n.Last - n.First + 1 {
			if _, ok := t[w][n.First+i]; ok {
				seqs = append(seqs, n.First+i)
			}
		}
		return seqs
	}
	for seq := range t[w] {
		if n.First <= seq && seq <= n.Last {
			seqs = append(seqs, seq)
		}
	}
	slices.Sort(seqs)
	return seqs
}
