package directory

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
)

// onAFullDisk returns d's peer with an empty store, which has no byte free.
func onAFullDisk(t *testing.T, d *Directory) *Directory {
	var full atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(o errorfs.Op) error {
		if full.Load() && o.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(o.Path, ".pack") {
			return syscall.ENOSPC
		}
		return nil
	}))
	log := slog.New(slog.DiscardHandler)
	store := must(chunk.Open("/store", chunk.Options{FS: disk, Small: true, Log: log}))
	t.Cleanup(func() { full.Store(false); store.Close() })
	full.Store(true)
	return New(exchange.New(d.x.Self, d.x.Rosters, d.x.Node, store, log))
}

func TestMembers_withNoByteFree(t *testing.T) {
	t.Parallel()
	station := stationsOf(t, 1)[0]
	boat := onAFullDisk(t, station.newBoat(t))
	must(boat.Members(patient))
	must(station.SetName(boat.x.Self.Member().Invite, "Tern"))
	_, err := boat.Members(patient)
	if name := boat.Name(boat.x.Self.Member().Invite); err != nil || name != "Tern" {
		t.Errorf("the boat is listed as %q: %v", name, err)
	}
}

func TestMembers_withAFullWitnessAndOneThatIsDown(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 3)
	full := onAFullDisk(t, s[1])
	full.SetCaughtUp(func() bool { return true })
	link.HandleCall(s[1].x.Node, gossipMethod, full.serveGossip)
	s[2].x.Node.Close()
	list := func() error {
		_, err := s[0].serveMembers(patient, s[0].x.Self.Member(), membersQuestion{Gather: true})
		return err
	}
	check(t, list())
	must(s[0].SetName(s[1].x.Self.Member().Invite, "Harbour"))
	if err := list(); err != nil {
		t.Errorf("with a new name, it gives %v", err)
	}
}
