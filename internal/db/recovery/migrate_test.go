package recovery_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer/importertest"
	"tidewater/internal/db/recovery"
	. "tidewater/internal/db/recovery/recoverytest"
	"tidewater/internal/db/rescue"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// oldCommit makes a commit as folder version 5 did: without a header, a spare file, or a note that it is unsent.
func oldCommit(p *Peer, writer head.WriterChoice, lines ...string) history.Info {
	var edits []record.Edit
	for _, line := range lines {
		edits = append(edits, Must(new(record.Parser).Edit([]byte(line))))
	}
	p.Clock.Add(1)
	run := *importertest.OldCommit(p.Sea.T, p.DB, writer, edits...).Run
	var b chunk.Batch
	Check(p.Sea.T, p.Cfg.Store.ScanMeta("unsent/", func(key string, _ []byte) error { b.Delete(key); return nil }))
	Check(p.Sea.T, errors.Join(p.Cfg.Store.Save(&b), p.Cfg.Store.DropSpares(Must(p.Cfg.Store.Spares()))))
	return run
}

func setMeta(p *Peer, key string, value any) {
	var b chunk.Batch
	b.Set(key, history.Marshal(value))
	Check(p.Sea.T, p.Cfg.Store.Save(&b))
}

func migrate(p *Peer) {
	for range 2 {
		Check(p.Sea.T, recovery.Migrate(ctx, p.DB))
		p.Restart()
	}
}

func TestMigrate_KnowsWhatWasSent(t *testing.T) {
	for lost := range 2 {
		_, boat, _ := newVoyage(t)
		runs := []history.Info{oldCommit(boat, head.EditWriter, Put("sent", "")), oldCommit(boat, head.EditWriter, Put("unsent", ""))}
		setMeta(boat, "sent/"+runs[0].Writer.String(), 1)
		if migrate(boat); len(filesOf(boat, ".spare")) != 2 {
			t.Errorf("the spares are %q", filesOf(boat, ".spare"))
		}
		if unlist(boat, runs[lost]); lost == 0 {
			refuses(boat, "--give-up")
		} else if repair(boat); len(boat.All(boat.Head())) != 1 {
			t.Errorf("the boat has %v", boat.All(boat.Head()))
		}
	}
}

func TestMigrate_UsesASpareInAPack(t *testing.T) {
	_, boat, _ := newVoyage(t)
	run := oldCommit(boat, head.EditWriter, Put("a", ""))
	signed := Must(chunk.GetOne(ctx, boat.Cfg.Store, run.Hash))
	block := Must(chunk.GetOne(ctx, boat.Cfg.Store, Must(history.ParseRun(signed)).Blocks[0]))
	spare := chunk.New(append(wire.AppendBytes(nil, signed.Data), block.Data...))
	Check(t, boat.Cfg.Store.PutInReserve(spare))
	setMeta(boat, "spare/"+run.Hash.String(), spare.Hash)
	boat.DamageBlocks(run)
	if migrate(boat); len(boat.All(boat.Head())) != 1 {
		t.Errorf("the boat has %v", boat.All(boat.Head()))
	}
}

func TestMigrate_EditsThatWereSetAside(t *testing.T) {
	for _, way := range []string{"a sync", "a rescue", "a repair and a sync"} {
		t.Run(way, func(t *testing.T) {
			station, boat, _ := newVoyage(t, Put("patched", `"x":0`), Put("put again", `"x":0`))
			base := boat.Head()
			aside := oldCommit(boat, head.NewWriter, Patch("patched", `"z":3`), Patch("put again", `"z":3`))
			Check(t, boat.Commits.Update(ctx, func(_ context.Context, tx *head.Tx) error {
				tx.SetHoldings(head.Holdings{Head: base, Carried: []history.Tip{aside.LastTip()}})
				return nil
			}, nil))
			beside := oldCommit(boat, head.NewWriter, Put("beside", ""))
			oldCommit(boat, head.EditWriter, Put("put again", `"y":4`))
			last := oldCommit(boat, head.EditWriter, Put("last", ""))
			setMeta(boat, "copied/1", map[string]any{
				"Copy": history.StretchTo(0, aside.LastTip()), "Original": history.Stretch{}, "Lacks": nil, "Beside": beside.LastTip(), "Checked": 0})
			boat.Offline.Store(true)
			if migrate(boat); !strings.Contains(losses(boat), "older build's repair") {
				t.Errorf("the losses are %q", losses(boat))
			}
			want := map[string]string{
				"patched": Doc("patched", `"x":0,"z":3`), "put again": Doc("put again", `"y":4`), "beside": Doc("beside", ""), "last": Doc("last", "")}
			switch way {
			case "a rescue":
				var file bytes.Buffer
				Check(t, rescue.Write(ctx, boat.DB, rescue.Filter{}, &file))
				Must(rescue.Commit(ctx, station.DB, &file, rescue.Options{}))
			case "a repair and a sync":
				lose(boat, last.Tip)
				delete(want, "last")
				fallthrough
			default:
				boat.Online(func() { boat.Call(station) })
			}
			Same(t, Sight(station, station.Head()), want)
		})
	}
}
