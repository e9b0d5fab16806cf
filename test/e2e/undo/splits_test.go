package undo_test

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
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

// splitIn returns the events that some notes say are split.
func splitIn(notes []Unjudged) (events string) {
	for _, n := range notes {
		if n.Kind == "split_event" {
			events += strings.Join(n.Names, " ")
		}
	}
	return events
}

// Station s2 has a haul h1 of its own, which nothing tells from a part of that of s1.
func TestRevert_TellsOfSplitEvents(t *testing.T) {
	const start = "a/h1/s1/c1 b/h1/s1/c1 c/h2/s1/c1 d/h1/s2/c1"
	leftAlone := map[string]string{"one_was_put_since": "[{b [parentEventID]}]"}
	for name, c := range map[string]struct{ target, later, want, split string }{
		"the_haul_has_moved": {setIn("a", toH9+`,"n":1`), setIn("b", toS3),
			"a/h1/s1/c1 b/h1/s3/c1 c/h2/s1/c1 d/h1/s2/c1", "h1"},
		"the_station_has_moved": {setIn("c", toH9), setIn("ab", `"higherEventIDs":["c2"]`),
			"a/h1/s1/c2 b/h1/s1/c2 c/h2/s1/c1 d/h1/s2/c1", "s1"},
		"a_record_has_joined": {setIn("ab", toS3) + setIn("c", `"n":1`), putIn("e", "h1", "s3", `"c1"`),
			start + " e/h1/s3/c1", "h1"},
		"one_was_put_since": {setIn("ab", toS3), putIn("b", "h1", "s3", `"c1"`),
			"a/h1/s1/c1 b/h1/s3/c1 c/h2/s1/c1 d/h1/s2/c1", "h1"},
		"the_haul_is_whole": {setIn("c", toH9), setIn("d", `"n":1`), start + "/1", ""},
		"no_record_moves":   {setIn("a", `"n":1`), setIn("b", toS3), "a/h1/s1/c1 b/h1/s3/c1 c/h2/s1/c1 d/h1/s2/c1", ""},

		"the_rest_joined_a_namesake": {setIn("a", toH9), setIn("b", toS2), "a/h1/s1/c1 b/h1/s2/c1 c/h2/s1/c1 d/h1/s2/c1", "h1"},
		"a_delete_beside_a_namesake": {`{"op":"delete","id":"a"}`, setIn("b", toS2), "a/h1/s1/c1 b/h1/s2/c1 c/h2/s1/c1 d/h1/s2/c1", "h1"},
		"a_namesake_has_moved":       {setIn("ab", toH9), setIn("d", toS3), "a/h1/s1/c1 b/h1/s1/c1 c/h2/s1/c1 d/h1/s3/c1", "h1"},
		"a_namesake_is_new":          {setIn("ab", toH9), putIn("e", "h1", "s3", `"c1"`), start + " e/h1/s3/c1", "h1"},
		"from_a_namesake_that_grew":  {setIn("ab", toS2), putIn("e", "h1", "s2", `"c1"`), start + " e/h1/s2/c1", "h1"},
		"the_other_has_left":         {setIn("a", toH9), setIn("b", toH9), "a/h1/s1/c1 b/h9/s2/c1 c/h2/s1/c1 d/h1/s2/c1", "h1"},
		"another_field_was_written":  {setIn("ab", toS3), setIn("bd", `"n":1`), "a/h1/s1/c1 b/h1/s1/c1/1 c/h2/s1/c1 d/h1/s2/c1/1", "h1"},
		"the_new_station_has_others": {setIn("ab", toS3), putIn("e", "h5", "s3", `"c1"`), start + " e/h5/s3/c1", "h1"},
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
				if got := placesIn(boat); !strings.HasPrefix(got, c.want+" ") || splitIn(r.Unjudged) != c.split ||
					fmt.Sprint(r.LeftAlone) != cmp.Or(leftAlone[name], "[]") {
					t.Fatalf("the revert leaves %.100s, lists %v, and says %v", got, r.LeftAlone, r.Unjudged)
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

// Neither commit splits the haul by itself.
func TestASplitHaulIsFoundWhenItIsRead(t *testing.T) {
	for name, split := range map[string]func(*testing.T, *TestPeer, *TestPeer){
		"an_undone_delete": func(t *testing.T, station, _ *TestPeer) {
			root := station.MustCommit(`{"op":"delete","id":"a"}`)
			station.MustCommit(setIn("b", toS3))
			if r := Must(station.Revert(Patient, RevertOptions{Root: root})); splitIn(r.Unjudged) != "h1" {
				t.Errorf("the revert says %v", r.Unjudged)
			}
		},
		"a_move_beside_a_new_record": func(_ *testing.T, station, boat *TestPeer) {
			boat.MustCommit(putIn("e", "h1", "s1", `"c1"`))
			station.MustCommit(setIn("ab", toS3))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			f.Load(400)
			station, boat := f.Stations[0], f.Join("boat")
			desk{station.Peer, t}.bring("", twoStations[0], twoStations[1], twoStations[2], haul("x", "another", "h2", "s7", `"c7"`))
			boat.MustSync()
			split(t, station, boat)
			for _, p := range []*TestPeer{station, boat, station} {
				p.MustSync()
			}
			for _, p := range []*TestPeer{boat, station} {
				for _, event := range []string{"s1", "s3"} {
					for _, count := range []bool{true, false} {
						_, err := p.Query(Patient, Query{Filter: Filter{Event: event}, Count: count}, io.Discard)
						isPartOf(t, "h1", err)
					}
					if r := Must(p.Query(Patient, Query{Filter: Filter{Event: event}, Splits: true}, io.Discard)); splitIn(r.Unjudged) != "h1" {
						t.Errorf("the flaws of %s say %v", event, r.Unjudged)
					}
				}
				for event, want := range map[string]string{"h1": "h1", "c1": "h1", "h2": "", "s7": ""} {
					for _, count := range []bool{true, false} {
						if r := Must(p.Query(Patient, Query{Filter: Filter{Event: event}, Count: count}, io.Discard)); splitIn(r.Unjudged) != want {
							t.Errorf("a search for %s says %v", event, r.Unjudged)
						}
					}
				}
				_, err := p.Delete(Patient, Selection{Filter: Filter{Event: "s3"}})
				isPartOf(t, "h1", err)
				for _, filter := range []Filter{{}, {IDFrom: "b", IDTo: "c"}} {
					if r := Must(p.Query(Patient, Query{Filter: filter, Splits: true}, io.Discard)); fmt.Sprint(r.Splits) != "[{{survey h1} [s1 s3]}]" {
						t.Errorf("the splits of %v are %v", filter, r.Splits)
					}
				}
			}
		})
	}
}

func TestRevert_OfAMoveAtSeaIsToldOfTheSplitInPort(t *testing.T) {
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
	if r := Must(boat.Revert(aboard, RevertOptions{Root: move})); r.Edits != 1 || r.LeftAloneCount != 0 {
		t.Fatalf("at sea the revert gives %v", r)
	}
	_, err := boat.Query(Patient, Query{Filter: Filter{Event: "s1"}}, io.Discard)
	isPartOf(t, "h1", err)
}

func isPartOf(t *testing.T, event string, err error) {
	t.Helper()
	if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), fmt.Sprintf("the records of %q are split", event)) {
		t.Errorf("a search that would find a part of %s ends with %v", event, err)
	}
}

