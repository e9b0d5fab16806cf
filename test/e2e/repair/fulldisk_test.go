package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

// A cloggedDisk takes no write while it is full, whatever is freed.
type cloggedDisk struct {
	vfs.FS
	full atomic.Bool
}

func newCloggedDisk() *cloggedDisk {
	d := new(cloggedDisk)
	d.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if d.full.Load() && (o.Kind == errorfs.OpFileWrite || o.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *cloggedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 32 << 30}, nil
}

// A read writes its answer.
type read func(ctx context.Context, w io.Writer) error

func printing[T any](w io.Writer) func(T, error) error {
	return func(answer T, err error) error { fmt.Fprintln(w, answer); return err }
}

func failure[T any](_ T, err error) error { return err }

// readsOf returns each kind of read. first is an early root, commit that of a settled commit, and pending one that only another peer has.
func readsOf(p *TestPeer, first, commit, pending string) map[string]read {
	query := func(q Query) read {
		return func(ctx context.Context, w io.Writer) error { return failure(p.Query(ctx, q, w)) }
	}
	return map[string]read{
		"query":         query(Query{}),
		"query_first":   query(Query{Root: first, Credits: true}),
		"query_pending": query(Query{Root: pending}),
		"query_shared":  query(Query{Root: "spring"}),
		"query_where":   query(Query{Filter: Filter{Where: []string{"individualCount>=10"}}}),
		"get":           func(ctx context.Context, w io.Writer) error { return failure(p.Get(ctx, IDOf(7), "")) },
		"summary": func(ctx context.Context, w io.Writer) error {
			return failure(p.Summary(ctx, SummaryQuery{By: []string{"scientificName"}}, w))
		},
		"overview": func(ctx context.Context, w io.Writer) error { return failure(p.Overview(ctx, OverviewQuery{})) },
		"types":    func(ctx context.Context, w io.Writer) error { return failure(p.FieldTypes(ctx, Filter{}, "")) },
		"conflicts": func(ctx context.Context, w io.Writer) error {
			return p.ExplainConflicts(ctx, ConflictQuery{Before: 9}, w)
		},
		"pending": func(ctx context.Context, w io.Writer) error { return p.Pending(ctx, Filter{}, w) },
		"edits":   func(ctx context.Context, w io.Writer) error { return p.PendingEdits(ctx, Filter{}, w) },
		"log": func(ctx context.Context, w io.Writer) error {
			log, err := p.Log(ctx, "", 0)
			return printing[int](w)(len(log), err)
		},
		"log_since": func(ctx context.Context, w io.Writer) error {
			log, err := p.LogWith(ctx, LogQuery{Since: first})
			return printing[int](w)(len(log), err)
		},
		"writers":            func(ctx context.Context, w io.Writer) error { return failure(p.Writers(ctx, "")) },
		"history":            func(ctx context.Context, w io.Writer) error { return failure(p.History(ctx, IDOf(0), "")) },
		"history_of_pending": func(ctx context.Context, w io.Writer) error { return failure(p.History(ctx, IDOf(1), "")) },
		"review":             func(ctx context.Context, w io.Writer) error { return failure(p.Review(ctx, "")) },
		"diff":               func(ctx context.Context, w io.Writer) error { return p.Diff(ctx, first, pending, w) },
		"changes": func(ctx context.Context, w io.Writer) error {
			return failure(p.Changes(ctx, ChangesQuery{Since: first}, w))
		},
		"changes_since_a_commit": func(ctx context.Context, w io.Writer) error {
			return failure(p.Changes(ctx, ChangesQuery{Since: commit}, w))
		},
		"measure":      func(ctx context.Context, w io.Writer) error { return failure(p.Measure(ctx, Filter{IDFrom: "r"})) },
		"to_file":      func(ctx context.Context, w io.Writer) error { return failure(p.SyncToFile(ctx, io.Discard)) },
		"rules":        func(ctx context.Context, w io.Writer) error { return failure(p.Rules(ctx)) },
		"publications": func(ctx context.Context, w io.Writer) error { return failure(p.Publications(ctx)) },
		"members":      func(ctx context.Context, w io.Writer) error { return failure(p.Members(ctx)) },
		"status":       func(ctx context.Context, w io.Writer) error { return failure(p.Status(ctx)) },
	}
}

// fillMemory adds notes until no more may wait for the disk.
func fillMemory(store *chunk.Store) {
	var b chunk.Batch
	b.Set("filler", make([]byte, 16<<10))
	for store.Apply(&b) == nil {
	}
}

func TestFullDisk_FailsNoRead(t *testing.T) {
	for _, role := range []string{"boat", "reader", "station", "only_station"} {
		for _, state := range []string{"serving", "with_its_memory_full", "restarted"} {
			t.Run(role+"/"+state, func(t *testing.T) {
				t.Parallel()
				f, disk := NewFleet(t, map[bool]int{true: 3, false: 1}[role == "station"], 4), newCloggedDisk()
				f.Load(200)
				first, p := f.Stations[0].MustSync().Root, f.Stations[len(f.Stations)-1]
				if !strings.HasSuffix(role, "station") {
					p = f.Join(role)
				}
				p.Reopen(OnDisk(p.Options(), disk))
				one, other := f.Join("boat"), f.Join("boat")
				commit := one.MustCommit(Patch(0, `"individualCount":11`))
				other.MustCommit(Patch(0, `"individualCount":22`))
				one.MustSync()
				other.MustSync()
				p.MustSync()
				f.AwaitCopies()
				pending := f.Stations[0].MustCommit(Put(201))
				if role != "reader" {
					p.MustCommit(Patch(1, `"individualCount":33`))
				}
				if p.Core().IsStation() {
					Must(one.ShareTag(Patient, "spring", first))
					Must(p.Members(Patient))
				}
				disk.full.Store(true)
				if !p.Core().IsStation() {
					one.MustCommit(Put(200))
					one.MustSync()
					Must(one.ShareTag(Patient, "spring", first))
				}
				if state == "restarted" {
					_ = p.Close() // it may say that its notes are not saved
					p.Reopen(OnDisk(p.Options(), disk))
				} else if state == "with_its_memory_full" {
					fillMemory(p.Core().Store)
				}

				answers := map[string]string{}
				for name, read := range readsOf(p, first, commit, pending) {
					var answer bytes.Buffer
					if err := read(WithTimeout(Patient, 10e9), &answer); err != nil {
						t.Errorf("%s: %v", name, err)
					} else {
						answers[name] = answer.String()
					}
				}
				disk.full.Store(false)
				for name, read := range readsOf(p, first, commit, pending) {
					var want bytes.Buffer
					if got, ok := answers[name]; ok && (read(Patient, &want) != nil || got != want.String()) {
						t.Errorf("%s gave\n%.300s\nand with room it gives\n%.300s", name, got, want.String())
					}
				}
			})
		}
	}
}
