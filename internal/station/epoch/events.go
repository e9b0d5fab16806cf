package epoch

import (
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// An Event is something that has happened to a station. It is one of the types in this file.
type Event any

// TickInterval is how often a station must be told that time has passed.
const TickInterval = 100 * time.Millisecond

// MovedInterval is how often work that keeps moving says so. A caller hears of it within about twice that.
const MovedInterval = 400 * time.Millisecond

// What the station knows.
type (
	// Tick says only that time has passed.
	Tick struct{}
	// RosterChanged gives the roster.
	RosterChanged struct{ Roster Roster }
	// HeadsChanged gives the station's heads, of which there is at least one.
	HeadsChanged struct{ Heads []history.Root }
	// ReadyChanged says whether the station has caught up, and holds its share. At first it has not.
	ReadyChanged struct{ Ready bool }
	// DiskChanged says why the station can't write to its disk, or that it can again, if Why is empty.
	DiskChanged struct{ Why string }
	// ReachChanged lists the stations that don't answer this one's own requests, whether or not they have streams to it.
	ReachChanged struct{ Unreached []member.ID }
	// HoldsChanged gives the latest roots of which the station holds its share.
	HoldsChanged struct {
		Roots []chunk.Hash
		Saved bool // that was found before it started, perhaps by another roster
	}
	// Copying says that the station, whose copies lag, has fetched more of its share.
	Copying struct{}
	// Missed asks for a replay, in place of any earlier one. The action [Replayed] says when it has ended.
	Missed struct{ Replay }
)

// Streams.
type (
	// Opened says that a station has opened a stream to this one, in place of any earlier.
	Opened struct {
		From     member.ID
		Distance time.Duration // the round trip
	}
	// Closed says that such a stream has ended.
	Closed struct {
		From   member.ID
		Silent bool // nothing had come on it for some seconds
	}
	// GotUp is a message on it.
	GotUp struct {
		From member.ID
		Up
	}
	// GotDown is a message on a stream that this station dialled.
	GotDown struct {
		From member.ID
		Down
	}
	// Arriving says that a long message on such a stream is getting on.
	Arriving struct{ From member.ID }
	// Broke says that such a stream has ended, or could not be opened.
	Broke struct{ To member.ID }
	// DiskChecked answers CheckDisk, even if the disk gave an error.
	DiskChecked struct{}
)

// Calls.
type (
	// Submit begins a call.
	Submit struct{ Offer Offer }
	// Withdraw ends one.
	Withdraw struct {
		Call   uint64
		GaveUp bool // even if it has an answer, it has not found that to be good
	}
	// Unmet says that the root of a Finish lacks something that the call needs.
	Unmet struct {
		Call uint64
		Why  string
		// RunsHeld says that it is not the call's runs.
		RunsHeld bool
	}
)

// Answers to the sequencer's and the assembler's actions. Err is empty if all went well.
type (
	// Planned answers Plan.
	Planned struct {
		Flight Flight
		Plan   history.Plan
		PackedPlan
		Log    chunk.Hash // of the root to come
		Forked bool       // some writer in it has forked
		// From is set if the plan starts from another root than the base: the empty one, to recompute everything, or a checkpoint.
		From *history.Root
		// Lots has the runs that it needs of the offers. Unsorted has the rest, as when a fork is repaired.
		Lots     []Lot
		Unsorted []history.Info
		Verdicts []Verdict       // one for each offer
		Holds    []history.Stamp // of Plan.Tip
		// Lost, for a replay, lists in key order the segments to make again. If there are none, the plan is empty.
		Lost []prolly.Subtree
		// TopLost says instead that nodes of its top tree are lost, so that the whole root must be made again.
		TopLost bool
		Err     string
	}
	// Divided answers Divide.
	Divided struct {
		Flight  Flight
		Stage   Stage
		Tasks   prolly.TaskList
		Weights []int  // of each task: TaskRows, and about how many rows it has
		Mains   []Main // of each task, if any input has a sample
		Touches []Bits // of each input that is held: the tasks for which it may have rows
		Gaps    Bits   // some of the tasks whose old segments have no entry in their spans
		Needs   []Bits // of each of Divide.Sorted that is inline: the tasks that have inline rows of its records
		Err     string
	}
	// Assembled answers Assemble.
	Assembled struct {
		Flight Flight
		Root   history.Root
		Err    string
		Wrong  bool // Err is that the sums disagree
	}
	// Signed answers Sign.
	Signed struct {
		Flight Flight
		Half   Half
	}
	// Sealed answers Countersign.
	Sealed struct {
		Flight Flight
		Err    string
	}
	// Stalled says that a Plan, Divide or Assemble is waiting for other stations, or no longer is.
	Stalled struct {
		Flight Flight
		Waits  bool
	}
	// Voted answers Vote.
	Voted struct {
		Number  Flight
		Seal    seal.Seal
		Proofs  map[seal.Nonce]seal.Freshness // if it is fresh
		Safe    bool                          // the root and its log are on two stations
		Fresh   bool
		Hopeful bool // most witnesses answered, so another vote may find a root fresh
	}
	// Compared answers Compare, with about how many edits each root has that the other lacks.
	// A count is 0 only if it is proved that there are none.
	Compared struct {
		Tip, Head history.Root
		Ahead     uint64 // in the head
		Behind    uint64 // in the tip
		Err       string
	}
	// Gathered answers Gather, whether or not its commits were settled.
	Gathered struct{ Root history.Root }
)

// TaskRows is what a task costs apart from its rows, in rows.
const TaskRows = 100

// A Verdict is what a plan makes of one offer.
type Verdict struct {
	Held   []history.Info // those of its runs that the root to come holds
	Used   bool           // the plan needs its rows
	PutOff bool           // only a thorough plan can tell
	Why    string         // some of its runs are left out
}

// SetLots fills in Lots from the verdicts. sorted returns the inline rows of an offer that has its chunks, or nil if they are too many.
func (p *Planned) SetLots(offers []Offer, sorted func(offer int) *Result) {
	for i, o := range offers {
		switch {
		case !p.Verdicts[i].Used:
		case o.Held:
			p.Lots = append(p.Lots, Lot{Runs: o.Runs, Holders: []member.ID{o.Station, o.Sorter}})
		case len(o.Chunks) > 0:
			p.Lots = append(p.Lots, Lot{Runs: o.Runs, Sorted: sorted(i)})
		default:
			p.Unsorted = append(p.Unsorted, p.Verdicts[i].Held...)
		}
	}
}

// Commits returns what the documents must know of a plan that was made on some base.
func (p *Planned) Commits(base history.Root, partial bool) Commits {
	if p.From != nil {
		base, partial = *p.From, false
	}
	return Commits{Plan: p.Plan, PackedPlan: p.PackedPlan, Base: base, Partial: partial, Forked: p.Forked}
}

// Bits is a set of small numbers.
type Bits []uint64

// NewBits returns an empty set with room for the numbers below n.
func NewBits(n int) Bits { return make(Bits, (n+63)/64) }

// AllBits returns the set of all numbers below n.
func AllBits(n int) Bits {
	b := NewBits(n)
	for i := range b {
		b[i] = 1<<min(n-64*i, 64) - 1
	}
	return b
}

// Set adds i.
func (b Bits) Set(i int) { b[i/64] |= 1 << (i % 64) }

// Has reports whether i was added.
func (b Bits) Has(i int) bool { return i/64 < len(b) && b[i/64]&(1<<(i%64)) != 0 }

// Answers to the owner's actions.
type (
	// Fetched answers Fetch.
	Fetched struct {
		Attempt Attempt
		Failure *Failure
	}
	// Pulled answers Pull.
	Pulled struct {
		Attempt Attempt
		Pull    int
		Done    bool
		Reached []byte // if not, all rows below this key have been added
		Gone    Name   // if the holder says that it doesn't have these rows
	}
	// Built answers Build once the job's segments are on this station's disk.
	Built struct {
		Attempt Attempt
		Result  *Result
		Failure *Failure
	}
	// Moved says that one of a job's actions has got somewhere. Once in MovedInterval is often enough.
	Moved struct{ Attempt Attempt }
)

// A Main is the input that has the most of a task's rows, and about how many.
type Main struct{ Input, Rows int }
