package atlas

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// One commit has one parent and one value for a field, so it can't stand for pending commits that are concurrent,
// or were made on different roots. Such an edit is listed with a Rescue, and Commit makes a commit for each side, root and credit.

// A Rescue says how a pending edit must be made again. It is the first key of the edit's line.
type Rescue struct {
	Side int    `json:"side"`           // edits of different sides are concurrent
	Root string `json:"root,omitempty"` // that it was made on, if that is not the head's base
	// After is set for a delete that had seen the plain lines and the lower sides. It is committed on top of them, as a tombstone keeps their values.
	After bool `json:"after,omitempty"`
	// Import is set for a put that is an import's. It has the writers whose values that replaces, in hex.
	Import *string `json:"import,omitempty"`
	// Credit is that of the edit's commit.
	Credit credit.Credit `json:"credit,omitzero"`
}

const (
	rescuePrefix = `{"rescue":`
	// maxSides bounds the commits of one rescue.
	maxSides = 1024
)

// line returns an edit as Commit takes it.
func (r Rescue) line(e record.Edit) []byte {
	how, _ := json.Marshal(r)
	return slices.Concat([]byte(rescuePrefix), how, []byte(","), e.AppendJSON(nil)[1:])
}

type side struct {
	number int
	after  bool
	root   string
	credit credit.Credit
}

// rank puts a side that comes after the lower ones before the others of its number, which it has not seen.
func (s side) rank() int {
	if s.after {
		return 0
	}
	return 1
}

func (s side) compare(o side) int {
	return cmp.Or(cmp.Compare(s.number, o.number), cmp.Compare(s.rank(), o.rank()), cmp.Compare(s.root, o.root), cmp.Compare(s.credit.String(), o.credit.String()))
}

// A rescue is those lines of a commit's input that have a Rescue.
type rescue struct {
	db    *DB
	edits *extsort.Set // a side's index, and an id → the edit

	mu      sync.Mutex
	writer  *extsort.Writer
	sides   map[side]uint32
	parents map[string]history.Version // by root
	named   []history.Named            // those roots
}

func newRescue(db *DB) *rescue { return &rescue{db: db, edits: db.cfg.Space.NewSet()} }

func (r *rescue) close() {
	if r.writer != nil {
		_ = r.writer.Close()
	}
	r.edits.Close()
}

// parse is the parseFunc of a commit.
func (r *rescue) parse(p *lineParser, line uint64, text []byte) (e record.Edit, err error) {
	rest, ok := bytes.CutPrefix(text, []byte(rescuePrefix))
	if !ok {
		return parseEdit(p, line, text)
	}
	var how Rescue
	d := json.NewDecoder(bytes.NewReader(rest))
	d.DisallowUnknownFields()
	err = d.Decode(&how)
	if rest = bytes.TrimSpace(rest[d.InputOffset():]); err != nil || !bytes.HasPrefix(rest, []byte(",")) {
		return e, op.BadInput(`"rescue" is not as pending --edits writes it`)
	}
	rest[0] = '{'
	if e, err = p.Edit(rest); err != nil {
		return e, err
	}
	if how.After && e.Op != record.Delete {
		return e, op.BadInput(`"after" is not as pending --edits writes it`)
	}
	if how.Import != nil {
		digits, err := hex.DecodeString(*how.Import)
		size := len(record.Writer{})
		if err != nil || len(digits)%size != 0 || len(digits) > size*record.MaxReplaced || e.Op != record.Put {
			return e, op.BadInput(`"import" is not as pending --edits writes it`)
		}
		var writers []record.Writer
		for w := range slices.Chunk(digits, size) {
			writers = append(writers, record.Writer(w))
		}
		e.Op = record.Import
		e = e.Replacing(writers...)
	}
	return e, cmp.Or(r.add(side{how.Side, how.After, how.Root, how.Credit}, e), errSetAside)
}

func (r *rescue) add(s side, e record.Edit) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.writer == nil {
		r.writer, r.sides = r.edits.NewWriter(), map[side]uint32{}
	}
	at, known := r.sides[s]
	if !known {
		if at = uint32(len(r.sides)); at == maxSides {
			return op.BadInput("a rescue may have at most %d sides; commit the lines in several parts, on the same root, and keep each record's lines in one part. "+
				"If a deleted record's lines must be split, it comes back: delete it again afterwards", maxSides)
		}
		r.sides[s] = at
	}
	return r.writer.Add(append(binary.BigEndian.AppendUint32(nil, at), e.ID...), e.Append(nil))
}