// Each of some stations has a haul h1, on a day of its own. A boat adds to that of s1, while the shore moves it.
func TestAHaulThatIsRewrittenOrHasManyNamesakesIsNotFoundInPart(t *testing.T) {
	put := func(id, station string, day int) string {
		return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"datasetName":"survey","eventID":"h1","parentEventID":%q,`+
			`"eventDate":"2026-05-%02d","decimalLatitude":56.5,"decimalLongitude":-6}}`, id, station, day)
	}
	for name, c := range map[string]struct {
		stations int
		move     string
	}{
		"rewritten":            {2, put("1", "moved", 1)},
		"patched_among_many":   {9, setIn("1", `"parentEventID":"moved"`)},
		"rewritten_among_many": {9, put("1", "moved", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			station, boat := f.Stations[0], f.Join("boat")
			whole := []string{"s2"}
			if c.stations > 2 { // namesakes on one day and spot, which one commit wrote
				station.MustCommit(put("a", "transect1", 20), put("b", "transect2", 20))
				whole = append(whole, "transect1")
			}
			for day := 1; day <= c.stations; day++ {
				station.MustCommit(put(fmt.Sprint(day), fmt.Sprint("s", day), day))
			}
			boat.MustCommit(put("added", "s1", 1))
			station.MustCommit(c.move)
			for _, p := range []*TestPeer{station, boat, station} {
				p.MustSync()
			}
			for _, p := range []*TestPeer{boat, station} {
				for _, event := range []string{"s1", "moved"} {
					_, err := p.Query(Patient, Query{Filter: Filter{Event: event}}, io.Discard)
					isPartOf(t, "h1", err)
				}
				for _, event := range whole {
					if r, err := p.Query(Patient, Query{Filter: Filter{Event: event}}, io.Discard); err != nil || r.Records != 1 {
						t.Errorf("the search for %s finds %d, %v", event, r.Records, err)
					}
				}
			}
		})
	}
}

func TestNamesakesWithoutADateAndAPositionAreSearchedApart(t *testing.T) {
	t.Parallel()
	station := NewFleet(t, 1, 4).Stations[0]
	for i, fields := range []string{`"year":2026`, `"eventDate":"2026"`, `"decimalLatitude":56,"decimalLongitude":3`} {
		for _, site := range []string{"a", "b"} {
			station.MustCommit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"%s%d","eventID":"q%[2]d","parentEventID":%[1]q,%[3]s}}`, site, i, fields))
		}
	}
	if r, err := station.Query(Patient, Query{Filter: Filter{Event: "a"}}, io.Discard); err != nil || r.Records != 3 {
		t.Errorf("the search finds %d, %v", r.Records, err)
	}
}

func TestKnownBugAHaulThatIsRewrittenWithAnotherDateIsFoundInPart(t *testing.T) {
	knownbug.Expect(t, "it finds 1", func(t *testing.T) {
		station := NewFleet(t, 1, 4).Stations[0]
		station.MustCommit(putIn("a", "h1", "s1", `"c1"`), putIn("b", "h1", "s1", `"c1"`))
		station.MustCommit(strings.Replace(putIn("a", "h1", "s2", `"c1"`), `"eventID"`, `"eventDate":"2026","eventID"`, 1))
		if r, err := station.Query(Patient, Query{Filter: Filter{Event: "s1"}}, io.Discard); !errors.Is(err, ErrUnreachable) {
			t.Errorf("it finds %d, %v", r.Records, err)
		}
	})
}

func TestNamesakesAreSearchedApart(t *testing.T) {
	f, station := withTwoStations(t)
	station.MustCommit(putIn("e", "h1", "s1", `"c1"`))
	station.MustSync()
	for _, p := range []*TestPeer{station, f.Join("boat")} {
		if r := Must(p.Query(Patient, Query{Filter: Filter{Event: "s1"}}, io.Discard)); r.Records != 4 || splitIn(r.Unjudged) != "h1" {
			t.Errorf("the search finds %d records, and says %v", r.Records, r.Unjudged)
		}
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

func TestRevert_OfTwoMovesOldestFirst(t *testing.T) {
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
}
