package credit

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// An import's outline is found with its credit. It may be large, so it is fetched only if it is wanted, and is then
// noted under a key of its own.
const outlinePrefix = "outline/"

// An outlineRef names a commit's outline. It is zero if there is none.
type outlineRef struct {
	Hash chunk.Hash // of its block
	Key  []byte     // of its run
	Time int64      // of its commit
}

func outlineOf(run *history.Run) outlineRef {
	if c := run.Commits[0]; slices.Contains(run.Blocks, c.Outline) {
		return outlineRef{c.Outline, run.Key(), c.Time}
	}
	return outlineRef{}
}

// readOutlines returns those of a set, the newest first.
func (f Finder) readOutlines(ctx context.Context, s outlineSet) (contents [][]byte, lacksSome bool) {
	contents = make([][]byte, len(s))
	outlines, noted := slices.SortedFunc(maps.Values(s), newerFirst), map[chunk.Hash][]byte{}
	var wanted []prolly.Subtree
	for _, o := range outlines {
		if block, _, _ := f.Reader.Store.Meta(outlinePrefix + o.Hash.String()); chunk.Sum(block) == o.Hash {
			noted[o.Hash] = block
		} else if !o.Hash.IsZero() {
			wanted = append(wanted, prolly.Subtree{Hash: o.Hash, Anchor: o.Key})
		}
	}
	reader, _ := f.Reader.Having(ctx, wanted)
	var g errgroup.Group
	g.SetLimit(runsAtOnce)
	for i, o := range outlines {
		if !o.Hash.IsZero() {
			g.Go(func() (err error) {
				contents[i], err = readOutline(ctx, reader, o.outlineRef, noted[o.Hash])
				return err
			})
		}
	}
	if lacksSome = g.Wait() != nil; len(s) > 0 {
		_ = f.Reader.Store.Sync() // the notes are only a cache
	}
	return contents, lacksSome
}

// readOutline notes the block if that is nil.
func readOutline(ctx context.Context, from fetch.Reader, r outlineRef, block []byte) ([]byte, error) {
	if block == nil {
		c, err := chunk.GetOne(ctx, from.Source(r.Key), r.Hash)
		if err != nil {
			return nil, err
		}
		var note chunk.Batch
		note.Set(outlinePrefix+r.Hash.String(), c.Data)
		block, _ = c.Data, from.Store.Apply(&note)
	}
	content, _ := editblock.CutAnnex(block)
	return content, nil
}

// An outlineSet has the newest commit with each outline. That of the zero hash came under events, and has none.
type outlineSet map[chunk.Hash]outlined

type outlined struct {
	outlineRef
	source
	credit Credit
}

func (s outlineSet) add(n note, at source) {
	o := outlined{n.Outline, at, n.Credit}
	if known, ok := s[o.Hash]; (n.Events || !o.Hash.IsZero()) && (!ok || newerFirst(o, known) < 0) {
		s[o.Hash] = o
	}
}

func newerFirst(a, b outlined) int {
	return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Seq, a.Seq), a.Hash.Compare(b.Hash))
}

// preferIn makes the newest commit with an outline the source of its credit, and returns those that have no credit.
func (s outlineSet) preferIn(sources map[Credit]source) (uncredited []source) {
	for _, o := range slices.Backward(slices.SortedFunc(maps.Values(s), newerFirst)) {
		if o.credit == (Credit{}) {
			uncredited = append(uncredited, o.source)
		} else {
			sources[o.credit] = o.source
		}
	}
	return uncredited
}