// prepare finds the sides' roots. Without a parent they go on the head, as the other lines do.
func (r *rescue) prepare(ctx context.Context, parent *history.Version, beforeMoving func() error) error {
	if r.writer == nil {
		return nil
	}
	err := r.writer.Close()
	if r.writer = nil; err != nil || parent == nil {
		return err
	}
	r.parents = map[string]history.Version{}
	for s := range r.sides {
		if _, done := r.parents[s.root]; done || s.root == "" {
			continue
		}
		var named history.Named
		if named, r.parents[s.root], _, err = r.db.ResolveParent(ctx, s.root); err == nil {
			r.named = append(r.named, named)
			err = r.db.prepareParent(ctx, r.parents[s.root], beforeMoving)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// commit makes a commit of the plain lines and one of each side, each by a new writer, and saves all or none.
// It returns the head's root, unless there is just one. The caller holds writeMu.
func (r *rescue) commit(ctx context.Context, parent history.Version, message string, now int64, plain *input) (chunk.Hash, error) {
	db := r.db
	if err := db.seal(); err != nil {
		return chunk.Hash{}, err
	}
	var b chunk.Batch
	var runs []history.Info
	next := db.state
	var earlier []history.Version // the parents of the commits that a delete may come after
	var earlierTips []history.Tip
	write := func(on history.Version, after bool, in *input, message string) error {
		if err := db.MayWrite(message); err != nil {
			return err
		}
		drafts, err := db.Draft(ctx, in.each, DraftOptions{Count: in.edits})
		if err == nil && !on.Equal(db.state.Head) {
			next.Head, err = db.join(ctx, next.Head, on)
		}
		for _, v := range earlier {
			if err == nil && after && !on.Equal(v) {
				on, err = db.join(ctx, on, v)
			}
		}
		if err != nil {
			return err
		} else if after {
			on = on.With(earlierTips...)
		}
		// A later side has a later time, so that the same value is shown as was aboard.
		run := history.Run{Author: db.cfg.Signer.PublicKey(), Nonce: history.NewNonce(db.cfg.Now()), First: 1, Parent: on,
			Commits: []history.Commit{{Header: history.Header{Kind: history.Edit}, Time: now + int64(len(runs)), Message: message, Edits: drafts[0].Commits[0].Edits}}}
		for _, h := range drafts[0].blocks {
			run.Blocks = append(run.Blocks, *h)
		}
		run.Tip = run.CommitHash(run.Writer(), 0, run.Prev, drafts[0].digests[0])
		runs = append(runs, history.Info{Writer: run.Writer(), Last: 1, Tip: run.Tip})
		if !after {
			if earlierTips = append(earlierTips, runs[len(runs)-1].LastTip()); !slices.ContainsFunc(earlier, on.Equal) {
				earlier = append(earlier, on)
			}
		}
		return db.putRun(&b, &run, []chunk.Hash{run.Tip})
	}
	if plain.edits > 0 {
		if err := write(parent, false, plain, message); err != nil {
			return chunk.Hash{}, err
		}
	}
	for _, s := range slices.SortedFunc(maps.Keys(r.sides), side.compare) {
		on, ok := r.parents[s.root]
		if !ok {
			on = parent
		}
		in := newInput(db.cfg.Space)
		err := r.fill(in, r.sides[s])
		if err == nil {
			err = write(on, s.after, in, s.credit.Message(message))
		}
		if in.close(); err != nil {
			return chunk.Hash{}, err
		}
	}
	for _, run := range runs {
		next.Head = next.Head.With(run.LastTip())
	}
	if err := db.save(&b, next); err != nil || len(runs) == 1 {
		return runs[0].Tip, err
	}
	named, err := db.Name(ctx, next.Head)
	return named.Hash, err
}

// fill puts the edits of one side in an input.
func (r *rescue) fill(in *input, at uint32) (err error) {
	it := r.edits.Read(binary.BigEndian.AppendUint32(nil, at), binary.BigEndian.AppendUint32(nil, at+1))
	defer it.Close()
	pieces := in.pieces.NewWriter()
	var last []byte
	for err == nil && it.Next() {
		id := it.Key()[4:]
		if bytes.Equal(id, last) {
			err = op.BadInput("one side of the rescue has two edits of record %q", id)
			break
		}
		last, in.edits, in.bytes = append(last[:0], id...), in.edits+1, in.bytes+int64(len(it.Value()))
		err = pieces.Add(lineKey(uint64(in.edits)), append([]byte{0}, it.Value()...))
	}
	return cmp.Or(err, it.Err(), pieces.Close())
}
