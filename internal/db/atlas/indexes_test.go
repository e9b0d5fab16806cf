package atlas_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

var (
	awkwardValues = map[string][]string{
		"scientificName":   {`"Gadus morhua"`, `"Gadus"`, `"Gadus\u0020morhua"`, `"` + longName + `1"`, `"` + longName + `2"`, `""`, `7`, `null`},
		"decimalLongitude": {`180`, `-180`, `179.9999999`, `-179.9999999`, `0`, `-0.0`, `"4.5"`, `1e1`, `175`, `-175`, `180.0000001`, `"4,5"`, `null`},
		"decimalLatitude":  {`90`, `-90`, `89.9999999`, `-89.9999999`, `0`, `"58.1"`, `60`, `-60`, `91`, `[58]`, `null`},
		"eventDate": {`"0001"`, `"1882-08-01"`, `"1969-12-31T23:59:59Z"`, `"1970-01-01T00:30:00+01:00"`, `"1970-01-01"`, `"1931/1933"`,
			`"2024-02-29T12:00"`, `"9999-12-31"`, `"2023-02-29"`, `"last spring"`, `{}`, `null`},
	}
	awkwardFields  = slices.Sorted(maps.Keys(awkwardValues))
	longName       = strings.Repeat("Longissimus ", 7)
	awkwardFilters = []index.Filter{
		{Species: []string{"Gadus morhua"}}, {Species: []string{longName + "1", "Gadus"}},
		{BBox: "-180,-90,180,90"}, {BBox: "170,-90,-170,90"}, {BBox: "180,-90,-180,90"}, {BBox: "-180,90,180,90"}, {BBox: "-180,-90,0,-89"}, {BBox: "0,0,10,59"},
		{From: "0001"}, {To: "1970"}, {From: "1969-12-31T23:30:00Z", To: "1970-01-01T00:00:01Z"}, {From: "1931", To: "1932"}, {From: "9999"},
		{Species: []string{"Gadus morhua"}, BBox: "170,-90,-170,90", To: "1970"}, {BBox: "-180,59,180,90", From: "1900", IDFrom: "2", IDTo: "7"},
	}
)

func awkwardEdit(p *Peer, rng *rand.Rand) string {
	id := fmt.Sprint(rng.IntN(400))
	var fields []string
	for _, name := range awkwardFields {
		fields = append(fields, fmt.Sprintf("%q:%s", name, Pick(rng, awkwardValues[name])))
	}
	switch roll := rng.IntN(10); {
	case roll < 3 || !Must(p.Views.Get(ctx, p.Head(), id)).Live():
		return Put(id, strings.Join(fields, ","))
	case roll < 5:
		return Remove(id)
	}
	return Patch(id, Pick(rng, fields))
}

// checkIndexes compares every index that can answer a filter with a scan, and returns the fewest matches.
func checkIndexes(p *Peer, v history.Version) (fewest int) {
	fewest = 1 << 30
	for _, filter := range awkwardFilters {
		scan := Must(p.Ask(v, view.Query{Filter: filter, Range: index.Documents}))
		for _, r := range append(Must(index.Compile(filter)).Ranges(), 0) {
			if got := Must(p.Ask(v, view.Query{Filter: filter, Range: r})); !maps.Equal(got, scan) {
				p.Sea.T.Fatalf("%+v has %d matches in the %v, and %d in a scan", filter, len(got), r, len(scan))
			}
		}
		fewest = min(fewest, len(scan))
	}
	return fewest
}

func TestIndexesEqualAScanAfterAChainOfMerges(t *testing.T) {
	t.Parallel()
	sea, rng := NewSea(t, 4), rand.New(rand.NewPCG(1, 0))
	peers := []*Peer{sea.Add(), sea.Add()}
	merges, fewest := Sample(5000), 0
	// Each merge joins two roots of which neither holds the other, and the next builds on it.
	for n := range merges {
		p, q := peers[n%2], peers[1-n%2]
		p.CommitLines(awkwardEdit(p, rng))
		pending, ours := p.Head(), p.Settle()
		if n == 0 {
			q.CommitLines(awkwardEdit(q, rng))
			q.Settle()
		}
		if merged := p.Settle(q.Head()); n > 0 && n%500 == 0 || n == merges-1 {
			if merged == ours || merged.Hash == q.Head().Bases[0] {
				t.Fatalf("merge %d had nothing to do", n)
			}
			p.CheckSound(p.Head())
			checkIndexes(p, pending)
			fewest = max(fewest, checkIndexes(p, p.Head()))
		}
	}
	if fewest == 0 && !Sampling() {
		t.Error("some filter matches nothing, so it shows nothing")
	}

	// The same commits in one step give the same root.
	p := peers[0]
	last := p.Settle(peers[1].Head())
	tips := Must(history.Beyond(ctx, p.Reader(), p.Empty(), last))
	if again := Must(p.Roots.Merge(ctx, history.Settled(p.Empty().Hash).With(tips...))); again != last {
		t.Errorf("the chain ends at %s, and its commits give %s", last.Hash, again.Hash)
	}
}

