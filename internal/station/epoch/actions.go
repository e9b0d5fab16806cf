package epoch

import (
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// An Action is something that a machine wants done. It is one of the types in this
// file. Those that take time are answered by the event that their comment names.
type Action any

// An Outbox collects the actions of the machines of one station.
type Outbox struct{ actions []Action }

// Do adds an action.
func (o *Outbox) Do(a Action) { o.actions = append(o.actions, a) }

// Take returns the actions so far, in order, and forgets them.
func (o *Outbox) Take() (actions []Action) {
	actions, o.actions = o.actions, nil
	return actions
}

// Streams.
type (
	// Dial opens a stream to a possible sequencer, which may be this station. [Broke] says when it ends, or if it never opens.
	Dial struct{ To member.ID }
	// HangUp ends such a stream. Nothing more is heard of it.
	HangUp struct{ To member.ID }
	// SendUp sends on the stream that was dialled.
	SendUp struct {
		To member.ID
		Up
	}
	// SendDown sends on the stream that a station has opened to this one, if there is one.
	// An Order must first be given its spans of the inline rows that Divide got for the same Flight and stage.
	SendDown struct {
		To     member.ID
		Flight Flight
		Redoes string // for the log: why the work of an order was taken from another station
		Down
	}
	// CheckDisk waits until all that the station has written is on its disk. It is answered by [DiskChecked].
	CheckDisk struct{}
)

// A Flight numbers an epoch, or a vote, within the lead that is working on it.
type Flight uint64

// PartnersFlight is set in the numbers that a station's partner machine gives to its own flights.
const PartnersFlight Flight = 1 << 63

// The leads' and the assembler's actions.
type (
	// Plan picks from the offers the commits that can be applied to Base. It is answered by [Planned].
	// All that the flight writes must be spared by collections until End.
	Plan struct {
		Flight Flight
		Base   history.Root
		Offers []Offer
		// Claimed says that Base is another station's word. The plan then fails unless that root is sealed.
		Claimed bool
		// Sequencer is set if the plan is the partner's.
		Sequencer member.ID
		// Tip, if set, is a root that the epoch's will hold, for Planned.Holds.
		Tip *history.Root
		// Holding, if set, is a root all of whose commits the plan must take too, although no offer may have them.
		Holding *history.Root
		// Thorough allows for reading runs, which it takes to settle a writer that has forked.
		Thorough bool
		// Replay, if set, is a published root. The plan then has no offers, and takes exactly
		// the commits that lead from Base to that root, if any of their segments are lost.
		Replay *history.Root
		// Checkpoints are the roots of which stations have their shares. If Base has lost segments itself, a replay starts from one of these.
		Checkpoints []chunk.Hash
		// Hidden are stations that others can't dial. For a replay, what only these have is lost.
		Hidden []member.ID
	}
	// Divide works out which segments of Base a stage must build. It is answered by [Divided].
	Divide struct {
		Flight Flight
		Stage  Stage
		Base   history.Root
		Plan   history.Plan
		Inputs []*Result // of the stage before
		Sorted []Rows    // the inputs of the documents, if Divided.Needs is wanted
	}
	// Assemble puts a stage's segments in the top tree of From. It is answered by [Assembled].
	// After the documents, that gives a partial root, on which the next epoch may start.
	Assemble struct {
		Flight Flight
		From   history.Root
		Log    chunk.Hash
		Built  prolly.Rebuilt
		// Locations says who has built those, if the epoch is large.
		Locations []Location
		Check     *Check // that must pass first; nil for a partial root
	}
	// Sign has the partner give its word for its side's root. It is answered by [Signed].
	Sign struct {
		Flight    Flight
		Root      history.Root
		Sides     Sides
		Sequencer member.ID
		Stamp     *Stamping
	}
	// Countersign has the sequencer check the partner's half, and complete the seal. It is answered by [Sealed].
	Countersign struct {
		Flight  Flight
		Root    history.Root
		Sides   Sides
		Partner member.ID // zero for an only station, which has no Half
		Stamp   *Stamping
		Half    *Half
	}
	// End says that nothing more will be asked for a flight. Its unanswered actions may be dropped.
	End struct{ Flight Flight }
	// Vote puts a root to the witnesses, and sends them and the askers the nodes
	// that some flights wrote for it. It is answered by [Voted].
	Vote struct {
		Number  Flight
		Root    history.Root
		Flights []Flight
		Askers  []member.ID
		Nonces  []seal.Nonce // of the calls that it answers
		// Locations go to every station with the root, so that readers find its new segments. Later ones override earlier.
		Locations []Location
		// Bases are roots of those flights that will never be published, but that later epochs have started from. Stations
		// must copy their shares of these before that of Root, or a lost builder would take those epochs with it.
		Bases []history.Root
	}
	// Compare finds out how one of the station's heads differs from the sequencer's tip. It is answered by [Compared].
	Compare struct {
		Tip, Head history.Root
		// Weigh asks for Compared.Ahead even if Head holds all of Tip.
		Weigh bool
	}
	// Gather makes a casual call at this station with the commits of Root that Base lacks,
	// and withdraws it if it is told to wait. [Gathered] says when it has ended.
	Gather struct{ Base, Root history.Root }
	// Keep fetches the top tree and log of a backup's base, in case the sequencer dies.
	Keep struct {
		Root history.Root
		From member.ID
	}
)

// Warn is for the log.
type Warn struct {
	Text  string
	Calls int
	Why   string
}

// Overdue is for the log too. It says what has been waited for until a deadline passed, and what is done now.
type Overdue struct{ Text, Awaited string }

// A Check is all that an epoch did, for [settle.Merger.Check].
type Check struct {
	Base               history.Root
	Plan               history.Plan
	Documents, Indexes prolly.Rebuilt
	Sums               settle.Sums
}

// Segments yields the new segments of both stages.
func (c *Check) Segments(yield func(prolly.Subtree) bool) {
	for _, stage := range []*prolly.Rebuilt{&c.Documents, &c.Indexes} {
		for seg := range stage.Segments() {
			if !yield(seg) {
				return
			}
		}
	}
}

// An Attempt numbers a job within the station that is doing it.
type Attempt uint64

// The owner's actions.
type (
	// Fetch begins a job: it gets what the station lacks of the old segments. It is answered by [Fetched].
	// If that says [Late], it is asked for again in the same attempt.
	Fetch struct {
		Attempt Attempt
		Order   *Order
	}
	// Pull adds to a job the rows in its spans, from key From on, of some sources at one holder. It is answered by [Pulled].
	Pull struct {
		Attempt Attempt
		Pull    int
		Holder  member.ID
		Names   []Name
		From    []byte
	}
	// Build does a job, with the rows pulled so far, and stops its other pulls. It is
	// answered by [Built]. Rows that it holds may be pulled until Drop.
	Build struct {
		Attempt Attempt
		Order   *Order
	}
	// Drop stops all work on a job and frees its rows.
	Drop struct{ Attempt Attempt }
)

// The intake's actions.
type (
	// Tell says how a call is doing, whenever that changes.
	Tell struct {
		Again   bool // set by the driver, for an Advanced that is
		Call    uint64
		Place   int    // in the queue of large calls, from 1; 0 if it isn't queuing
		Waiting string // why it is getting nowhere; empty if no such reason is known
	}
	// Advanced says that the work which a call waits for has got somewhere. Nothing else renews its caller's timeout.
	Advanced struct {
		Call  uint64
		Again bool // no further than a try that failed, so the caller is only to let it go on
	}
	// Finish gives a call a root. The call then ends with [Withdraw], or goes on with [Unmet].
	Finish struct {
		Settled
		Answer    *Answer // its Calls are of no concern
		Sequencer member.ID
	}
)
