package directory

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

// plant has a directory hold entries, whatever it held before.
func (d *Directory) plant(t *testing.T, entries ...Entry) {
	check(t, d.load())
	check(t, d.save(entries, func(Entry, Entry) bool { return true }))
}

// hearAll has each peer exchange entries with each station, twice.
func hearAll(t *testing.T, peers, stations []*Directory) {
	for range 2 {
		for _, d := range peers {
			for _, s := range stations {
				if s != d {
					check(t, d.Pull(patient, s.x.Self.ID()))
				}
			}
		}
	}
}

func TestAStationThatIsNotRevokedMovesNoTag(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]Entry{
		"with a later version":           {{Value: second.String(), Version: 9}},
		"with an earlier time":           {{Value: second.String(), Version: 1}},
		"deleting as an older build did": {{Version: 2}, {Value: second.String(), Version: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stations := stationsOf(t, 3)
			hostile, boat := stations[2], stations[0].newBoat(t)
			check(t, boat.Share(patient, "cited", first))
			honest := []*Directory{stations[0], stations[1], boat}
			for _, e := range steps {
				e.Key = tagPrefix + "cited"
				e = signed(hostile.x.Self, e)
				hostile.plant(t, e)
				hostile.spread(patient, e)
				for i, d := range honest {
					if check(t, d.Pull(patient, hostile.x.Self.ID())); d.Tags()["cited"] != first {
						t.Fatalf("peer %d has the tags %v", i, d.Tags())
					}
				}
			}
			misled := stations[0].newBoat(t)
			check(t, misled.Pull(patient, hostile.x.Self.ID()))
			if check(t, misled.Pull(patient, stations[0].x.Self.ID())); misled.Tags()["cited"] != first {
				t.Errorf("a boat that heard the hostile station first keeps the tags %v", misled.Tags())
			}
		})
	}
}

// Two witnesses have what an older build made of the name, signed by a station that has been revoked since. The third, and a boat, missed that.
func TestATagThatAnOlderBuildDeletedDoesNotComeBack(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]string{"deleted": "", "and shared again": second.String()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stations := stationsOf(t, 4)
			founder, signer, boat := stations[0].x.Self, stations[3].x.Self, stations[0].newBoat(t)
			stations = stations[:3]
			old := signed(founder, Entry{Key: tagPrefix + "cited", Value: first.String(), Version: 1})
			last := signed(signer, Entry{Key: old.Key, Value: value, Version: 3})
			stations[0].plant(t, last)
			stations[1].plant(t, last)
			stations[2].plant(t, old)
			boat.plant(t, old)
			rosters := boat.x.Rosters
			must(rosters.Merge(must(rosters.Roster().WithRevoked(founder, signer.ID()))))
			peers := append([]*Directory{boat}, stations...)
			hearAll(t, peers, stations)
			for i, d := range peers {
				if got := d.get(old.Key).Value; got != value {
					t.Errorf("peer %d has %q", i, got)
				}
			}
		})
	}
}

func TestAWitnessThatHoldsAnotherRootDoesNotCountForATag(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	entry := func(by *member.Identity, value string) Entry {
		return signed(by, Entry{Key: tagPrefix + "cited", Value: value, Version: 1})
	}
	for _, d := range stations[1:] {
		d.plant(t, entry(d.x.Self, second.String()))
	}
	if stations[0].tell(patient, 2, 0, entry(stations[0].x.Self, first.String())) == nil {
		t.Error("a tag that most witnesses have refused counts as saved")
	}
}

// withAFalseTag returns three stations, the last of which has signed another root for a shared tag, and a boat that has heard of neither.
func withAFalseTag(t *testing.T) (stations []*Directory, hostile, boat *Directory) {
	stations = stationsOf(t, 3)
	hostile, boat = stations[2], stations[0].newBoat(t)
	check(t, stations[0].Share(patient, "cited", first))
	hostile.plant(t, signed(hostile.x.Self, Entry{Key: tagPrefix + "cited", Value: second.String(), Version: 1}))
	return stations, hostile, boat
}

