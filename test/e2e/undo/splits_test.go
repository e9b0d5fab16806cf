package undo_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// setIn patches each of some records whose ids are single letters.
func setIn(ids, set string) (lines string) {
	for _, id := range ids {
		lines += fmt.Sprintf(`{"op":"patch","id":"%c","set":{%s}}`+"\n", id, set)
	}
	return lines
}

func putIn(id, event, parent, higher string) string {
	return `{"op":"put","doc":` + haul(id, "survey", event, parent, higher) + "}\n"
}

// placesIn lists each record with its events, and its field n.
func placesIn(p *TestPeer) string {
	var places []string
	for _, doc := range p.All("") {
		list := gjson.Get(doc, "[occurrenceID,eventID,parentEventID,higherEventIDs,n].@flatten").Raw
		places = append(places, strings.NewReplacer(`"`, "", "[", "", "]", "", ",", "/").Replace(list))
	}
	slices.Sort(places)
	return strings.Join(places, " ")
}

var twoStations = []string{
	haul("a", "survey", "h1", "s1", `"c1"`), haul("b", "survey", "h1", "s1", `"c1"`),
	haul("c", "survey", "h2", "s1", `"c1"`), haul("d", "survey", "h1", "s2", `"c1"`),
}

const (
	toS2 = `"parentEventID":"s2","higherEventIDs":["c1"]`
	toS3 = `"parentEventID":"s3","higherEventIDs":["c1"]`
	toH9 = `"eventID":"h9",` + toS2
)

func TestRevert_KeepsEventsWhole(t *testing.T) {
	const start = "a/h1/s1/c1 b/h1/s1/c1 c/h2/s1/c1 d/h1/s2/c1"
	for name, c := range map[string]struct{ target, later, want, left string }{
		"the_haul_has_moved": {setIn("a", toH9+`,"n":1`), setIn("b", toS3),
			"a/h9/s2/c1 b/h1/s3/c1 c/h2/s1/c1 d/h1/s2/c1", "[{a [eventID parentEventID _splits_event]}]"},
		"the_station_has_moved": {setIn("c", toH9), setIn("ab", `"higherEventIDs":["c2"]`),
			"a/h1/s1/c2 b/h1/s1/c2 c/h9/s2/c1 d/h1/s2/c1", "[{c [eventID parentEventID _splits_event]}]"},
		"a_record_has_joined": {setIn("ab", toS3) + setIn("c", `"n":1`), putIn("e", "h1", "s3", `"c1"`),
			"a/h1/s3/c1 b/h1/s3/c1 c/h2/s1/c1 d/h1/s2/c1 e/h1/s3/c1", "[{a [parentEventID _splits_event]} {b [parentEventID _splits_event]}]"},
		"one_was_put_since": {setIn("ab", toS3), putIn("b", "h1", "s3", `"c1"`),
			"a/h1/s3/c1 b/h1/s3/c1 c/h2/s1/c1 d/h1/s2/c1", "[{a [parentEventID _splits_event]} {b [parentEventID]}]"},

		"the_rest_joined_a_namesake": {setIn("a", toH9), setIn("b", toS2), "a/h1/s1/c1 b/h1/s2/c1 c/h2/s1/c1 d/h1/s2/c1", "[]"},
		"a_delete_beside_a_namesake": {`{"op":"delete","id":"a"}`, setIn("b", toS2), "a/h1/s1/c1 b/h1/s2/c1 c/h2/s1/c1 d/h1/s2/c1", "[]"},
		"a_namesake_has_moved":       {setIn("ab", toH9), setIn("d", toS3), "a/h1/s1/c1 b/h1/s1/c1 c/h2/s1/c1 d/h1/s3/c1", "[]"},
		"a_namesake_is_new":          {setIn("ab", toH9), putIn("e", "h1", "s3", `"c1"`), start + " e/h1/s3/c1", "[]"},
		"from_a_namesake_that_grew":  {setIn("ab", toS2), putIn("e", "h1", "s2", `"c1"`), start + " e/h1/s2/c1", "[]"},
		"the_other_has_left":         {setIn("a", toH9), setIn("b", toH9), "a/h1/s1/c1 b/h9/s2/c1 c/h2/s1/c1 d/h1/s2/c1", "[]"},
		"another_field_was_written":  {setIn("ab", toS3), setIn("bd", `"n":1`), "a/h1/s1/c1 b/h1/s1/c1/1 c/h2/s1/c1 d/h1/s2/c1/1", "[]"},
		"the_new_station_has_others": {setIn("ab", toS3), putIn("e", "h5", "s3", `"c1"`), start + " e/h5/s3/c1", "[]"},
	} {
		for _, where := range []string{"in_port", "in_a_kept_area", "among_pending_rows"} {
			t.Run(name+"/"+where, func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, 1, 4)
				f.Load(400)
				boat, ctx := f.Join("boat"), aboard
				desk{boat.Peer, t}.bring("", twoStations...)
				if where != "among_pending_rows" {
					boat.MustSync()
				}
				if where == "in_a_kept_area" {
					Must(boat.Keep(Patient, Filter{IDTo: "f"}))
				}
				target, later := boat.MustCommit(c.target), boat.MustCommit(c.later)
				if where == "in_port" {
					boat.MustSync()
					ctx = Patient
				}
				r := Must(boat.Revert(ctx, RevertOptions{Root: target}))
				if got, left := placesIn(boat), fmt.Sprint(r.LeftAlone); !strings.HasPrefix(got, c.want+" ") || left != c.left {
					t.Fatalf("the revert leaves %.100s, and lists %s", got, left)
				}
				Must(boat.Revert(Patient, RevertOptions{Root: later}))
				Must(boat.Revert(Patient, RevertOptions{Root: target}))
				if got := placesIn(boat); !strings.HasPrefix(got, start+" ") {
					t.Errorf("undoing both leaves %.100s", got)
				}
				hasConflicts(t, boat.Peer, "")
			})
		}
	}
}

