package core

import (
	"context"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A Logged is one commit.
type Logged struct {
	history.Commit
	Hash   chunk.Hash
	Author [32]byte
	Invite member.ID // of the author
	Dot    record.Dot
	Parent history.Version
	Seen   uint64        // how many of its edits are a record.Seen, if it was read
	Marked bool          // see [IsMarked]
	Run    *history.Info // that it was read from, or written in
}

// Tip returns the commit as a version lists it.
func (c Logged) Tip() history.Tip {
	return history.Tip{Writer: c.Dot.Writer, Seq: c.Dot.Seq, Hash: c.Hash}
}

// Origin returns the dot that the commit shares with its original and its copies.
func (c Logged) Origin() record.Dot { return c.Header.Origin(c.Dot) }

// Version returns the commit and its past.
func (c Logged) Version() history.Version { return c.Parent.With(c.Tip()) }

func LoggedOf(h chunk.Hash, run *history.Run, hashes []chunk.Hash) []Logged {
	commits := make([]Logged, len(hashes))
	next := Logged{Author: run.Author, Invite: member.Claimed(run.Credential).Invite, Parent: run.Parent, Marked: IsMarked(run)}
	writer := run.Writer()
	next.Run = new(history.NewInfo(h, run, hashes))
	for i, c := range run.Commits {
		next.Commit, next.Hash, next.Dot = c, hashes[i], record.Dot{Time: c.Time, Writer: writer, Seq: run.First + uint64(i)}
		commits[i], next.Parent = next, next.Version()
	}
	return commits
}

// ReadRun returns the commits of a run, and passes each of its edits to f, unless that is nil.
// What f saw is only known to be what the author signed if the error is nil.
func (db *Core) ReadRun(ctx context.Context, info history.Info, f func(record.Dot, record.Edit) error) ([]Logged, error) {
	return readRun(ctx, db.merger, info, f)
}

// SkimRun is ReadRun for one of any number of runs. See [fetch.Reader.Skimming].
func (db *Core) SkimRun(ctx context.Context, info history.Info, f func(record.Dot, record.Edit) error) ([]Logged, error) {
	skimming := db.merger
	skimming.Reader = skimming.Reader.Skimming()
	return readRun(ctx, skimming, info, f)
}

func readRun(ctx context.Context, m settle.Merger, info history.Info, f func(record.Dot, record.Edit) error) ([]Logged, error) {
	seen := map[uint64]uint64{}
	run, hashes, err := m.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
		if e.Op == record.Seen {
			seen[d.Seq]++
		}
		if f == nil {
			return nil
		}
		return f(d, e)
	})
	if err != nil {
		return nil, err
	}
	commits := LoggedOf(info.Hash, run, hashes)
	for seq, n := range seen {
		commits[seq-run.First].Seen = n
	}
	return commits, nil
}

// LoadRun returns a run without its edits. That has each commit's header, but only the last one's hash.
func (db *Core) LoadRun(ctx context.Context, info history.Info) (*history.Run, error) {
	c, err := chunk.GetOne(ctx, db.reader.Source(info.Key()), info.Hash)
	if err != nil {
		return nil, err
	}
	return history.DecodeRun(c)
}

func EachChunkOf(ctx context.Context, src chunk.Source, info history.Info, f func(chunk.Chunk) error) error {
	c, err := chunk.GetOne(ctx, src, info.Hash)
	if err != nil {
		return err
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return err
	}
	if err := f(c); err != nil {
		return err
	}
	for _, h := range run.Blocks {
		if c, err = chunk.GetOne(ctx, src, h); err != nil {
			return err
		}
		if err := f(c); err != nil {
			return err
		}
	}
	return nil
}
