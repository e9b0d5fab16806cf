package builder

import (
	"testing"

	"tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
)

func TestJob_HoldsTheRowsThatItHasBorrowed(t *testing.T) {
	dir, db, name := t.TempDir(), atlastest.NewSea(t, 4).Add().DB, epoch.Name{1}
	rosters := must(member.OpenRosterStore(dir, must(member.Create(dir, 4)).Atlas()))
	b := &Builder{host: deafHost{}, x: &exchange.Exchange{Rosters: rosters}, db: db, merger: db.Merger(),
		tasks: &task.Group{Ctx: t.Context()}, jobs: map[epoch.Attempt]*job{}}
	rows := b.merger.Space.NewSet()
	w := rows.NewWriter()
	must(0, w.Add([]byte("key"), []byte("row")))
	must(0, w.Close())
	b.held.add(name, heldSet{set: rows})
	j := b.beginJob(epoch.Fetch{Order: &epoch.Order{Inputs: []epoch.Input{{Name: name, Sources: []epoch.Source{{Name: name}}}}}})
	defer b.tasks.Wait()
	defer b.dropJob(j.attempt)
	rows.Close() // as their job does, once it is dropped
	it := j.local[name].Read(nil, nil)
	defer it.Close()
	if !it.Next() {
		t.Errorf("the job can't read its rows: %v", it.Err())
	}
}
