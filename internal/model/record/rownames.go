package record

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

// An edit names the rows that its author was shown. If they are all undone meanwhile, it is shown with those and no other.

// A RowName stands for an origin among those of one record. It is short, as every patch carries one, and is never 0.
type RowName uint32

const rowNameSize = 3

// RowNameOf returns the name of an origin.
func RowNameOf(origin Dot) RowName {
	var buf [maxDotSize]byte
	return max(RowName(xxh3.Hash(origin.append(buf[:0]))&(1<<(8*rowNameSize)-1)), 1)
}

// MaxRows is the most names that a source or an edit has.
const MaxRows = 8

// Rows is a list of distinct names, which ends at the first 0.
type Rows [MaxRows]RowName

// List returns the names.
func (r *Rows) List() []RowName {
	if n := slices.Index(r[:], 0); n >= 0 {
		return r[:n:n]
	}
	return r[:]
}

// Any reports whether there is a name.
func (r *Rows) Any() bool { return r[0] != 0 }

// Has reports whether an origin is named.
func (r *Rows) Has(origin Dot) bool { return r.Any() && r.Names(RowNameOf(origin)) }

// Names reports whether a name is among r.
func (r *Rows) Names(name RowName) bool { return slices.Contains(r[:], name) }

// With returns r and as many more names as it has room for.
func (r Rows) With(more ...RowName) Rows {
	for _, name := range more {
		if n := len(r.List()); n < MaxRows && !r.Names(name) {
			r[n] = name
		}
	}
	return r
}

// Without returns r less the name of an origin.
func (r Rows) Without(origin Dot) Rows {
	name := RowNameOf(origin)
	return Rows{}.With(slices.DeleteFunc(r.List(), func(n RowName) bool { return n == name })...)
}

func (r *Rows) append(dst []byte) []byte {
	for _, name := range r.List() {
		dst = append(dst, byte(name>>16), byte(name>>8), byte(name))
	}
	return dst
}

// readRows reads n names. Any that Rows.append would not have written are left out.
func readRows(in *wire.Reader, n int) (r Rows) {
	var b [rowNameSize]byte
	for range n {
		in.Fill(b[:])
		r = r.With(RowName(b[0])<<16 | RowName(b[1])<<8 | RowName(b[2]))
	}
	return r
}

// Yields reports whether the source has values of an undone row that were written again. The edits of that row can't have
// seen them, so their fields take the place of its own.
func (s *Source) Yields() bool { return s.Part > 0 && s.Rows.Has(s.Origin) }

// Yielding returns s as such a source.
func (s Source) Yielding() Source {
	s.Rows = Rows{RowNameOf(s.Origin)}.With(s.Rows.List()...)
	return s
}

// Undoer returns the name of the commit that first wrote a mark.
func (s *Source) Undoer() RowName {
	if s.Rows.Any() {
		return s.Rows[0]
	}
	return RowNameOf(s.Kin().Commit)
}

// rowsOf returns the names of the rows that a record shows, the last first. Its oldest values stand in for the row of a
// record that shows none. each passes on its shares, in either order.
func rowsOf(st *Stamps, each func(func(Share) error) error, nameOf func(row *Source) RowName) (rows Rows, err error) {
	names := map[Dot]RowName{}
	var oldest Dot
	err = each(func(s Share) error {
		switch {
		case st.Idle(&s.Source) || st.Displaces(s.Source):
		case s.Stamp != 0:
			if name, own := nameOf(&s.Source), RowNameOf(s.Origin); names[s.Origin] != own {
				names[s.Origin] = name
			}
		case len(s.Fields) > 0 && (oldest == Dot{} || s.Origin.Compare(oldest) < 0):
			oldest = s.Origin
		}
		return nil
	})
	if len(names) == 0 && oldest != (Dot{}) {
		names[oldest] = RowNameOf(oldest)
	}
	for _, origin := range slices.Backward(slices.SortedFunc(maps.Keys(names), Dot.Compare)) {
		if names[origin] != 0 {
			rows = rows.With(names[origin])
		}
	}
	return rows, err
}

// Rows is rowsOf for a state. A summary has none.
func (s State) Rows() Rows {
	if row, ok := s.onlyRow(); ok {
		return Rows{RowNameOf(row)}
	}
	shares, _ := s.Shares()
	rows, _ := rowsOf(StampsOf(shares), eachOf(shares), func(row *Source) RowName { return RowNameOf(row.Origin) })
	return rows
}

// onlyRow returns the row of a record that has just one, and nothing that is hidden or idle. Most records are so.
func (s State) onlyRow() (row Dot, ok bool) {
	rows, plain := 0, true
	s.Sources(func(src Source) {
		if plain = plain && !src.mayIdle() && len(src.Hiders) == 0 && src.Mark != MarkDisplaced; src.Stamp != 0 {
			row, rows = src.Origin, rows+1
		}
	})
	return row, plain && rows == 1
}

// Naming returns a patch with the names of its rows, on a record with the given state. each passes on the shares of a crowded one.
// A row would yield even a value that the patch is to leave alone, so that gets another name which it answers for, if it has one.
func (e Edit) Naming(s State, each func(func(Share) error) error) (Edit, error) {
	scope := e.Scope()
	if row, ok := s.onlyRow(); ok {
		scope.Rows = Rows{RowNameOf(row)}
		return e.Within(scope), nil
	}
	if shares, err := s.Shares(); err == nil {
		each = eachOf(shares)
	}
	st, err := Survey(each)
	if err != nil {
		return e, err
	}
	scope.Rows, err = rowsOf(st, each, func(row *Source) RowName {
		spares := slices.ContainsFunc(scope.Spared, func(s Spare) bool { return s.Origin == row.Origin })
		if !row.Yields() || scope.Has(row.Origin) && !spares {
			return RowNameOf(row.Origin)
		}
		return st.otherNameOf(row)
	})
	return e.Within(scope), err
}

// otherNameOf returns a name that a row answers for, and that is no row's own, or else 0.
func (d *idleness) otherNameOf(row *Source) RowName {
	if i := slices.IndexFunc(row.Rows.List(), func(name RowName) bool { return !d.present[name] }); i >= 0 {
		return row.Rows[i]
	}
	return 0
}

func eachOf(shares []Share) func(func(Share) error) error {
	return func(f func(Share) error) (err error) {
		for i := 0; i < len(shares) && err == nil; i++ {
			err = f(shares[i])
		}
		return err
	}
}
