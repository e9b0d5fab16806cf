package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A pastReader reads some records as they were before given commits. It must be closed.
type pastReader struct {
	db   *atlas.DB
	keys *extsort.Set // of those records
	runs map[record.Writer][]*pastRun
	open []*pastRun // whose parents are, oldest first

	missed    map[record.Dot]error           // the commits whose run, or its parent, could not be found
	replacing map[record.Dot]map[uint64]bool // by commit, the digests of the ids that it wrote, but for by a plain import
}

// maxOpen bounds the parents that are open at once. Neighbouring records mostly share a few.
const maxOpen = 16

type pastRun struct {
	history.Info
	parent *view.Snapshot
	edits  map[string][]pastEdit // of the records that it writes more than once; nil until it is read
}

type pastEdit struct {
	seq    uint64
	fields []byte
}

func newPastReader(db *atlas.DB, keys *extsort.Set) pastReader {
	return pastReader{db: db, keys: keys, runs: map[record.Writer][]*pastRun{}, missed: map[record.Dot]error{},
		replacing: map[record.Dot]map[uint64]bool{}}
}

func (p *pastReader) close() {
	for _, run := range p.open {
		run.parent.Close()
	}
}

// before returns a record as it was before the run that has a commit, and the fields that the run has written to it since.
func (p *pastReader) before(ctx context.Context, key []byte, d record.Dot) (state record.State, edits [][]byte, err error) {
	if p.missed[d] != nil {
		return nil, nil, p.missed[d]
	}
	run, err := p.runOf(ctx, d)
	if err == nil {
		err = p.openParent(ctx, run)
	}
	if err != nil {
		p.missed[d] = err
		return nil, nil, err
	}
	states, err := run.parent.States(ctx, prolly.Keys{key})
	if err = p.db.Roots.Explain(ctx, err, run.Parent); errors.Is(err, core.ErrCollected) {
		p.missed[d] = err
	}
	if err != nil {
		return nil, nil, err
	}
	edits, err = p.editsBefore(ctx, run, key, d)
	return slices.Clone(states[0]), edits, err
}

func (p *pastReader) openParent(ctx context.Context, run *pastRun) (err error) {
	if run.parent != nil {
		return nil
	} else if len(p.open) == maxOpen {
		p.open[0].parent.Close()
		p.open[0].parent, p.open = nil, p.open[1:]
	}
	if run.parent, err = p.db.Views.Snapshot(ctx, run.Parent, view.SnapshotOptions{}); err == nil {
		p.open = append(p.open, run)
	}
	return err
}

// editsBefore returns the fields that a run's commits before d have written to a record.
func (p *pastReader) editsBefore(ctx context.Context, run *pastRun, key []byte, d record.Dot) (edits [][]byte, err error) {
	if d.Seq > run.First && run.edits == nil {
		run.edits, err = p.repeatedEdits(ctx, run.Info)
	}
	for _, e := range run.edits[string(key)] {
		if e.seq < d.Seq {
			edits = append(edits, e.fields)
		}
	}
	return edits, err
}

func (p *pastReader) repeatedEdits(ctx context.Context, run history.Info) (map[string][]pastEdit, error) {
	all, repeated := map[string][]pastEdit{}, map[string][]pastEdit{}
	whole := []history.Stretch{{Writer: run.Writer, From: run.First, To: run.Last}}
	err := blame.EachEdit(ctx, p.db, whole, func(_ history.Info, d record.Dot, e record.Edit) error {
		if key := index.DocKey(nil, e.ID); p.keys.MayHave(key) {
			edits := append(all[string(key)], pastEdit{d.Seq, bytes.Clone(e.Plain())})
			if all[string(key)] = edits; len(edits) > 1 {
				repeated[string(key)] = edits
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return repeated, nil
}

// mayHaveReplaced reports whether a commit's edit of a record may have removed anything. An import that lists no writer
// only hides.
func (p *pastReader) mayHaveReplaced(ctx context.Context, key []byte, d record.Dot) (_ bool, err error) {
	ids, read := p.replacing[d]
	if !read {
		ids = map[uint64]bool{}
		commit := []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}}
		err = blame.EachEdit(ctx, p.db, commit, func(run history.Info, _ record.Dot, e record.Edit) error {
			if _, listed := record.CutReplaced(e.Fields); e.Op != record.Import || listed != nil || run.IsOld() {
				ids[xxh3.Hash(e.ID)] = true
			}
			return nil
		})
		if err != nil {
			ids = nil
		}
		p.replacing[d] = ids
	}
	return ids == nil || ids[xxh3.Hash(index.ID(key))], err
}

func (p *pastReader) runOf(ctx context.Context, d record.Dot) (*pastRun, error) {
	has := func(run history.Info) bool { return run.First <= d.Seq && d.Seq <= run.Last }
	if at := slices.IndexFunc(p.runs[d.Writer], func(run *pastRun) bool { return has(run.Info) }); at >= 0 {
		return p.runs[d.Writer][at], nil
	}
	runs, err := p.db.Commits.FindRuns(ctx, []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
	if err != nil || !slices.ContainsFunc(runs, has) {
		return nil, cmp.Or(err, op.ErrUnreachable)
	}
	run := &pastRun{Info: runs[slices.IndexFunc(runs, has)]}
	p.runs[d.Writer] = append(p.runs[d.Writer], run)
	return run, nil
}
