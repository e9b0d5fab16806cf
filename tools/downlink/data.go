package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewater/internal/front/dwc"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/tools/internal/survey"
)

// Each shape of query is answered from the range in the same place.
var (
	shapes = []survey.Shape{survey.ShapeBox, survey.ShapeSpecies, survey.ShapeTime, survey.ShapeIDs}
	ranges = []index.Range{index.Cell, index.Species, index.Time, index.Documents}
)

type doc struct {
	id    []byte
	state record.State
}

// dot names a commit: the nth of all, which the writers take in turns.
func dot(n int64, writers int) record.Dot {
	turns := int64(max(writers, 1))
	r := rand.New(rand.NewPCG(1, uint64(n%turns)))
	d := record.Dot{Time: 1.8e12 + n*n%1e4 + n*1e4, Seq: uint64(n/turns) + 1}
	binary.BigEndian.PutUint64(d.Writer[:], r.Uint64())
	binary.BigEndian.PutUint32(d.Writer[8:], r.Uint32())
	return d
}

func (d *doc) apply(e record.Edit, by record.Dot) (err error) {
	d.id = bytes.Clone(e.ID)
	d.state, err = record.Apply(nil, d.state, e, record.Commit{Dot: by}, func(record.Dot) bool { return true })
	return err
}

// generate returns the answer to a query. The base was imported in commits of
// 50,000 records, or with many writers, in one for each cruise.
func generate(o options, shape survey.Shape) (docs []doc, err error) {
	w, err := survey.New(o.world)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(shapes, shape) {
		return nil, fmt.Errorf("unknown shape %q: use some of %v", shape, shapes)
	}
	filter, err := w.Query(shape, 1, o.results)
	if err != nil {
		return nil, err
	}
	commitRecords, random := int64(50_000), rand.New(rand.NewPCG(1, 2))
	if o.writers > 0 {
		commitRecords = 4096
	}
	var p record.Parser
	w.Scan(0, w.Records, filter, func(r *survey.Record) {
		var d doc
		apply := func(edit survey.Edit, commit int64) {
			var e record.Edit
			if err == nil {
				e, err = p.Edit(w.AppendEdit(nil, &edit))
			}
			if err == nil {
				err = d.apply(e, dot(commit, o.writers))
			}
		}
		apply(survey.Edit{Op: survey.Put, Record: *r}, r.Serial/commitRecords)
		if o.writers > 0 && random.IntN(3) == 0 {
			parts := []survey.Parts{survey.Taxon, survey.Place | survey.Details, survey.Details, survey.Details | survey.Remarks}[random.IntN(4)]
			apply(survey.Edit{Op: survey.Patch, Parts: parts, Record: *r}, w.Records+random.Int64N(int64(o.writers)))
		}
		docs = append(docs, d)
	})
	return docs, err
}

// readFile reads a file, or RECORDS+EVENTS for two tables.
func readFile(name string) (docs []doc, err error) {
	var text bytes.Buffer
	name, events, _ := strings.Cut(name, "+")
	if _, err := dwc.Convert(context.Background(), name, dwc.Options{Events: events}, &text); err != nil {
		return nil, err
	}
	var p record.Parser
	for line := range bytes.Lines(text.Bytes()) {
		var d doc
		e, err := p.Doc(line)
		if err == nil {
			err = d.apply(e, dot(0, 1))
		}
		if err != nil {
			return nil, err
		}
		docs = append(docs, d)
	}
	return docs, nil
}

// entries returns the records' entries in one range, in order.
func entries(r index.Range, docs []doc) (all []prolly.Change, err error) {
	var deriver index.Deriver
	add := func(key, value []byte) error {
		if key[0] == byte(r) {
			all = append(all, prolly.Change{Key: bytes.Clone(key), Value: value})
		}
		return nil
	}
	for _, d := range docs {
		_ = add(index.DocKey(nil, d.id), d.state)
		if err := deriver.Changes(d.id, nil, d.state, add); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b prolly.Change) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(all, func(a, b prolly.Change) bool { return bytes.Equal(a.Key, b.Key) }), nil
}

// walk returns the nodes of a tree of the entries, in the order of a stream.
func walk(all []prolly.Change) (nodes [][]byte, err error) {
	ctx, store := context.Background(), new(chunk.Memory)
	root, err := prolly.Edit(ctx, store, store, chunk.Hash{}, prolly.Changes(all))
	if err != nil {
		return nil, err
	}
	err = prolly.Walk(ctx, store, []prolly.Subtree{{Hash: root.Hash}}, nil, nil, func(_ prolly.Subtree, n *prolly.Node) error {
		nodes = append(nodes, n.Chunk().Data)
		return nil
	})
	return nodes, err
}

// compare prints a row for each codec.
func compare(o options, name string, r index.Range, docs []doc) error {
	all, err := entries(r, docs)
	if err != nil || len(all) == 0 {
		return err
	}
	var answer []byte
	for _, e := range all {
		answer = append(record.State(e.Value).AppendJSON(answer, index.ID(e.Key)), '\n')
	}
	d, err := yardstick(answer)
	if err != nil {
		return err
	}
	nodes, err := walk(all)
	if err != nil {
		return err
	}
	codecs, n := strings.Split(o.codecs, ","), float64(len(all))
	best := slices.Repeat([]result{{encoding: time.Hour, decoding: time.Hour}}, len(codecs))
	for range o.repeats { // in turns, so that a busy spell is unfair to none
		for i, codec := range codecs {
			got, err := measure(codec, nodes)
			if err != nil {
				return err
			}
			best[i] = result{got.size, got.held, min(best[i].encoding, got.encoding), min(best[i].decoding, got.decoding)}
		}
	}
	for i, b := range best {
		fmt.Printf("| %s, %v | %d | %.1f | %s | %.1f | %.2f | %.2f | %.2f | %.1f |\n", name, r, len(all), float64(d)/n, codecs[i],
			float64(b.size)/n, float64(b.size)/float64(d), b.encoding.Seconds()*1e6/n, b.decoding.Seconds()*1e6/n, float64(b.held)/(1<<20))
	}
	return nil
}
