package index

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"
)

// BenchmarkLayouts counts what other key layouts would read and rewrite, with the
// product's own keys and selectors over simulated leaves. See journal/index-layout.md.

var layoutChoices = flag.String("layouts", "", "comma-separated layouts to try besides the product's, such as 'c19 d8 c15 d0 t'")

// parseLayout reads a list of parts: n is the name, cN goes on to cells of 2^N
// microdegrees, dN goes on to periods of 2^N days, and t is the tick.
func parseLayout(text string) *layout {
	l, left := &layout{prefix: Cell}, [2]int{2 * gridLevels, dayBits + tickBits}
	for word := range strings.FieldsSeq(text) {
		n, _ := strconv.Atoi(word[1:])
		p := part{axis: when}
		switch word[0] {
		case 'n':
			l.named = true
			continue
		case 'c':
			p = part{axis: where, shift: 2 * (n - gridUnit)}
		case 'd':
			p.shift = tickBits + n
		}
		p.bits, left[p.axis] = left[p.axis]-p.shift, p.shift
		l.parts = append(l.parts, p)
	}
	if l.named {
		l.prefix = Species
	} else if l.parts[0].axis == when {
		l.prefix = Time
	}
	return l
}

// A shortKey is a key with a two-byte name and a four-byte id, padded with zeros.
type shortKey [24]byte

func compareShort(a, b shortKey) int { return bytes.Compare(a[:], b[:]) }

func (l *layout) shortKey(s *sighting) (key shortKey, ok bool) {
	f := facts{name: s.name(), point: s.point}
	var id [4]byte
	binary.BigEndian.PutUint32(id[:], s.serial)
	l.appendKey(key[:0], &f, id[:])
	return key, l.holds(&f)
}

// leaves is an index cut up as prolly does: Weibull of shape 2 and mean 32.
type leaves struct {
	layout *layout
	first  []shortKey
	size   []int
}

func cutLeaves(l *layout, all []sighting) *leaves {
	keys := make([]shortKey, 0, len(all))
	for i := range all {
		if key, ok := l.shortKey(&all[i]); ok {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, compareShort)
	x, r := &leaves{layout: l}, rand.New(rand.NewPCG(1, 1))
	for len(keys) > 0 {
		n := min(1+int(math.Sqrt(1264*r.ExpFloat64())), len(keys))
		x.first, x.size, keys = append(x.first, keys[0]), append(x.size, n), keys[n:]
	}
	x.first = append(x.first, shortKey{0xff})
	return x
}

// read counts the entries of the selected leaves from lo up to hi.
func (x *leaves) read(s *scope, lo, hi int) int {
	switch {
	case !(&selector{x.layout, s}).Overlaps(x.first[lo][:], x.first[hi][:]):
		return 0
	case hi == lo+1:
		return x.size[lo]
	}
	return x.read(s, lo, (lo+hi)/2) + x.read(s, (lo+hi)/2, hi)
}

// rewritten counts the leaves that edits touch, and those that new keys add.
func (x *leaves) rewritten(edits [][2]sighting) int {
	touched, added := map[int]bool{}, 0
	for i := range edits {
		for side, sign := range []int{-1, 1} {
			if key, ok := x.layout.shortKey(&edits[i][side]); ok {
				leaf, exact := slices.BinarySearchFunc(x.first, key, compareShort)
				if !exact {
					leaf--
				}
				touched[leaf] = true
				added += sign
			}
		}
	}
	return len(touched) + added/32
}

// A trial is one layout's results.
type trial struct {
	name      string
	prefix    Range
	read      [][]int // by kind of query, then query; MaxInt where it can't answer
	rewritten int
}

func try(name string, l *layout, w *sightings, kinds []queryKind) trial {
	x := cutLeaves(l, w.base)
	t := trial{name: name, prefix: l.prefix, rewritten: x.rewritten(w.edits)}
	for _, kind := range kinds {
		var read []int
		for _, q := range kind.queries {
			n := math.MaxInt
			if l.named && q.names != nil || l.prefix == Cell && q.region != nil || l.prefix == Time && q.window != nil {
				n = x.read(&q.scope, 0, len(x.size))
			}
			read = append(read, n)
		}
		t.read = append(t.read, read)
	}
	return t
}

// freeRecords is the budget's 1 MB of slack, at 60 compressed bytes a record.
const freeRecords = 16_000

// report prints a row for t: with it in place of the product's index of its kind,
// the records read for each returned, and the worst query's share of its budget.
func report(out *tabwriter.Writer, t trial, product []trial, kinds []queryKind) {
	fmt.Fprintf(out, "%s\t%d", t.name, t.rewritten)
	for k, kind := range kinds {
		read, returned, worst := 0, 0, 0
		for i, q := range kind.queries {
			best := t.read[k][i]
			for _, p := range product {
				if p.prefix != t.prefix {
					best = min(best, p.read[k][i])
				}
			}
			read, returned = read+best, returned+q.results
			worst = max(worst, 100*best/(2*q.results+freeRecords))
		}
		fmt.Fprintf(out, "\t%.2f %d%%", float64(read)/float64(returned), worst)
	}
	fmt.Fprintln(out)
}

func BenchmarkLayouts(b *testing.B) {
	w := loadSightings(b)
	kinds := drawQueries(w.base)
	names, layouts := []string{"species", "cell", "time"}, []*layout{&speciesLayout, &cellLayout, &timeLayout}
	for text := range strings.FieldsFuncSeq(*layoutChoices, func(r rune) bool { return r == ',' }) {
		names, layouts = append(names, text), append(layouts, parseLayout(text))
	}
	trials := make([]trial, len(layouts))
	var wg sync.WaitGroup
	turns := make(chan struct{}, 4)
	for i, l := range layouts {
		turns <- struct{}{}
		wg.Go(func() { trials[i] = try(names[i], l, w, kinds); <-turns })
	}
	wg.Wait()

	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer out.Flush()
	header, sizes := "\nlayout\trewritten", "mean results\t"
	for _, kind := range kinds {
		total := 0
		for _, q := range kind.queries {
			total += q.results
		}
		header, sizes = header+"\t"+kind.name, sizes+fmt.Sprint("\t", total/len(kind.queries))
	}
	fmt.Fprintf(out, "%s\n%s\n", header, sizes)
	for _, t := range trials {
		report(out, t, trials[:3], kinds)
	}
}
