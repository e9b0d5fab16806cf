package members_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	"tidewater/internal/db/core"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func TestManyNames(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	station := f.Stations[0]
	f.AddWriters(100)
	for i := range 600 {
		Must(station.Core().Directory.SetName(member.ID(chunk.Sum(fmt.Append(nil, i))), fmt.Sprint("Boat ", i)))
	}
	named := func(name string) *TestPeer {
		p := f.Join("boat")
		id, _ := p.Member()
		Check(t, station.Name(Patient, id, name))
		p.MustSync()
		return p
	}
	skua, tern := named("Skua"), named("Tern")
	skua.MustCommit(Put(1))
	skua.MustSync()
	reads, caches, swaps := f.Join("boat"), f.Join("boat"), f.Join("boat")
	if _, received := reads.Core().Node.Traffic(); received > 20_000 {
		t.Errorf("a join takes %d bytes", received)
	}
	if name := Must(reads.Log(Patient, "", 1))[0].Name; name != "Skua" {
		t.Errorf("the log names %q", name)
	}
	Must(caches.Get(Patient, IDOf(1), ""))
	Check(t, station.Name(Patient, "Skua", "Great Skua"))
	reads.MustSync()
	caches.MustSync()
	tern.MustSync()
	if members := Must(f.Join("reader").Members(Patient)); members[len(members)-1].Name != "Tern" {
		t.Errorf("the members are %v", members)
	}
	keeps := f.Join("boat")
	keeps.MustSync()
	Must(keeps.Keep(Patient, Filter{}))

	f.CutOff(true)
	for _, doc := range keeps.All("") {
		id := gjson.Get(doc, "occurrenceID").Str
		if h, _ := keeps.History(core.Offline(Patient), id, ""); h.Changes[0].Peer == "" || id == IDOf(1) && h.Changes[0].Name != "Great Skua" {
			t.Fatalf("at sea, the history of a kept record is %+v", h)
		}
	}
	if name := reads.Core().Directory.Name(skua.Core().Self.Member().Invite); name != "Great Skua" {
		t.Errorf("a name that was shown is %q after its change", name)
	}
	if h, err := caches.History(Patient, IDOf(1), ""); !errors.Is(err, ErrPartial) || h.Changes[0].Name != "Great Skua" {
		t.Errorf("at sea, the history of a cached record is %+v, %v", h, err)
	}
	tern.MustCommit(Put(2))
	swaps.SyncWith(tern.MustServe(ServeOptions{ManualSync: true}).Addr())
	var pending bytes.Buffer
	if Check(t, swaps.Pending(Patient, Filter{}, &pending)); !strings.Contains(pending.String(), `"Tern"`) {
		t.Errorf("a swapped commit is listed as %s", &pending)
	}
}