func withTwoStations(t *testing.T) (*Fleet, *TestPeer) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	desk{f.Stations[0].Peer, t}.bring("", twoStations...)
	f.Stations[0].MustSync()
	return f, f.Stations[0]
}

func TestRevert_OfConcurrentMovesOfOneHaul(t *testing.T) {
	for _, parts := range [][2]string{{"a", "b"}, {"ab", "d"}, {"ab", "bd"}} {
		t.Run(parts[0]+"_"+parts[1], func(t *testing.T) {
			f, station := withTwoStations(t)
			boat, want := f.Join("boat"), placesIn(station)
			boat.MustSync()
			first, second := station.MustCommit(setIn(parts[0], toS3)), boat.MustCommit(setIn(parts[1], toS3))
			boat.MustSync()
			station.MustSync()
			for _, root := range []string{second, first, second} {
				Must(station.Revert(Patient, RevertOptions{Root: root}))
			}
			if got := placesIn(station); got != want {
				t.Errorf("undoing both leaves %s", got)
			}
		})
	}
}

func TestRevert_IsWholeThoughTheHaulHasMoved(t *testing.T) {
	for name, target := range map[string]string{
		"a_delete": `{"op":"delete","id":"a"}`,
		"a_put":    putIn("a", "h9", "s1", `"c1"`) + setIn("a", `"n":100`),
	} {
		t.Run(name, func(t *testing.T) {
			_, station := withTwoStations(t)
			root := station.MustCommit(target)
			station.MustCommit(setIn("b", toS3))
			r := Must(station.Revert(Patient, RevertOptions{Root: root}))
			if got := placesIn(station); !strings.HasPrefix(got, "a/h1/s1/c1 ") || r.LeftAloneCount > 0 {
				t.Errorf("the revert leaves %s, and lists %v", got, r.LeftAlone)
			}
		})
	}
}

