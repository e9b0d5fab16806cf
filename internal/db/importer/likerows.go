package importer

import (
	"context"
	"slices"
	"strconv"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// Like rows are those that come to one id, such as the measured cod of one haul. A file's reader numbers them in the
// order of their lines, and an import gives each the id that it had before.

// number makes a repeat of a row whose id an earlier line has. It takes the next number that no line has in its id.
func (p *plan) number(r *row, last int) (n int, _ error) {
	p.mu.Lock()
	p.result.Numbered.add(r.id())
	p.mu.Unlock()
	for n = last + 1; ; n++ {
		key := strconv.AppendInt(append(slices.Clip(r.key), '#'), int64(n), 10)
		if taken, err := has(p.in.Rows(), key); err != nil {
			return n, err
		} else if len(index.ID(key)) > record.MaxID {
			return n, op.BadInput("line %d has the id of an earlier line, and that is too long to be numbered; give it another", r.line)
		} else if !taken {
			r.key, r.repeat, r.moved = key, true, true
			return n, nil
		}
	}
}

func has(set *extsort.Set, key []byte) (bool, error) {
	if !set.MayHave(key) {
		return false, nil
	}
	it := set.Read(key, append(slices.Clip(key), 0))
	defer it.Close()
	return it.Next(), it.Err()
}

// withEarlierIDs shares out the ids of the like rows that were sorted under one key, and adds their surplus copies.
func (p *plan) withEarlierIDs(ctx context.Context, key []byte, group []row) ([]row, error) {
	others, err := p.otherSpellings(ctx, key, group)
	if err != nil || others == nil && !slices.ContainsFunc(group, func(r row) bool { return r.past.exists }) {
		return group, err
	}
	left, err := p.leftOver(ctx, key, group)
	if left = append(left, others...); err != nil || len(group)+len(left) == 1 {
		return group, err
	}
	return keepIDs(group, left), nil
}

// leftOver returns the repeats of a group that have been imported, and are not in the input.
func (p *plan) leftOver(ctx context.Context, key []byte, group []row) (left []row, err error) {
	p.probe = append(append(p.probe[:0], key...), '#')
	stem := len(p.probe)
	for n := int64(2); ; n++ {
		p.probe = strconv.AppendInt(p.probe[:stem], n, 10)
		past, err := p.reader.history(ctx, index.ID(p.probe))
		if err != nil {
			return nil, err
		} else if !past.exists {
			break
		} else if past.numbered {
			left = append(left, row{key: slices.Clone(p.probe), past: past, repeat: true})
		}
	}
	if len(left) == 0 {
		return nil, nil
	}
	used := map[string]bool{}
	isUsed := func(r row) bool { return used[string(r.key)] }
	for _, r := range group {
		used[string(r.key)] = true
	}
	if left = slices.DeleteFunc(left, isUsed); len(left) == 0 {
		return nil, nil
	}
	// An export has such ids in full.
	it := p.in.Rows().Read(append(slices.Clip(key), '#'), append(slices.Clip(key), '#'+1))
	defer it.Close()
	for it.Next() {
		if r := readRow(it.Key(), it.Value()); !r.repeat {
			used[string(r.key)] = true
		}
	}
	return slices.DeleteFunc(left, isUsed), it.Err()
}

// keepIDs shares out the ids of some like rows and of those left over. A row that was last imported under one of them
// gets that. Any other is taken for a correction: of the row after its predecessor's, or else of the first free one,
// and if it can be, of one that names the same data set.
// The result also has a surplus row for each id that is left with a copy of a row.
func keepIDs(rows, left []row) []row {
	s := seating{rows: rows, seats: slices.Concat(rows, left), seatOf: slices.Repeat([]int{-1}, len(rows))}
	s.taken = make([]bool, len(s.seats))
	present := s.seatUnchanged()
	s.seatAfterPredecessors()
	s.markAstray(present)
	s.seatByDataset()
	free := 0
	for i := range rows {
		if s.seatOf[i] < 0 {
			free += slices.Index(s.taken[free:], false)
			s.seat(i, free)
		}
	}
	for i, seat := range s.seats {
		if like, copied := present[seat.past.digest]; copied && !s.taken[i] {
			rows = append(rows, row{key: seat.key, past: seat.past, repeat: seat.repeat,
				print: like.print, marks: like.marks & markMade, surplus: true})
		}
	}
	return rows
}

// A seating gives each row the id and history of one of the seats.
type seating struct {
	rows, seats []row
	seatOf      []int // -1 for a row that has none yet
	taken       []bool
}

func (s *seating) seat(i, seat int) {
	r, at := &s.rows[i], &s.seats[seat]
	r.key, r.past, r.repeat, r.moved = at.key, at.past, at.repeat, r.moved || seat != i
	s.taken[seat], s.seatOf[i] = true, seat
}

// seatUnchanged seats the rows that are as they were last imported, in any reading. It returns a row for each digest that they matched.
func (s *seating) seatUnchanged() (present map[uint64]*row) {
	byDigest := map[uint64][]int{}
	for i, seat := range s.seats {
		if seat.past.digest != 0 {
			byDigest[seat.past.digest] = append(byDigest[seat.past.digest], i)
		}
	}
	present = map[uint64]*row{}
	for _, matches := range []func(*row, *idHistory) bool{(*row).isLastOf, (*row).wasMisread} {
		for i := range s.rows {
			r := &s.rows[i]
			for _, digest := range append(r.earlierDigests(), r.print.digest()) {
				if free := byDigest[digest]; len(free) > 0 && s.seatOf[i] < 0 && matches(r, &s.seats[free[0]].past) {
					s.seat(i, free[0])
					byDigest[digest], present[digest] = free[1:], r
				}
			}
		}
	}
	return present
}

func (s *seating) seatAfterPredecessors() {
	for i, r := range s.rows {
		next := 0
		if i > 0 {
			next = s.seatOf[i-1] + 1
		}
		if s.seatOf[i] >= 0 || i > 0 && next == 0 || next == len(s.seats) || s.taken[next] {
			continue
		}
		if dataset, known := s.seats[next].past.dataset(); !known || dataset == string(r.print.dataset()) {
			s.seat(i, next)
		}
	}
}

// markAstray finds the rows that have no place among the unchanged ones of their data set.
func (s *seating) markAstray(unchanged map[uint64]*row) {
	datasets := map[string]bool{}
	for _, r := range unchanged {
		datasets[string(r.print.dataset())] = true
	}
	for i, r := range s.rows {
		s.rows[i].astray = s.seatOf[i] < 0 && datasets[string(r.print.dataset())]
	}
}

func (s *seating) seatByDataset() {
	free := map[string][]int{}
	for i, seat := range s.seats {
		if dataset, known := seat.past.dataset(); known && !s.taken[i] {
			free[dataset] = append(free[dataset], i)
		}
	}
	for i, r := range s.rows {
		if seats := free[string(r.print.dataset())]; s.seatOf[i] < 0 && len(seats) > 0 {
			s.seat(i, seats[0])
			free[string(r.print.dataset())] = seats[1:]
		}
	}
}
