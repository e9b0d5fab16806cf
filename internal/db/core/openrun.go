package core

import (
	"cmp"
	"fmt"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// An OpenRun is the journal's commits. It is never changed: adding a commit
// makes a new one, which shares the old one's slices.
type OpenRun struct {
	Run    history.Run
	Info   history.Info
	Hashes []chunk.Hash
	Edits  []record.Edit
	Dots   []record.Dot // of each edit
	Bytes  int
}

// A JournalEntry is one commit. The journal's first entry starts the run.
type JournalEntry struct {
	_       struct{} `cbor:",toarray"`
	Start   *history.Run
	Time    int64
	Message string
	Edits   [][]byte
	Header  []byte // none for an old commit
	// Writer and Seq are the commit's, unless it is old. They give a copy its origin if the entries before are lost.
	Writer record.Writer
	Seq    uint64
}

// Commit returns what a run says of the entry's commit.
func (e JournalEntry) Commit() (history.Commit, error) {
	c := history.Commit{Time: e.Time, Message: e.Message, Edits: uint64(len(e.Edits))}
	in := wire.NewReader(e.Header)
	if in.Len() > 0 {
		c.Header = history.ReadHeader(&in)
	}
	return c, in.Close()
}

func (o *OpenRun) Version() history.Version { return o.Run.Parent.With(o.Info.LastTip()) }

// With returns o, or a new run if the entry starts one, with the entry's commit added.
func (o *OpenRun) With(entry JournalEntry) (*OpenRun, error) {
	var next OpenRun
	if entry.Start != nil {
		r := *entry.Start
		next = OpenRun{Run: r, Info: history.Info{Writer: r.Writer(), First: r.First, Last: r.First - 1, Prev: r.Prev, Tip: r.Prev, Parent: r.Parent}}
	} else if o == nil {
		return nil, fmt.Errorf("a commit belongs to no run")
	} else {
		next = *o
	}
	commit, err := entry.Commit()
	if err != nil || !commit.MayFollow(next.Run.Commits) {
		return nil, fmt.Errorf("a commit doesn't fit its run: %w", cmp.Or(err, wire.ErrMalformed))
	}
	dot := record.Dot{Time: entry.Time, Writer: next.Info.Writer, Seq: next.Info.Last + 1}
	var digest history.EditDigest
	for _, b := range entry.Edits {
		e, err := record.DecodeEdit(b)
		if err != nil {
			return nil, err
		}
		digest.Add(e)
		next.Edits, next.Dots, next.Bytes = append(next.Edits, e), append(next.Dots, dot), next.Bytes+len(b)
	}
	next.Run.Commits = append(next.Run.Commits, commit)
	next.Run.Tip = next.Run.CommitHash(dot.Writer, len(next.Hashes), next.Info.Tip, digest.Sum())
	next.Hashes = append(next.Hashes, next.Run.Tip)
	next.Info.Append(commit, next.Run.Tip)
	return &next, nil
}
