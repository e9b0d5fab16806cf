package epoch

import (
	"time"

	"tidewater/internal/net/member"
)

// PulseInterval is how often a station measures itself.
const PulseInterval = 500 * time.Millisecond

// A Pulse is what a station has measured of itself since the last one. It is also the event that says so.
type Pulse struct {
	_ struct{} `cbor:",toarray"`
	// Speed is how fast one of its threads computes when it wants to, in a unit that all stations share.
	Speed uint32
	// Flush is how much longer its slowest flush has taken than its bytes explain. It is 0 only if there was none.
	Flush time.Duration
	// Sent and Received are the bytes a second that have crossed its link.
	Sent, Received uint32
	// Backlogs lists the largest, up to MaxBacklogs.
	Backlogs []Backlog
}

// A Backlog is the bytes that were sent to a station before the last pulse, and have not arrived.
type Backlog struct {
	_     struct{} `cbor:",toarray"`
	To    member.ID
	Bytes uint32
}

// MaxBacklogs bounds those of a pulse, which the sequencer goes through at each tick.
const MaxBacklogs = 16

// A Slowness is why a station is benched. The zero value says that it is not.
type Slowness uint8

const (
	Silent Slowness = iota + 1
	ThinLink
	SlowProcessor
	SlowDisk
	Outvoted // it is not slow, but as sequencer it has made other roots than the other side, whoever else took part
)

// OutOfReach reports whether it takes longer to fetch what such a station has made than to make it again.
func (s Slowness) OutOfReach() bool { return s == Silent || s == ThinLink }

func (s Slowness) String() string {
	return [...]string{"it is not slow", "it has been silent", "its link is far slower than the others'",
		"its processor is far slower than the others'", "its disk is far slower than the others'",
		"its work differs from that of two others; check its memory and disk, or retire it"}[min(s, Outvoted)]
}

// A Bench lists the stations that nobody should wait for, although they are up. It is also the action that says so.
type Bench []Benched

// Benched is one of those.
type Benched struct {
	Station member.ID
	Why     Slowness
}

// Of returns why a station is on the bench, if it is.
func (b Bench) Of(id member.ID) Slowness {
	for _, one := range b {
		if one.Station == id {
			return one.Why
		}
	}
	return 0
}