// forge returns root with one entry set, or removed if value is nil, in a tree that is otherwise canonical.
func forge(p *Peer, root history.Root, key, value []byte) history.Root {
	tasks := Must(prolly.Plan(ctx, p.Cfg.Store, root.Top, nil, nil, prolly.Keys{key}))
	edits := prolly.Changes([]prolly.Change{{Key: key, Value: value}})
	built := Must(prolly.BuildSegment(ctx, p.Cfg.Store, p.Cfg.Store, tasks[0].Span, tasks[0].Old, edits))
	return Must(p.Merger().Assemble(ctx, p.Cfg.Store, root, tasks, []prolly.Subtree{built}, root.Log))
}

func TestVerifyFindsWhatIsBroken(t *testing.T) {
	p := NewSea(t, 5).Add()
	docs, _ := Sightings(0, 300)
	Must(importer.New(p.DB).Import(ctx, Lines(docs...), importer.Options{}))
	older := p.Settle()
	p.CommitLines(Patch(IDOf(0), `"x":1`))
	root := p.Settle()
	if report := Must(p.Roots.Verify(ctx, p.Head(), p.Roots.CheckTrees)); report.Records != 300 || len(report.Problems) > 0 {
		t.Fatalf("a sound root: %+v", report)
	}
	other := Must(p.Views.Get(ctx, p.Head(), IDOf(0)))
	broken := map[string]history.Root{
		"a log that lacks a commit": Must(p.Merger().Assemble(ctx, p.Cfg.Store, history.NewRoot(5, root.Top, older.Log), nil, nil, older.Log)),
		"a false conflict":          forge(p, root, []byte("x"+IDOf(0)), other),
		"an unknown range":          forge(p, root, []byte("q"), other),
		"a malformed state":         forge(p, root, []byte("d"+IDOf(0)), []byte{0xff}),
	}
	for _, r := range []index.Range{index.Documents, index.Species, index.Cell, index.Time} {
		var key []byte
		Must(p.Views.Query(ctx, p.Head(), view.Query{Range: r}, func(k []byte, s record.State) error {
			if key = bytes.Clone(k); prolly.IsAnchor(k, 5) || bytes.Equal(s, other) {
				return nil
			}
			return view.Stop
		}))
		broken["an entry gone from the "+r.String()] = forge(p, root, key, nil)
		broken["a wrong entry in the "+r.String()] = forge(p, root, key, other)
		broken["an extra entry in the "+r.String()] = forge(p, root, append(key, '+'), other)
	}
	for n := 0; broken["an anchor inside a segment"].Hash.IsZero(); n++ {
		if key := fmt.Append(nil, "d", n); prolly.IsAnchor(key, 5) {
			tombstone := Must(record.Apply(nil, nil, record.Edit{Op: record.Delete}, record.Commit{Dot: record.Dot{Writer: p.OwnWriter().Tip.Writer, Seq: 1}}, nil))
			broken["an anchor inside a segment"] = forge(p, root, key, tombstone)
		}
	}
	lost := Must(prolly.EditTop(ctx, p.Cfg.Store, new(chunk.Memory), root.Top, []prolly.Subtree{{Anchor: []byte("d")}, {Anchor: []byte("s")}}))
	broken["a missing chunk"] = history.NewRoot(5, lost, root.Log)
	Check(t, p.Cfg.Store.Put(broken["a missing chunk"].Chunk(), chunk.Chunk{}))
	for name, forged := range broken {
		if report, err := p.Roots.Verify(ctx, history.Settled(forged.Hash), p.Roots.CheckTrees); err != nil || len(report.Problems) == 0 {
			t.Errorf("%s went unnoticed: %v", name, err)
		}
	}

	stopped, cancel := context.WithDeadline(ctx, p.Cfg.Now())
	defer cancel()
	if report, err := p.Roots.Verify(stopped, p.Head(), p.Roots.CheckTrees); err == nil || len(report.Problems) > 0 {
		t.Errorf("running out of time gave %+v, %v", report, err)
	}
}
