package editcheck_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
)

var (
	boatNames = []string{"A", "B", "C"}
	ids       = []string{"q", "r", "s"}
)

// verbs has each as often as it is to be drawn.
var verbs = []string{
	put, put, patch, patch, patch, remove, importing, importing, importing, importing, replace, sheet,
	updateAll, deleteAll, revert, revert, revert, revert, list, resolve, resolve, keep, take, take,
}

// A generator makes a history from its seed alone. Steps that turn out to make no sense are refused when they are played.
type generator struct {
	*rand.Rand
	history
	boats, ids, verbs []string
	lastValue         int
}

// randomHistory gives each seed only some of the boats, ids and verbs, so that those meet more often.
func randomHistory(seed uint64, steps int) history {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	g.boats, g.ids, g.verbs = boatNames[:2+g.IntN(2)], ids[:1+g.IntN(3)], []string{pick(g, []string{put, importing})}
	for range 4 + g.IntN(16) {
		g.verbs = append(g.verbs, pick(g, verbs))
	}
	atSea, seaInFour := map[string]bool{}, g.IntN(5)
	for len(g.history) < steps {
		boat := pick(g, g.boats)
		switch n := g.IntN(20); {
		case len(g.history) == 0:
			g.draw(step{boat: boat, verb: g.verbs[0], atSea: g.IntN(4) < seaInFour})
		case n < 4: // one boat hands over, and another may hear of it
			for _, b := range []string{g.history[len(g.history)-1].boat, boat} {
				g.add(step{boat: b, verb: syncing})
				atSea[b] = g.IntN(4) < seaInFour
			}
		case n < 6: // the same command again, by anyone
			again := g.recent(func(s step) bool { return s.verb != syncing && s.verb != take })
			again.boat, again.atSea = boat, atSea[boat]
			g.add(again)
		default:
			g.draw(step{boat: boat, verb: pick(g, g.verbs), atSea: atSea[boat]})
		}
	}
	return g.history
}

func pick[T any](g *generator, among []T) T { return among[g.IntN(len(among))] }

func (g *generator) add(s step) {
	s.number = len(g.history) + 1
	g.history = append(g.history, s)
}

// recent returns one of the steps that fit, most likely the last, or else the first step.
func (g *generator) recent(fits func(step) bool) step {
	for _, s := range slices.Backward(g.history) {
		if fits(s) && g.IntN(5) < 2 {
			return s
		}
	}
	return g.history[0]
}

// draw gives a step its argument and rows, and adds it.
func (g *generator) draw(s step) {
	id := pick(g, g.ids)
	switch s.verb {
	case put:
		s.rows = []row{{id, g.wholeRow(s.boat, id)}}
	case importing, replace:
		for _, other := range g.ids {
			if other == id || g.IntN(2) == 0 {
				s.rows = append(s.rows, row{other, g.wholeRow(s.boat, other)})
			}
		}
		if s.verb == importing && g.IntN(4) > 0 {
			s.arg = "corrects"
		}
	case patch, sheet:
		s.rows = []row{{id, g.change(s.verb == patch)}}
	case updateAll:
		s.arg, s.rows = pick(g, []string{s.boat, id}), []row{{"", g.change(true)}}
	case deleteAll:
		s.arg = pick(g, []string{s.boat, id})
	case revert:
		anyones := g.IntN(3) == 0
		s.arg = strconv.Itoa(g.recent(func(o step) bool {
			return (anyones || o.boat == s.boat) && !slices.Contains([]string{syncing, take, keep, list}, o.verb)
		}).number)
	case resolve:
		if s.arg, s.rows = strconv.Itoa(g.IntN(60)), []row{{id: id}}; g.IntN(3) > 0 {
			g.add(step{boat: s.boat, atSea: s.atSea, verb: list, rows: s.rows})
		}
	case take:
		s.arg = pick(g, slices.DeleteFunc(slices.Clone(g.boats), func(b string) bool { return b == s.boat }))
	default:
		s.rows = []row{{id: id}}
	}
	g.add(s)
}

// value returns one that no step has had, so that it tells who wrote it.
func (g *generator) value() string {
	g.lastValue++
	return strconv.Itoa(g.lastValue)
}

// wholeRow returns a new row, or an earlier one with a field changed or left out.
func (g *generator) wholeRow(boat, id string) fields {
	for _, s := range slices.Backward(g.history) {
		at := slices.IndexFunc(s.rows, func(r row) bool { return r.id == id && r.fields[species] != "" })
		if at >= 0 && g.IntN(3) == 0 {
			f, name := maps.Clone(s.rows[at].fields), pick(g, []string{"a", "b"})
			if f[name] = g.value(); g.IntN(3) == 0 {
				delete(f, name)
			}
			return f
		}
	}
	f := fields{species: boat, "a": g.value()}
	if g.IntN(2) == 0 {
		f["b"] = g.value()
	}
	if g.IntN(2) == 0 {
		f[latitude], f[longitude] = g.value(), g.value()
	}
	return f
}

func (g *generator) change(mayRemove bool) fields {
	switch n := g.IntN(10); {
	case n == 0:
		return fields{latitude: g.value(), longitude: g.value()}
	case n < 3:
		return fields{pick(g, []string{latitude, longitude}): g.value()}
	case n < 5 && mayRemove:
		return fields{pick(g, []string{"a", "b"}): null}
	}
	return fields{pick(g, []string{"a", "b"}): g.value()}
}
