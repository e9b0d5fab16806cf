package model

import (
	"maps"
	"math/rand/v2"
	"slices"

	"tidewater/internal/model/record"
)

// A Generator draws any changes at all, sensible or not.
type Generator struct {
	Rand    *rand.Rand
	Values  map[string][]string // by field, as JSON text other than null
	Origins []record.Dot        // that changes may name; there must be one
}

func pick[T any](g *Generator, from ...T) T { return from[g.Rand.IntN(len(from))] }

// Change draws a change for a commit that is old or new. The caller fills in the rest of the commit.
func (g *Generator) Change(old bool) Change {
	ops := []record.Op{record.Put, record.Patch, record.Delete, record.Import, record.Import}
	if !old {
		ops = append(ops, record.Restore, record.Restore, record.Withdraw, record.Seen)
	}
	c := Change{Commit: record.Commit{Old: old, Exact: !old && g.Rand.IntN(4) > 0}, Op: pick(g, ops...)}
	c.Hides = c.Exact && g.Rand.IntN(3) > 0
	switch c.Op {
	case record.Put, record.Patch:
		c.Values = g.row(c.Op == record.Patch)
	case record.Import:
		c.Values = g.row(false)
		for range g.Rand.IntN(3) {
			c.Listed = append(c.Listed, pick(g, g.Origins...).Writer)
		}
	case record.Withdraw:
		c.Target = pick(g, g.Origins...)
	case record.Restore:
		g.restore(&c)
	}
	if c.Op == record.Patch || c.Op == record.Delete || c.Op == record.Restore {
		if !old && g.Rand.IntN(3) == 0 {
			c.Scope = record.ScopeOf(pick(g, g.Origins...), pick(g, g.Origins...), g.Origins[len(g.Origins)-1])
			if c.Scope.Hides = c.Op == record.Delete && g.Rand.IntN(3) == 0; c.Op != record.Restore && g.Rand.IntN(3) == 0 {
				c.Scope.Writers = []record.Writer{pick(g, g.Origins...).Writer}
			}
		}
		for _, field := range slices.Sorted(maps.Keys(c.Values)) {
			if !old && c.Op == record.Patch && g.Rand.IntN(4) == 0 {
				c.Scope = c.Scope.Sparing(record.Spare{Origin: pick(g, g.Origins...), Name: record.NameOf(field)})
			}
		}
		c.Scope.Undoes = !old && c.Op != record.Patch && g.Rand.IntN(3) == 0
		if !old && c.Op != record.Delete {
			c.Scope.Rows = g.rows()
		}
	}
	return c
}

// rows draws up to two names, mostly of recent origins.
func (g *Generator) rows() (rows record.Rows) {
	for range g.Rand.IntN(3) {
		rows = rows.With(record.RowNameOf(pick(g, g.Origins[max(len(g.Origins)-6, 0):]...)))
	}
	return rows
}

func (g *Generator) row(nulls bool) map[string]string {
	row, fields := map[string]string{}, slices.Sorted(maps.Keys(g.Values))
	for range g.Rand.IntN(len(fields) + 1) {
		field := pick(g, fields...)
		if row[field] = pick(g, g.Values[field]...); nulls && g.Rand.IntN(4) == 0 {
			row[field] = "null"
		}
	}
	return row
}

func (g *Generator) restore(c *Change) {
	if c.Values = g.row(false); g.Rand.IntN(3) == 0 {
		c.Values[StampField] = ""
	}
	for range g.Rand.IntN(4) {
		if source := g.source(); len(source) > 0 {
			for field := range source {
				c.Values[field] = ""
			}
			c.Sources = append(c.Sources, source)
		}
	}
	for _, value := range pick(g, []string{"false"}, []string{"true"}, []string{Withdrawn}, []string{"true", "false"}, []string{"false", Withdrawn}) {
		mark := Cell{Origin: pick(g, g.Origins...), Value: value, Pinned: g.Rand.IntN(3) == 0, Behind: g.behind()}
		if value == Withdrawn {
			mark.Rows = g.rows()
		}
		c.Sources = slices.Insert(c.Sources, g.Rand.IntN(len(c.Sources)+1), map[string]Cell{record.DeletedField: mark})
	}
	for g.Rand.IntN(3) == 0 {
		if source := g.source(); len(source) > 0 {
			c.Sources, c.Besides = append(c.Sources, source), c.Besides+1
		}
	}
}

