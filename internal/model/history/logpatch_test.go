package history

import (
	"context"
	"fmt"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

type readCounter struct {
	chunk.Source
	reads int
}

func (c *readCounter) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	c.reads += len(hashes)
	return c.Source.Get(ctx, hashes)
}

func withWriters(store *chunk.Store, r Root, from, to int) Root {
	var tips []Tip
	for i := from; i < to; i++ {
		h := chunk.Sum(fmt.Append(nil, i))
		tips = append(tips, Tip{Writer: record.Writer(h[:]), Seq: 1, Hash: h})
	}
	return NewRoot(r.Bits, r.Top, must(r.AdvanceLog(ctx, store, store, tips)))
}

func TestALogsChangesCostTheirSize(t *testing.T) {
	for _, writers := range []int{100, 20_000} {
		store := must(chunk.Open(t.TempDir(), chunk.Options{}))
		defer store.Close()
		old := withWriters(store, emptyRoot, 0, writers)
		now := withWriters(store, old, writers, writers+5)
		for _, step := range [][2]Root{{emptyRoot, old}, {old, now}, {now, old}} {
			log, size := step[0].Log, 0
			err := EachLogPatch(ctx, store, step[0], step[1], func(patch []byte) error {
				log, size = must(PatchLog(ctx, store, log, patch)), size+len(patch)
				return nil
			})
			if err != nil || log != step[1].Log || step[0] != emptyRoot && size > 5*50 {
				t.Errorf("at %d writers, patches of %d bytes lead to log %s: %v", writers, size, log.Short(), err)
			}
		}
		if n := must(old.LogEntries(ctx, store)); n != uint64(writers) {
			t.Errorf("a log of %d writers has %d entries", writers, n)
		}
		counter := &readCounter{Source: store}
		if err := now.CheckLogBeside(ctx, counter, old); err != nil || counter.reads > 150 {
			t.Errorf("at %d writers, a check reads %d nodes: %v", writers, counter.reads, err)
		}
		noWriter := []prolly.Change{{Key: []byte("short"), Value: []byte{1}}}
		if bad := (Root{Log: must(now.editLog(ctx, store, store, nil, noWriter))}); bad.CheckLogBeside(ctx, store, old) == nil {
			t.Error("a malformed log passes the check")
		}
		for _, patch := range []string{"\x01b\x01x\x01a\x01x", "\x01a\x05x", "\x00\x00"} {
			if _, err := PatchLog(ctx, store, old.Log, []byte(patch)); err == nil {
				t.Errorf("the patch %q is applied", patch)
			}
		}
	}
}
