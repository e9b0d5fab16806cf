package epoch

import (
	"time"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Each station has one stream to the sequencer, and one to each station that might
// take its place. A stream delivers messages in order until it breaks. What was
// under way then is sent again on the next one, so any message may come twice.

// Up is a message to a sequencer. It has one field set, apart from HoldsBy.
type Up struct {
	Hello     *Hello       `cbor:"1,keyasint,omitempty"`
	Ready     *bool        `cbor:"2,keyasint,omitempty"` // a change in Hello.Ready
	Offer     *Offer       `cbor:"3,keyasint,omitempty"`
	Report    *Report      `cbor:"4,keyasint,omitempty"`
	Disk      *string      `cbor:"5,keyasint,omitempty"` // a change in Hello.Disk
	Copying   bool         `cbor:"6,keyasint,omitempty"` // the station has got on with fetching its share
	Misses    *[]member.ID `cbor:"7,keyasint,omitempty"` // a change in Hello.Misses
	Conveying bool         `cbor:"8,keyasint,omitempty"` // a long message between the two, either way, is getting on
	HoldsBy   Name         `cbor:"19,keyasint,omitzero"` // goes with Holds, as in Hello
	Pulse     *Pulse       `cbor:"9,keyasint,omitempty"`
	Holds     []chunk.Hash `cbor:"10,keyasint,omitempty"` // a change in Hello.Holds
	Replay    *Replay      `cbor:"11,keyasint,omitempty"`
	Upload    *Upload      `cbor:"12,keyasint,omitempty"`
	Outcome   *Outcome     `cbor:"13,keyasint,omitempty"` // from the partner
	Join      *Join        `cbor:"14,keyasint,omitempty"` // to the partner, which gets reports too
	Deposal   *Deposal     `cbor:"30,keyasint,omitempty"` // to any station
}

// A Deposal says that a station has kept a call waiting for too long, and should rank last for a while.
type Deposal struct {
	Station member.ID
	Left    time.Duration
	Number  uint64 `cbor:",omitempty"` // is higher for a later one
}

// Routine reports whether the message may wait for the next pulse.
func (u Up) Routine() bool { return u.Copying || u.Holds != nil || u.Upload != nil }

// An Upload is a large call that its station is still taking. It is also the event that has the sequencer told.
// That is done every UploadInterval for as long as it gets on, and never after its offer.
type Upload struct {
	Number uint64 // among those of its station
	Edits  uint64
	Left   time.Duration // until it ends, at its pace so far
}

// UploadInterval is how often the sequencer hears of an upload.
const UploadInterval = 500 * time.Millisecond

// Hello says that a station follows this sequencer from now on.
type Hello struct {
	Ready  bool    // it has caught up since it started, and so may own segments
	Disk   string  `cbor:",omitempty"` // why it can't write, if it can't
	Jobs   []Job   `cbor:",omitempty"` // that it has from an earlier sequencer, or an earlier stream
	Backup *Backup `cbor:",omitempty"`
	// Uncopied is the published epochs that the station has been told of as a standby, oldest first.
	Uncopied []Uncopied `cbor:",omitempty"`
	// Holds is the latest roots of which the station has its whole share.
	Holds []chunk.Hash `cbor:",omitempty"`
	// HoldsBy names the roster by which that was its share. If it is zero, that is the sequencer's.
	HoldsBy Name `cbor:",omitzero"`
	// Misses is the stations that don't answer this one, or the first MaxMisses of them.
	Misses []member.ID `cbor:",omitempty"`
	// Bench is the last that the station was told of.
	Bench Bench `cbor:",omitempty"`
}

// Replay asks for those segments of Root to be made again that no station in reach has, and that are not in Base.
// Root holds all the commits of Base, and the station that asks has its share of Base.
type Replay struct{ Base, Root history.Root }

// Replayed answers a Replay. Unless Err is set, each of those segments is now on some station.
type Replayed struct {
	Root chunk.Hash
	Err  string `cbor:",omitempty"`
}

// A Job describes work that a station has done or is doing.
type Job struct {
	Epoch, Name Name
	Anchors     [][]byte // of its tasks
}

// Cancel says that a job may go unless it is finished, as another station has done its work.
type Cancel struct{ Epoch, Name Name }

// A Backup is the large epochs that a sequencer has in flight. With it, the next
// sequencer makes the same epochs, and finds their finished jobs by name.
type Backup struct {
	Base   history.Root // of the first
	Sides  Sides        `cbor:",omitzero"`
	Epochs []Batch
}

// A Batch is the offers of one epoch.
type Batch struct {
	Name    Name
	Offers  []Offer
	Carried []Offer `cbor:",omitempty"` // that the other lane has settled already
	// Holding is as in Plan.
	Holding *history.Root `cbor:",omitempty"`
}

// Uncopied is an epoch that has been published. A standby keeps it until it is released. If segments
// of it are lost along with the sequencer, the next one finds its other jobs by name, and need not replay it in full.
type Uncopied struct {
	Name   Name
	Base   history.Root
	Sides  Sides `cbor:",omitzero"`
	Offers []Offer
	Large  bool `cbor:",omitempty"`
	// Minor says that it is neither large nor a rebase, so that a replay of it costs only round trips.
	Minor    bool        `cbor:",omitempty"`
	Builders []member.ID `cbor:",omitempty"`
	// Twinned says that the side which those are not on has all its segments too.
	Twinned bool `cbor:",omitempty"`
}

// MaxUncopied is how many of them a standby keeps. It drops minor ones first, and then the oldest. Those are replayed if need be.
const MaxUncopied = 16

// Down is a message from a station that is, or might become, the sequencer. It has one field set, apart from Seal and For.
type Down struct {
	Heartbeat   *Heartbeat   `cbor:"1,keyasint,omitempty"`
	Live        *[]Name      `cbor:"2,keyasint,omitempty"` // answers Hello: the jobs of all other epochs may go
	Order       *Order       `cbor:"3,keyasint,omitempty"`
	Release     *Name        `cbor:"4,keyasint,omitempty"` // the jobs of this epoch may go
	Backup      *Backup      `cbor:"5,keyasint,omitempty"`
	Queue       *Queue       `cbor:"6,keyasint,omitempty"`
	Returned    *Returned    `cbor:"7,keyasint,omitempty"`
	Answer      *Answer      `cbor:"8,keyasint,omitempty"`
	Moved       *Lanes       `cbor:"9,keyasint,omitempty"` // that have got somewhere since the last such message
	Replayed    *Replayed    `cbor:"10,keyasint,omitempty"`
	Lag         *Lag         `cbor:"11,keyasint,omitempty"`
	Uncopied    *Uncopied    `cbor:"12,keyasint,omitempty"`
	Appointment *Appointment `cbor:"13,keyasint,omitempty"`
	// These go to the partner. It sends orders and releases itself.
	Muster     *Muster     `cbor:"14,keyasint,omitempty"`
	Assignment *Assignment `cbor:"15,keyasint,omitempty"`
	Dismiss    *Flight     `cbor:"16,keyasint,omitempty"` // this assignment is over
	Explain    *Flight     `cbor:"17,keyasint,omitempty"` // asks for its account
	Bench      *Bench      `cbor:"19,keyasint,omitempty"` // in place of the last
	// Remaking tells the partner that lost segments are being made again, and that this has got somewhere.
	Remaking bool `cbor:"32,keyasint,omitempty"`
	// Held says that large calls wait for nothing but the copies.
	Held *Held `cbor:"41,keyasint,omitempty"`
	// Cancel comes from either lead.
	Cancel *Cancel `cbor:"31,keyasint,omitempty"`
	// Seal goes with a message that names a base. The driver adds it, and takes it in.
	Seal seal.Seal `cbor:"18,keyasint,omitzero"`
	// For is the station to pass the message on to, if it is about an offer that was relayed.
	For member.ID `cbor:"20,keyasint,omitzero"`
}

// Base returns the root that the message's receiver may have to build on, and must first know to be sealed.
func (d Down) Base() (root history.Root, ok bool) {
	switch {
	case d.Assignment != nil:
		return d.Assignment.Base, d.Assignment.After == 0
	case d.Backup != nil:
		return d.Backup.Base, len(d.Backup.Epochs) > 0
	case d.Uncopied != nil:
		return d.Uncopied.Base, !d.Uncopied.Minor
	}
	return root, false
}

// Routine reports whether the message may wait until its receiver's next pulse has come.
func (d Down) Routine() bool {
	return d.Moved != nil || d.Release != nil || d.Lag != nil || d.Queue != nil
}

// A Heartbeat comes first, whenever it changes, and every HeartbeatInterval while the sender's disk works.
type Heartbeat struct {
	// Sequencer is the sender if it leads, or else the one to which it has a stream, if any.
	Sequencer member.ID `cbor:",omitzero"`
	// Firm says that most stations follow that sequencer, and that it is not handing back the lead.
	Firm bool `cbor:",omitempty"`
	// Unfit says that the sender can't write to its disk, is benched or is deposed, and so leads only if no other station can.
	Unfit bool `cbor:",omitempty"`
	// Term changes when the sender has forgotten, or may have lost, the hello and the offers that it was sent.
	Term uint64
	// Deposal is the one that the sender goes by, if any.
	Deposal Deposal `cbor:",omitzero"`
	// Small and Large are what the sender has in hand as the partner of Sequencer. A change in them waits for the next interval.
	Small, Large InHand `cbor:",omitzero"`
}

// InHand is an epoch that a partner's side is building, or has lately built.
type InHand struct {
	Try   Flight // is new whenever the side begins again
	Calls int
}

// HeartbeatInterval is how often a station checks its disk, while any has a stream to it.
const HeartbeatInterval = time.Second

// Lag is the age of the oldest published root that is not yet wholly on two disks. It is also an action, which shows it.
type Lag time.Duration

// Held is repeated every HeldInterval while large calls wait for the copies. It is also the action that tells the copier.
type Held struct{}

// HeldInterval is the time between two.
const HeldInterval = 3 * time.Second

// Queue tells a station that the sequencer is getting somewhere, or why its large lane is not. Large offers are
// numbered as they arrive, so a call's place is its ticket less those served.
type Queue struct {
	Served uint64
	Call   uint64 `cbor:",omitempty"` // that has just been given a ticket
	Ticket uint64 `cbor:",omitempty"`
	Stuck  string `cbor:",omitempty"` // holds until the next Queue
}

// Lanes is a set of the sequencer's lanes.
type Lanes struct {
	Small, Large bool
	// These have only done again what a failed epoch had done.
	SmallAgain, LargeAgain bool `cbor:",omitempty"`
}

// Returned gives back an offer that can't be settled now. The sequencer has forgotten it.
type Returned struct {
	Call     uint64
	Why      string
	WaitsFor []member.ID `cbor:",omitempty"`
}

// An Answer is a root that was put to the vote after the sequencer had taken
// the calls' offers. Their station must check that it holds all that they need.
type Answer struct {
	Root  history.Root
	Seal  seal.Seal `cbor:",omitzero"`
	Fresh bool
	// Spreading says that the root is new, and its nodes are on their way to every station.
	Spreading bool
	Calls     []Settled
}

// SpreadTime is how long a station waits for more of a new root before it fetches that.
const SpreadTime = 3 * time.Second

// Settled is one call of an Answer.
type Settled struct {
	Call      uint64
	Conflicts []settle.Conflicts `cbor:",omitempty"`
	// Counted says that Conflicts has those of the epoch that brought in all the call's commits, and of every later one up to the root.
	Counted bool `cbor:",omitempty"`
	// Freshness proves to the caller that the root is fresh, if it is.
	Freshness seal.Freshness `cbor:",omitzero"`
}

// PassedOver is a station that gets no work, although it follows the sequencer.
type PassedOver struct {
	Station member.ID
	Why     string
}
