package exchange

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A used token can forge a station's entry, so a boat lists a new station only on the word of one that it lists already.
// Boats pass that word on in swaps, for those that know only stations that are gone.

// StationListMethod takes the hash of the Stations of the caller's last list, and returns the station's list if that differs.
var StationListMethod = link.Method{Name: "roster.signed", Least: member.Boat, MaxConcurrent: 2, MaxBytes: 1 << 10}

const (
	stationListsKey = "station-lists"
	// maxStationLists is how many a boat keeps. The signer of an older one may be all that another boat knows.
	maxStationLists = 8
	// maxListBytes is enough for four thousand stations.
	maxListBytes = 64 << 10
)

// A StationList is a station's signed word on who the stations are.
type StationList struct {
	Stations  Holders
	Signer    member.ID
	Signature []byte
}

func (l StationList) message() []byte { return slices.Concat([]byte("stations\x00"), l.Stations) }

// ServeStationList answers StationListMethod.
func (x *Exchange) ServeStationList(_ context.Context, _ member.Member, known chunk.Hash) (StationList, error) {
	l := StationList{Signer: x.Self.ID()}
	for _, e := range x.Rosters.Roster().Stations() {
		l.Stations = append(l.Stations, holderRow(member.Member{ID: e.ID, Invite: e.Invite})...)
	}
	if chunk.Sum(l.Stations) == known {
		return StationList{}, nil
	}
	l.Signature = x.Self.Sign(l.message())
	return l, nil
}

// StationLists returns those that this boat keeps, oldest first. Any that can't be read are left out,
// and so are those that no other boat would believe, as every swap would carry them.
func (x *Exchange) StationLists() []StationList {
	lists, _, _ := history.ReadMeta[[]StationList](x.Store, stationListsKey)
	return slices.DeleteFunc(lists, func(l StationList) bool { return !x.believesList(l) })
}

func (x *Exchange) believesList(l StationList) bool {
	_, listed := x.Rosters.Roster().Station(l.Signer)
	return listed && len(l.Stations) <= maxListBytes && l.Signer.Verify(l.message(), l.Signature)
}

// RefreshStationLists fetches the nearest station's list, if the stations have changed.
func (x *Exchange) RefreshStationLists(ctx context.Context) error {
	id, err := x.Nearest(ctx)
	if err != nil {
		return err
	}
	var known chunk.Hash
	lists := x.StationLists()
	if len(lists) > 0 {
		known = chunk.Sum(lists[len(lists)-1].Stations)
	}
	l, err := link.Call[chunk.Hash, StationList](ctx, x.Node, link.Target{ID: id}, StationListMethod, known)
	if err != nil || len(l.Stations) == 0 || !x.believesList(l) {
		return err
	}
	lists = append(slices.DeleteFunc(lists, func(old StationList) bool { return old.Signer == l.Signer }), l)
	var b chunk.Batch
	b.Set(stationListsKey, history.Marshal(lists[max(0, len(lists)-maxStationLists):]))
	return x.Store.Apply(&b)
}

// LearnStations takes from another boat's roster the stations that a station of this one's has listed.
func (x *Exchange) LearnStations(roster []byte, lists []StationList) error {
	for _, l := range lists[:min(len(lists), maxStationLists)] {
		if !x.believesList(l) {
			continue
		}
		err := x.Rosters.MergeEntries(roster, func(m member.Member) bool {
			own := holderRow(m)
			for row := range slices.Chunk(l.Stations, len(own)) {
				if bytes.Equal(row, own) {
					return true
				}
			}
			return false
		})
		if err != nil {
			return err
		}
	}
	return nil
}
