package restore_test

import (
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func spoilNote(p *TestPeer, key string) {
	var b chunk.Batch
	b.Set(key, []byte{0xff})
	Check(p.T, p.Core().Store.Save(&b))
}

func TestUnreadableNote_ofARestoreKeepsSyncsFromBeingFresh(t *testing.T) {
	for _, key := range []string{"station/witnesses", "station/place"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			_, s := Witnesses(t, 1)
			only := s[0]
			settleFresh(only, 1)
			Stop(only)
			only.OpenAtRest()
			spoilNote(only, key)
			Reboot(only)
			if Start(only); only.MustSync().Fresh {
				t.Error("the sync is fresh")
			}
			Must(only.RepairWith(Patient, RepairOptions{AcceptLoss: true}))
			syncsFresh(only, 1)
		})
	}
}

func TestUnreadableNote_ofTheRetentionExpiresNoRoot(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	f.Load(100)
	only := s[0]
	old := only.Core().DB.Head().Bases[0]
	only.Rewrite(100, 1)
	f.AwaitAllCopies()
	Stop(only)
	only.OpenAtRest()
	only.LastHeadAt(old, time.Now().Add(-2*DefaultRetention))
	spoilNote(only, "upkeep/limits")
	if Must(only.Collect(Patient)); only.IsCollected(f.Loaded) {
		t.Error("the root was collected by the default retention")
	}
}
