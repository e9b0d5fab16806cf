package importer

import (
	"cmp"
	"fmt"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A ledger has a note for each import, so notes are read one at a time. All are read only for a commit that is
// concurrent with the last, as after a backup was restored. See journal/import-ledger.md.

func commitKey(n int) string { return fmt.Sprintf("%s%08x", commitPrefix, n) }

func fieldsKey(n int) string { return fmt.Sprintf("%s%08x", fieldsPrefix, n) }

func extentKey(n int) string { return fmt.Sprintf("%s%08x", extentPrefix, n) }

// count returns the number of notes, with those that are not saved yet.
func (l *ledger) count() int { return l.Notes + len(l.added) }

// note fails with errDamaged if there is no such note, or it can't be read.
func (l *ledger) note(n int) (commitNote, error) {
	if n < 0 || n >= l.count() {
		return commitNote{}, errDamaged
	} else if n >= l.Notes {
		return l.added[n-l.Notes], nil
	}
	c, found, err := history.ReadMeta[commitNote](l.store, commitKey(n))
	if err == nil && !found {
		err = errDamaged
	}
	return c, asDamage(err)
}

// fieldsOf returns the fields of a note that exists, or nil if a build of folder version 7 or earlier made it.
func (l *ledger) fieldsOf(n int) ([]record.Name, error) {
	if n >= l.Notes {
		return l.added[n-l.Notes].fields, nil
	}
	fields, _, err := history.ReadMeta[[]record.Name](l.store, fieldsKey(n))
	return fields, asDamage(err)
}

// lastOf returns the greatest number among a writer's commits that have notes, or 0.
func (l *ledger) lastOf(w record.Writer) (uint64, error) {
	last, _, err := history.ReadMeta[uint64](l.store, writerPrefix+w.String())
	return max(last, l.addedLasts[w]), asDamage(err)
}

// has reports whether a commit has a note.
func (l *ledger) has(c commitNote) (bool, error) {
	if last, err := l.lastOf(c.Writer); err != nil || last < c.First {
		return false, err
	}
	all, err := l.survey()
	return all.hashes[c.Hash], err
}

// add gives the next number to a commit with the given past.
func (l *ledger) add(c commitNote, past *history.Past) (err error) {
	c.Behind, err = l.behind(past)
	if err = cmp.Or(err, past.Err()); err != nil {
		return err
	}
	return l.append(c)
}

func (l *ledger) append(c commitNote) error {
	last, err := l.lastOf(c.Writer)
	if l.added, l.addedLasts[c.Writer] = append(l.added, c), max(last, c.Last); c.First <= last {
		l.Forked, l.Traced = true, 0
	}
	if l.all.firsts != nil {
		l.all.add(c)
	}
	return err
}

// behind returns the Behind of the next commit. If that has seen the last, it has seen all that the last had.
func (l *ledger) behind(past *history.Past) (list []writerSeq, _ error) {
	if l.count() > 0 && !l.Forked {
		if last, err := l.note(l.count() - 1); err != nil || len(last.Behind) == 0 && past.Seq(last.Writer) >= last.First {
			return nil, err
		}
	}
	all, err := l.survey()
	for w, first := range all.firsts {
		if seq := past.Seq(w); seq < first {
			list = append(list, writerSeq{Writer: w, Seq: seq})
		}
	}
	return list, err
}

// A noteSurvey is what all notes together say.
type noteSurvey struct {
	firsts map[record.Writer]uint64 // the number at which each writer's last note starts
	hashes map[chunk.Hash]bool
}

func (s noteSurvey) add(c commitNote) {
	s.firsts[c.Writer], s.hashes[c.Hash] = max(s.firsts[c.Writer], c.First), true
}

// survey reads every note, the first time.
func (l *ledger) survey() (noteSurvey, error) {
	if l.all.firsts != nil {
		return l.all, nil
	}
	notes, err := l.notes()
	if err != nil {
		return noteSurvey{}, err
	}
	l.all = noteSurvey{map[record.Writer]uint64{}, map[chunk.Hash]bool{}}
	for _, c := range notes {
		l.all.add(c)
	}
	return l.all, nil
}

func (l *ledger) notes() (notes []commitNote, err error) {
	notes = make([]commitNote, l.count())
	for n := 0; n < len(notes) && err == nil; n++ {
		notes[n], err = l.note(n)
	}
	return notes, err
}

// adoptUncounted takes in the notes of a state that doesn't count them, as that of folder version 6 doesn't.
func (l *ledger) adoptUncounted() error {
	var notes []commitNote
	err := history.ScanMeta(l.store, commitPrefix, func(key string, c commitNote) error {
		if notes = append(notes, c); key != commitKey(len(notes)-1) {
			return errDamaged
		}
		return nil
	})
	for i := 0; i < len(notes) && err == nil; i++ {
		err = l.append(notes[i])
	}
	return err
}