func TestABoatThatFirstHearsOfATagFromAHostileStationAsksTheWitnesses(t *testing.T) {
	t.Parallel()
	for _, cutShort := range []bool{false, true} {
		_, hostile, boat := withAFalseTag(t)
		if cutShort { // as by a station that stalls until the boat's command ends
			must(boat.exchange(patient, hostile.x.Self.ID()))
			boat = New(boat.x)
		}
		boat.checkTimeout = time.Minute
		if check(t, boat.Pull(patient, hostile.x.Self.ID())); boat.Tags()["cited"] != first {
			t.Errorf("the boat has the tags %v", boat.Tags())
		}
	}
}

func TestABoatAsksAgainAboutATagIfTheWitnessesWereTooSlow(t *testing.T) {
	t.Parallel()
	_, hostile, boat := withAFalseTag(t)
	boat.checkTimeout = -time.Hour
	if check(t, boat.Pull(patient, hostile.x.Self.ID())); boat.get(tagPrefix+"cited").root() != second.String() {
		t.Fatal("the witnesses answered in no time")
	}
	boat = New(boat.x)
	boat.checkTimeout = time.Minute
	if check(t, boat.Pull(patient, hostile.x.Self.ID())); boat.Tags()["cited"] != first {
		t.Errorf("the boat has the tags %v", boat.Tags())
	}
}

func TestABoatThatReachesOneWitness(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		reached int
		want    chunk.Hash
	}{
		"reads_a_true_tag":        {0, first},
		"believes_no_hostile_one": {2, chunk.Hash{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stations, hostile, boat := withAFalseTag(t)
			hostile.endorse()
			for i, d := range stations {
				if i != c.reached {
					check(t, d.x.Node.Close())
				}
			}
			if check(t, boat.Pull(patient, stations[c.reached].x.Self.ID())); boat.Tags()["cited"] != c.want {
				t.Errorf("the boat has the tags %v", boat.Tags())
			}
			if err := boat.Seek(op.WithTimeout(patient, time.Second), "cited"); errors.Is(err, op.ErrUnreachable) != c.want.IsZero() {
				t.Errorf("the search for the tag ends with %v", err)
			}
		})
	}
}

func TestEndorsement(t *testing.T) {
	t.Parallel()
	tag := Entry{Key: tagPrefix + "cited", Value: first.String(), Version: 1}
	t.Run("in_anothers_name_is_refused", func(t *testing.T) {
		stations := stationsOf(t, 3)
		forged := signed(stations[2].x.Self, Entry{Key: endorsementKey(stations[1].x.Self.ID(), tag), Version: 2})
		if _, err := stations[0].merge(forged); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("it is taken: %v", err)
		}
	})
	t.Run("is_given_to_a_tag_that_has_none", func(t *testing.T) {
		stations := stationsOf(t, 3)
		for _, d := range stations {
			d.plant(t, signed(stations[0].x.Self, tag))
			go d.Follow(t.Context())
		}
		for deadline := time.Now().Add(time.Minute); !stations[0].endorsed(tag); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("most witnesses never signed for it")
			}
		}
	})
	t.Run("ends_an_even_split", func(t *testing.T) {
		stations := stationsOf(t, 4)
		check(t, stations[0].Share(patient, "cited", first))
		for _, d := range stations[2:] { // the last is hostile, and has misled the third
			d.plant(t, signed(stations[3].x.Self, Entry{Key: tag.Key, Value: second.String(), Version: 9}))
			d.endorse()
		}
		hearAll(t, stations[:3], stations)
		for i, d := range stations[:3] {
			if d.Tags()["cited"] != first {
				t.Errorf("station %d has the tags %v", i, d.Tags())
			}
		}
	})
}

func TestKnownBugWitnessesThatAreEvenlySplitOverATagNeverAgree(t *testing.T) {
	knownbug.Expect(t, "the witnesses still differ", func(t *testing.T) {
		stations := stationsOf(t, 4)
		for i, root := range []string{first.String(), second.String()} {
			e := signed(stations[2*i].x.Self, Entry{Key: tagPrefix + "cited", Value: root, Version: 1})
			stations[2*i].plant(t, e)
			stations[2*i+1].plant(t, e)
		}
		if n := len(stations[0].x.Rosters.Roster().Witnesses()); n != 4 {
			t.Fatalf("there are %d witnesses", n)
		}
		if hearAll(t, stations, stations); stations[0].Tags()["cited"] != stations[3].Tags()["cited"] {
			t.Error("the witnesses still differ")
		}
	})
}
