//go:build linux

package scale

import (
	"cmp"
	"net"
	"slices"
	"strconv"
	"time"

	"tidewater/tools/internal/fleet"
)

// A layout is the fleet. Both lists take the sites in turn, so that any stretch has them all.
type layout struct {
	Data     data
	Stations []place   // the first founds the atlas
	Harbours []place   // the machines with boats
	Boats    int       // on each of those
	Began    time.Time // the first take
}

func newLayout(places []place, s *script) layout {
	slices.SortFunc(places, func(a, b place) int { return a.Index - b.Index })
	l := layout{Data: s.data, Boats: s.Boats, Began: time.Now()}
	turn, seen := map[int]int{}, map[place]int{}
	for _, p := range places {
		kind := place{Site: p.Site, Station: p.Station}
		turn[p.Index] = seen[kind]
		seen[kind]++
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(turn[a.Index], turn[b.Index]) })
	for _, p := range places {
		if p.Station {
			l.Stations = append(l.Stations, p)
		} else {
			l.Harbours = append(l.Harbours, p)
		}
	}
	return l
}

func (p place) addr() string { return net.JoinHostPort(p.Host, strconv.Itoa(p.Port)) }

// A berth names a boat.
type berth struct{ machine, slot int }

// crew names some boats.
func crew(boats []berth) (names []string) {
	for _, b := range boats {
		names = append(names, peerName(fleet.Boat, b))
	}
	return names
}

// berths lists the boats of some machines: the first of each, then the second, and so on.
func (l *layout) berths(harbours []place) (all []berth) {
	for slot := range l.Boats {
		for _, h := range harbours {
			all = append(all, berth{h.Index, slot})
		}
	}
	return all
}

// cast chooses the boats for large and small calls, and lists the rest. As far as there are
// enough, a large call has a machine to itself, and small calls have none beside them.
func (l *layout) cast(calls, smallCalls int, smallSite string) (large, small, rest []berth) {
	var quiet, busy []place
	for _, h := range slices.Backward(l.Harbours) {
		if len(quiet)*l.Boats < smallCalls && (smallSite == "" || h.Site == smallSite) {
			quiet = append(quiet, h)
		} else {
			busy = append(busy, h)
		}
	}
	small, large = first(l.berths(quiet), smallCalls), first(l.berths(busy), calls)
	rest = slices.Concat(l.berths(busy)[len(large):], l.berths(quiet)[len(small):])
	return large, small, rest
}
