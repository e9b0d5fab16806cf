//go:build linux

package scale

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// A model says what queries must return. No two boats edit the same record, and a root holds a boat's voyages
// in order. So an answer at a root is the sum of what each voyage that it holds does to that answer.
type model struct {
	filters map[string]int // by key
	effects [][]effect     // by filter
	growth  []int64        // by voyage: the records that it adds, less those that it deletes
}

type effect struct {
	voyage int
	oracle.Tally
}

func filterKey(f *survey.Filter) (key string) {
	for _, arg := range f.Args() {
		key += arg + " "
	}
	return key
}

// newModel makes every record and edit again, once, whatever the number of queries.
// It leaves out the voyages that were planned but never made.
func newModel(c *catalogue, calls []*call, made rootRow) (*model, error) {
	m := &model{filters: map[string]int{}, growth: make([]int64, len(c.all))}
	var filters []survey.Filter
	for _, call := range calls {
		if call.Answer == nil {
			continue
		}
		if _, listed := m.filters[filterKey(call.Filter)]; !listed {
			m.filters[filterKey(call.Filter)], filters = len(filters), append(filters, *call.Filter)
		}
	}
	sieve, passes := survey.NewSieve(filters), make([]pass, len(c.all))
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	plots := map[int][]voyage{} // by the first voyage on each
	for _, v := range c.all {
		if first := append(slices.Clip(v.Earlier), v.Number)[0]; made.has(v.Number) {
			plots[first] = append(plots[first], v)
		}
	}
	for _, voyages := range plots {
		g.Go(func() error {
			corrected := map[int64]*survey.Record{}
			for _, v := range voyages {
				passes[v.Number] = pass{sieve: sieve, tallies: map[int]oracle.Tally{}}
				if err := passes[v.Number].run(c.worlds, v, corrected); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := g.Wait()
	m.effects = make([][]effect, len(filters))
	for voyage, p := range passes {
		m.growth[voyage] = p.growth
		for filter, tally := range p.tallies {
			m.effects[filter] = append(m.effects[filter], effect{voyage, tally})
		}
	}
	return m, err
}

func (m *model) answer(f *survey.Filter, root rootRow) (sum oracle.Tally) {
	for _, e := range m.effects[m.filters[filterKey(f)]] {
		if root.has(e.voyage) {
			sum = sum.Plus(e.Tally)
		}
	}
	return sum
}

// records counts the generated records at a root.
func (m *model) records(root rootRow) (n int64) {
	for voyage, growth := range m.growth {
		if root.has(voyage) {
			n += growth
		}
	}
	return n
}

// A pass finds what one voyage does to every answer.
type pass struct {
	sieve   *survey.Sieve
	tallies map[int]oracle.Tally // by filter
	growth  int64
	matches []int
	text    []byte
}

// run applies a voyage. The map has the base records that earlier ones have corrected, with nil for those deleted.
func (p *pass) run(w worlds, v voyage, corrected map[int64]*survey.Record) error {
	if v.Edits == 0 {
		w.eachPart(v, func(world *survey.World, lo, hi int64) {
			world.Scan(lo, hi, survey.Filter{}, func(r *survey.Record) { p.count(world, r, 1) })
		})
		return nil
	}
	world := w.world(v)
	edits, err := w.edits(v)
	if err != nil {
		return err
	}
	for _, e := range edits.Edits {
		serial := e.Record.Serial
		if serial >= w.size {
			p.count(world, &e.Record, 1)
			continue
		}
		r, again := corrected[serial]
		if !again {
			loaded := world.Record(serial)
			r = &loaded
		}
		if r != nil {
			p.count(world, r, -1)
		}
		switch e.Op {
		case survey.Put:
			r = &e.Record
		case survey.Patch:
			r.Patch(&e.Record, e.Parts)
		case survey.Delete:
			r = nil
		}
		if corrected[serial] = r; r != nil {
			p.count(world, r, 1)
		}
	}
	return nil
}

// count adds a record, or with a sign of -1 takes it away.
func (p *pass) count(w *survey.World, r *survey.Record, sign int64) {
	p.growth += sign
	if p.matches = p.sieve.AppendMatches(p.matches[:0], w, r); len(p.matches) == 0 {
		return
	}
	p.text = w.AppendJSON(p.text[:0], r)
	tally := oracle.TallyOf(p.text)
	if sign < 0 {
		tally = tally.Removed()
	}
	for _, filter := range p.matches {
		p.tallies[filter] = p.tallies[filter].Plus(tally)
	}
}
