package epoch

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Sides puts every station on one of two sides, by the start of its id. Whatever it holds, no station is on both.
// With no Second all are on one, as for an only station. The zero value is for a replay, whose hashes are known.
type Sides struct {
	// Number tells apart drawings that are otherwise alike, so that no work of the one counts for the other.
	Number uint64   `cbor:",omitempty"`
	Second []uint32 `cbor:",omitempty"` // ascending
}

func prefixOf(id member.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// NewSides puts some stations on the second side.
func NewSides(number uint64, second []member.ID) Sides {
	s := Sides{Number: number}
	for _, id := range second {
		s.Second = append(s.Second, prefixOf(id))
	}
	slices.Sort(s.Second)
	return s
}

// OnSecond reports which side a station is on.
func (s Sides) OnSecond(id member.ID) bool {
	_, found := slices.BinarySearch(s.Second, prefixOf(id))
	return found
}

// Apart reports whether two stations are on different sides.
func (s Sides) Apart(a, b member.ID) bool { return s.OnSecond(a) != s.OnSecond(b) }

// Equal reports whether two are the same drawing.
func (s Sides) Equal(other Sides) bool {
	return s.Number == other.Number && slices.Equal(s.Second, other.Second)
}

// Hash is what a seal has of them.
func (s Sides) Hash() chunk.Hash {
	text := binary.BigEndian.AppendUint64([]byte("sides\x00"), s.Number)
	for _, prefix := range s.Second {
		text = binary.BigEndian.AppendUint32(text, prefix)
	}
	return chunk.Sum(text)
}

// Within returns the name under which a job's derived rows are held. A lead chooses its jobs' names, so without
// this one could have a station hold false rows under a name that the other side will ask for.
func (s Sides) Within(job Name) Name {
	sides := s.Hash()
	return nameOf(slices.Concat([]byte("derived\x00"), sides[:], job[:]))
}

// An Appointment tells the stations of the sides, and who leads the one that the sequencer is not on.
type Appointment struct {
	Number  uint64 // is new whenever the partner must start afresh
	Sides   Sides
	Partner member.ID `cbor:",omitzero"` // zero while there is none
}

// Join says that a station takes its orders from the partner of an appointment.
type Join struct {
	Appointment uint64
	Jobs        []Job `cbor:",omitempty"` // as in Hello
}

// A Muster is what the sequencer knows of the stations. It leaves out those of which there is nothing to say.
// It only guides the partner's choice among its own side, so a false one costs time.
type Muster []Standing

// A Standing is what a muster says of one station.
type Standing struct {
	_                                   struct{} `cbor:",toarray"`
	Station                             member.ID
	Down, PassedOver, Spared, Suspected bool
	Filling                             bool // it has yet to fetch its share by the present roster
	Slower                              int8 // in SpeedSteps than the usual station
}

// SpeedSteps is how many steps the usual speed has.
const SpeedSteps = 8

// An Assignment gives the partner an epoch, in place of any with the same number. It has nothing that the partner must believe.
type Assignment struct {
	Flight Flight
	// After is the earlier assignment on whose root this one builds, unless that is sealed.
	After   Flight `cbor:",omitempty"`
	Base    history.Root
	Offers  []Offer       `cbor:",omitempty"` // with only the runs to take
	Holding *history.Root `cbor:",omitempty"` // as in Plan
	Log     chunk.Hash    // that the sequencer's plan leads to
	Large   bool          `cbor:",omitempty"`
	// Again says that the side may have done some of the work for another lead.
	Again bool `cbor:",omitempty"`
	// HeldBy names the last roster by which all stations had their shares, unless that is the present one.
	HeldBy Name `cbor:",omitzero"`
	// Stamp is nil for a large epoch, whose own root is never published.
	Stamp *Stamping `cbor:",omitempty"`
}

// A Stamping is the sequencer's part in a root's ancestry summary.
type Stamping struct {
	Seed  uint64          // added by the driver: see package flight
	Holds []history.Stamp `cbor:",omitempty"` // that it knows the root to hold
}

// An Outcome is what the partner says of an assignment.
type Outcome struct {
	Flight  Flight
	Moved   bool     `cbor:",omitempty"`
	Lacks   string   `cbor:",omitempty"` // why its side stands still, if that is for want of old segments
	Half    *Half    `cbor:",omitempty"`
	Failure *Failure `cbor:",omitempty"`
	// These come with Half: the anchors of the segments of which the partner's side has only a part, and
	// where those are of which the sequencer's side may have, or that are on no custodian.
	Partly    [][]byte   `cbor:",omitempty"`
	Locations []Location `cbor:",omitempty"`
	// Builders come with the Half of a large epoch. No other station of that side has built any of its segments.
	Builders []member.ID `cbor:",omitempty"`
	// Account comes when it is asked for, and with a failure of the sums.
	Account *Account `cbor:",omitempty"`
}

// A Half is the partner's part of a seal.
type Half struct {
	Terms     seal.Terms
	Signature []byte
	Salt      uint64 // the partner's counterpart of Stamping.Seed
}

// An Account is who made what on one side. It serves only to guess who is at fault when the sides differ.
type Account struct {
	Root  chunk.Hash       `cbor:",omitzero"` // if it has made one
	Took  [3]settle.Digest // by stage, the sum of the rows that it was given
	Works []Work
}

// A Work is one job of an account.
type Work struct {
	Station member.ID
	Stage   Stage
	// Made has short hashes of each task's anchor and of its new segment, or 0 for one that did not change.
	Made [][2]uint64 `cbor:",omitempty"`
}

// Stations lists those that took part in a stage, or in any if none is given.
func (a Account) Stations(stage ...Stage) (ids []member.ID) {
	for _, w := range a.Works {
		if len(stage) == 0 || w.Stage == stage[0] {
			ids = append(ids, w.Station)
		}
	}
	slices.SortFunc(ids, member.ID.Compare)
	return slices.Compact(ids)
}

// SameAs reports whether two sides were given the same rows, and made the same of them.
func (a Account) SameAs(other Account) bool {
	return a.Root == other.Root && a.Took == other.Took && len(a.Against(other))+len(other.Against(a)) == 0
}

// Against returns the stations that can have caused the first difference from another account, likeliest first.
// If there is none, then it lies with a lead.
func (a Account) Against(other Account) []member.ID {
	made := map[uint64]uint64{}
	for _, w := range other.Works {
		for _, m := range w.Made {
			made[m[0]] = m[1]
		}
	}
	for _, stage := range []Stage{Documents, Indexes} {
		differing := Account{Works: slices.DeleteFunc(slices.Clone(a.Works), func(w Work) bool {
			return w.Stage != stage || !slices.ContainsFunc(w.Made, func(m [2]uint64) bool { return made[m[0]] != m[1] })
		})}
		switch builders := differing.Stations(); {
		case a.Took[stage] != other.Took[stage] && len(builders) == 1:
			return append(slices.DeleteFunc(a.Stations(stage-1), func(id member.ID) bool { return id == builders[0] }), builders...)
		case a.Took[stage] != other.Took[stage]: // one station's fault shows at several builders only if it gave them their rows
			return a.Stations(stage - 1)
		case len(builders) > 0:
			return builders
		}
	}
	return nil
}
