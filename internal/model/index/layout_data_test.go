package index

import (
	"bufio"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"sort"
	"testing"

	"tidewater/internal/model/record"
)

// The records, edits and queries of BenchmarkLayouts.

var (
	layoutRecords = flag.String("records", "1000000", "how many records to generate")
	layoutProfile = flag.String("profile", "survey", "the generator's profile")
	layoutFold    = flag.Int("fold", gridSpan, "fold the world into a square of 2^N microdegrees, for the density of a larger atlas")
	layoutYears   = flag.Int64("years", 10_000, "fold time into so many years")
	// Off, as real records share hauls. Turn it on to repeat the harder cases of journal/index-layout.md. It gains no speed.
	layoutLoose = flag.Bool("loose", false, "move each record by up to a degree and a year, so that none share a haul")
)

// A sighting is a record, as far as keys and queries need it.
type sighting struct {
	point   point
	x, y    int64
	second  int64
	serial  uint32
	species int // from 1; 0 if it has none
}

func (s *sighting) name() []byte {
	if s.species == 0 {
		return nil
	}
	return []byte{byte(1 + s.species/255), byte(1 + s.species%255), 0}
}

type sightings struct {
	base    []sighting
	edits   [][2]sighting // before and after
	species map[string]int
}

func (w *sightings) sight(state record.State, serial int) sighting {
	s := sighting{serial: uint32(serial), point: point{missing, missing}}
	var dx, dy, dt int64
	if *layoutLoose {
		r := rand.New(rand.NewPCG(uint64(serial), 0))
		dx, dy, dt = r.Int64N(1e6), r.Int64N(1e6), r.Int64N(year)
	}
	name, longitude, latitude, date := state.Indexed()
	if s.species = w.species[string(name.Bytes)]; s.species == 0 && name.Quoted {
		s.species = len(w.species) + 1
		w.species[string(name.Bytes)] = s.species
	}
	if p, ok := readPosition(longitude, latitude); ok {
		p.x, p.y = (p.x+dx)%(1<<*layoutFold), (p.y+dy)%(1<<*layoutFold)
		s.x, s.y, s.point[where] = p.x, p.y, p.place()
	}
	if t, ok := readInstant(date, new(textBuffer)); ok {
		t.second = 20*year + (t.second+dt)%(*layoutYears*year) // with room for a window around it
		s.second, s.point[when] = t.second, t.tick()
	}
	return s
}

// generate calls f with each edit that "fleet gen" prints.
func generate(b *testing.B, parse func([]byte) (record.Edit, error), f func(record.Edit), args ...string) {
	args = append([]string{"run", "tidewater/tools/fleet", "gen"}, args...)
	cmd := exec.Command("go", append(args, "--records", *layoutRecords, "--profile", *layoutProfile)...)
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err != nil || cmd.Start() != nil {
		b.Fatal("can't run the generator")
	}
	for lines := bufio.NewScanner(bufio.NewReaderSize(out, 1<<20)); lines.Scan(); {
		e, err := parse(lines.Bytes())
		if err != nil {
			b.Fatal(err)
		}
		f(e)
	}
	if err := cmd.Wait(); err != nil {
		b.Fatal(err)
	}
}

func loadSightings(b *testing.B) *sightings {
	w, edits := &sightings{species: map[string]int{}}, map[string]record.Edit{}
	apply := func(dst []byte, old record.State, e record.Edit) record.State {
		s, err := record.Apply(dst, old, e, record.Commit{Dot: record.Dot{Seq: uint64(len(old) + 1)}}, func(record.Dot) bool { return true })
		if err != nil {
			b.Fatal(err)
		}
		return s
	}
	var parser record.Parser
	var fresh []string
	generate(b, parser.Edit, func(e record.Edit) {
		edits[string(e.ID)], fresh = e.Clone(), append(fresh, string(e.ID))
	}, "edits", "--edits", "200000", "--voyage", "1")
	var state record.State
	generate(b, parser.Doc, func(doc record.Edit) {
		state = apply(state, nil, doc)
		s := w.sight(state, len(w.base))
		if e, ok := edits[string(doc.ID)]; ok {
			w.edits = append(w.edits, [2]sighting{s, w.sight(apply(nil, state, e), len(w.base))})
			delete(edits, string(doc.ID))
		}
		w.base = append(w.base, s)
	}, "records")
	for i, id := range fresh {
		if e, ok := edits[id]; ok {
			w.edits = append(w.edits, [2]sighting{w.sight(nil, 0), w.sight(apply(nil, nil, e), len(w.base)+i)})
		}
	}
	return w
}

// A query is centred on a record, so busy places get most of them.
type query struct {
	scope
	results int
}

// A queryKind's box, if it is sized, grows until it has so many results.
type queryKind struct {
	name    string
	species bool
	box     int64 // half its side in microdegrees, 0 for none, or sized
	seconds int64 // the window's length, or 0 for none
	results int
	queries []query
}

const (
	sized = -1
	year  = 365 * daySeconds
)

func drawQueries(all []sighting) []queryKind {
	kinds := []queryKind{
		{name: "box 2k", box: sized, results: 2000},
		{name: "box 20k", box: sized, results: 20_000},
		{name: "box 200k", box: sized, results: 200_000},
		{name: "box+10y", box: sized, seconds: 10 * year, results: 200_000},
		{name: "box+year", box: sized, seconds: year, results: 30_000},
		{name: "1°+year", box: 500_000, seconds: year},
		{name: "4°+month", box: 2_000_000, seconds: year / 12},
		{name: "species", species: true},
		{name: "sp+1°", species: true, box: 500_000},
		{name: "sp+4°", species: true, box: 2_000_000},
		{name: "sp+year", species: true, seconds: year},
		{name: "day", seconds: daySeconds},
		{name: "hour", seconds: 3600},
	}
	r := rand.New(rand.NewPCG(2, 2))
	for k := range kinds {
		for kind := &kinds[k]; len(kind.queries) < 20; {
			if c := &all[r.IntN(len(all))]; c.species != 0 && max(c.point[where], c.point[when]) != missing {
				kind.queries = append(kind.queries, kind.around(c, all))
			}
		}
	}
	return kinds
}

func (k *queryKind) around(c *sighting, all []sighting) query {
	q := query{scope: scope{idFrom: []byte{0}}}
	if k.species {
		q.names = [][]byte{c.name()}
	}
	if k.seconds > 0 {
		q.window = &window{instant{second: c.second - k.seconds/2}.tick(), instant{second: c.second + k.seconds/2}.tickBefore()}
	}
	var distances []int
	for i := range all {
		s := &all[i]
		if (!k.species || s.species == c.species) && (k.box == 0 || s.point[where] != missing) &&
			(q.window == nil || q.window.first <= s.point[when] && s.point[when] <= q.window.last) {
			distances = append(distances, int(max(s.x-c.x, c.x-s.x, s.y-c.y, c.y-s.y)))
		}
	}
	if q.results = len(distances); k.box == 0 {
		return q
	}
	within := func(reach int) (n int) {
		for _, d := range distances {
			if d <= reach {
				n++
			}
		}
		return n
	}
	reach := k.box
	if reach == sized {
		reach = 1000 * int64(sort.Search(maxLongitude/1000, func(n int) bool { return within(1000*n) >= k.results }))
	}
	q.region = region{world()}.clip(region{{c.x - reach, c.y - reach, c.x + reach, c.y + reach}})
	q.results = within(int(reach))
	return q
}
