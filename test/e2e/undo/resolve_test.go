package undo_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// Each scene leaves a boat, which then syncs, with the one conflict of record a. It returns the other party.
var scenes = map[string]struct {
	play     func(t *testing.T, f *Fleet, boat *TestPeer) *TestPeer
	conflict string // the field, and each value with who wrote it
}{
	"import_beside_a_removal": {func(t *testing.T, f *Fleet, boat *TestPeer) *TestPeer {
		desk{boat.Peer, t}.bring("", DocA(`"x":1,"y":1`))
		boat.MustSync()
		f.Stations[0].MustCommit(PutA(`"x":2`))
		desk{boat.Peer, t}.bring("", DocA(`"x":2,"y":1`))
		return f.Stations[0]
	}, "y 1:boat null:other"},
	"import_beside_a_crowd": {func(t *testing.T, f *Fleet, boat *TestPeer) *TestPeer {
		desk{boat.Peer, t}.bring("", DocA(`"y":1,"pad":"`+strings.Repeat("x", 900_000)+`"`))
		desk{f.Stations[0].Peer, t}.crowd(f.Stations[0].MustSync().Root, "")
		return f.Stations[0]
	}, "y 1:boat null:other"},
	"edit_of_a_withdrawn_row": {func(t *testing.T, f *Fleet, boat *TestPeer) *TestPeer {
		other := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
		other.MustSync()
		f.CutOff(true)
		root := trip{TestPeer: boat}.imports(DocA(`"x":1,"y":1`))
		boat.SyncWith(other.Addr())
		other.MustCommit(SetA(`"x":2`))
		Must(boat.Revert(Hasty, RevertOptions{Root: root}))
		f.CutOff(false)
		return other
	}, "_deleted false:other true:boat"},
}

func TestResolve(t *testing.T) {
	t.Parallel()
	for name, scene := range scenes {
		for choice := range 2 {
			t.Run(fmt.Sprint(name, "/", choice), func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, 1, 4)
				f.Load(400)
				boat := f.Join("boat")
				boat.MustSync()
				other := scene.play(t, f, boat)
				other.MustSync()
				synced := boat.MustSync()
				c := onlyConflict(t, boat, scene.conflict)
				if !slices.Equal(synced.ConflictIDs, []string{"a"}) {
					t.Errorf("the sync reports %+v", synced)
				}
				chosen := c.Values[choice].Value
				Must(boat.Resolve(Patient, Resolution{ID: "a", Field: c.Field, Value: chosen}))
				for _, p := range []*TestPeer{boat, boat, other} {
					showsChoice(t, p, c.Field, chosen)
					boat.MustSync()
					other.MustSync()
				}
			})
		}
	}
}

func onlyConflict(t *testing.T, boat *TestPeer, want string) Conflict {
	t.Helper()
	conflicts := sightOf(boat.Peer).conflicts
	var got []string
	for _, c := range conflicts {
		got = append(got, c.Field)
		for _, v := range c.Values {
			who := map[bool]string{true: "boat", false: "other"}[v.Author.Peer == Must(boat.Status(Patient)).Peer]
			got = append(got, string(v.Value)+":"+who)
		}
	}
	if strings.Join(got, " ") != want {
		t.Fatalf("the conflicts are %.200s, want %s", got, want)
	}
	return conflicts[0]
}

func showsChoice(t *testing.T, p *TestPeer, field string, chosen json.RawMessage) {
	t.Helper()
	seen := sightOf(p.Peer)
	shown := string(seen.docs["a"][field])
	if field == "_deleted" {
		shown = fmt.Sprint(seen.docs["a"] == nil)
	}
	if len(seen.conflicts) > 0 || shown != strings.TrimSuffix(string(chosen), "null") {
		t.Errorf("with %s resolved to %s, it shows %q and has %d conflicts", field, chosen, shown, len(seen.conflicts))
	}
}