func TestRevert_OfOneRecordLeavesItsCruiseAshore(t *testing.T) {
	for name, target := range map[string]string{"a_delete": `{"op":"delete","id":"d"}`, "a_move": setIn("d", toS3)} {
		t.Run(name, func(t *testing.T) {
			f, station := withTwoStations(t)
			rows := []string{haul("d", "survey", "h0", "s0", `"c0"`)}
			for range 60_000 {
				rows = append(rows, haul("z"+rand.Text(), "survey", "h7", "s7", `"c0"`))
			}
			station.MustCommit(`{"op":"put","doc":` + rows[0] + "}")
			desk{station.Peer, t}.bring("", rows[1:]...)
			station.MustSync()
			boat := f.Join("boat")
			boat.MustSync()
			Must(boat.Keep(Patient, Filter{IDTo: "f"}))
			root := boat.MustCommit(target)
			boat.MustSync()
			station.MustCommit(setIn("c", `"n":1`))
			station.MustSync()
			boat.MustSync()
			if n := boat.Received(func() { Must(boat.Revert(Patient, RevertOptions{Root: root})) }); n > 500_000 {
				t.Errorf("the revert has fetched %d bytes", n)
			}
		})
	}
}

func TestKnownBugAnUndoneDeleteSplitsAHaulThatHasMoved(t *testing.T) {
	_, station := withTwoStations(t)
	root := station.MustCommit(`{"op":"delete","id":"a"}`)
	station.MustCommit(setIn("b", toS3))
	r := Must(station.Revert(Patient, RevertOptions{Root: root}))
	knownbug.Expect(t, "the haul is split", func(t *testing.T) {
		if got := placesIn(station); strings.HasPrefix(got, "a/h1/s1/c1 b/h1/s3/c1") && r.LeftAloneCount == 0 {
			t.Errorf("the haul is split, and nothing is listed: %s", got)
		}
	})
}

func TestRevert_WaitsForAHaulThatMayHaveMovedAshore(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	desk{f.Stations[0].Peer, t}.bring("", twoStations[0], haul("z", "survey", "h1", "s1", `"c1"`))
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{IDTo: "b"}))
	move := boat.MustCommit(setIn("a", toH9))
	f.Stations[0].MustCommit(setIn("z", toS3))
	f.Stations[0].MustSync()
	boat.MustSync()
	if r, err := boat.Revert(aboard, RevertOptions{Root: move}); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("at sea the revert gives %v, %v", r, err)
	}
	if r := Must(boat.Revert(Patient, RevertOptions{Root: move})); r.Edits != 0 || r.LeftAloneCount != 1 {
		t.Errorf("in port it gives %v", r)
	}
}

func TestRevert_OfAMoveOnACollectedRoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	desk{f.Stations[0].Peer, t}.bring("", twoStations...)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{IDTo: "f"}))
	move := boat.MustCommit(setIn("ab", toS3))
	desk{boat.Peer, t}.bring("", haul(IDOf(7)+"x", "survey", "h1", "s7", `"c1"`))
	boat.MustCollect()
	outlive(f, boat.Core().DB.Head().Bases[0].String())
	if r := Must(boat.Revert(Patient, RevertOptions{Root: move})); r.Edits != 2 || r.LeftAloneCount != 0 {
		t.Errorf("the revert gives %v", r)
	}
}

func TestKnownBugTwoRevertsBarEachOther(t *testing.T) {
	knownbug.Expect(t, "the records are at", func(t *testing.T) {
		_, station := withTwoStations(t)
		want := placesIn(station)
		var rename []string
		for _, id := range strings.Fields(want) {
			if strings.Contains(id, "/s1/") {
				rename = append(rename, fmt.Sprintf(`{"op":"patch","id":%q,"set":{"parentEventID":"s9","higherEventIDs":["c1"]}}`, strings.Split(id, "/")[0]))
			}
		}
		first, second := station.MustCommit(rename...), station.MustCommit(setIn("a", toH9))
		for _, root := range []string{first, second, first} {
			Must(station.Revert(Patient, RevertOptions{Root: root}))
		}
		if got := placesIn(station); got != want {
			t.Errorf("the records are at %s, and not %s", got, want)
		}
	})
}