func (g *Generator) source() map[string]Cell {
	row, source, v := g.row(true), map[string]Cell{}, g.cell()
	if g.Rand.IntN(3) == 0 {
		row[StampField] = pick(g, "put", "import")
	}
	omitting, answered := pick(g, "put", "import"), g.row(false)
	for _, field := range slices.Sorted(maps.Keys(row)) {
		if v.Value, v.Answered = row[field], nil; field == StampField && row[field] == omitting {
			v.Answered = map[string]bool{}
		}
		v.Named = field == StampField && row[field] == "import" && g.Rand.IntN(2) == 0
		source[field] = v.answer(maps.Keys(answered))
	}
	return source
}

func (g *Generator) behind() record.Dot {
	return pick(g, record.Dot{}, record.Dot{}, record.Dot{}, pick(g, g.Origins...))
}

func (g *Generator) cell() Cell {
	v := Cell{Origin: pick(g, g.Origins...), Flagged: g.Rand.IntN(5) == 0, Pinned: g.Rand.IntN(3) == 0}
	if v.Undone, v.Behind, v.Rows = g.Rand.IntN(6) == 0, g.behind(), g.rows(); g.Rand.IntN(4) == 0 {
		v.Rows = v.Rows.With(record.RowNameOf(v.Origin))
	}
	for range g.Rand.IntN(3) {
		by := pick(g, g.Origins...)
		v.Hiders = clone(v.Hiders)
		v.Hiders[by.Writer] = by.Seq
	}
	return v
}

// Edit returns the real edit.
func (c Change) Edit(id string) (record.Edit, error) {
	switch c.Op {
	case record.Seen:
		return record.NewSeen([]byte(id), []byte("a digest")), nil
	case record.Withdraw:
		return record.NewWithdraw([]byte(id), c.Target), nil
	case record.Restore:
		r := record.Restoration{Scope: c.Scope}
		for field := range c.Values {
			if field == StampField {
				r.Stamps = true
			} else {
				r.Names = append(r.Names, record.NameOf(field))
			}
		}
		for _, source := range c.Sources {
			r.Shares = append(r.Shares, shareOf(source))
		}
		named := len(r.Shares) - c.Besides
		r.Shares, r.Besides = r.Shares[:named], r.Shares[named:]
		return r.Edit([]byte(id))
	}
	e, err := Edit{c.Op, c.Values, c.Listed}.Edit(id)
	if !c.Op.Whole() {
		e = e.Within(c.Scope)
	}
	return e, err
}

func shareOf(source map[string]Cell) (s record.Share) {
	byName := func(a, b string) int { return record.NameOf(a).Compare(record.NameOf(b)) }
	for _, field := range slices.SortedFunc(maps.Keys(source), byName) {
		v := source[field]
		if s.Origin, s.Pinned, s.Undone, s.Behind, s.Rows = v.Origin, v.Pinned, v.Undone, v.Behind, v.Rows; v.Flagged {
			s.Mark = record.MarkDisplaced
		}
		for w, seq := range v.Hiders {
			s.Hiders = s.Hiders.Union(record.HiderOf(record.Dot{Writer: w, Seq: seq}))
		}
		switch field {
		case record.DeletedField:
			s.Mark = map[string]record.Mark{"false": record.MarkLive, "true": record.MarkDeleted, Withdrawn: record.MarkWithdrawn}[v.Value]
		case StampField:
			s.Stamp = map[string]record.Op{"put": record.Put, "import": record.Import}[v.Value]
			s.Omits, s.Named = v.Answered != nil, v.Named
			for name := range v.Answered {
				s.Source = s.Answer(record.AppendField(nil, record.NameOf(name), record.Text{}))
			}
		default:
			s.Fields = record.AppendField(s.Fields, record.NameOf(field), textOf(v.Value))
		}
	}
	return s
}

func textOf(value string) record.Text {
	if value == "null" {
		return record.Text{}
	} else if value[0] == '"' {
		return record.Text{Bytes: []byte(value[1 : len(value)-1]), Quoted: true}
	}
	return record.Text{Bytes: []byte(value)}
}
