package share

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// An Action is a Task, a Cancel, a Holds or a Complaint.
type Action any

// A Cancel has a task end as soon as it can.
type Cancel struct{ ID int }

// Holds moves the station's checkpoint.
type Holds struct{ Heads []chunk.Hash }

// A Complaint is for the log. The zero value says that the last one is over.
type Complaint struct {
	Failures int
	Err      error
}

// A Step is a kind of task. Unless it says otherwise, its result has the task's shares, each less what has been marked.
type Step int

// The steps.
const (
	// Diff lists what the station must copy of the segments that each root has and its base lacks.
	Diff Step = iota + 1
	// Copy gets those from their builders, or else from their custodians. Its result has no shares.
	Copy
	// Rescue is a Copy, at once, of those whose builders are lost. It leaves the others out of its result.
	Rescue

	// List walks the roots' trees, which it fetches from the likely holders. It fills in all of a share but its base.
	List
	// Fetch asks the likely holders for the segments' nodes.
	Fetch
	// Survey gives up the roots that most witnesses have collected, and asks all stations after the segments of the rest.
	Survey
	// Replay has one root made again from a recent one. It fails if that brings nothing. Its result has no shares.
	Replay
	// Search looks for nodes on every station and boat.
	Search

	// Remake is a Replay from the newest root that is held. One that is far behind needs evidence of the loss.
	Remake
	// Rebuild makes a root's segments from all its commits. It needs such evidence too.
	Rebuild

	// Audit takes the marks from the segments that lack a node.
	Audit
	// Runs fetches the share of the runs that Head has beyond Base, or beyond the saved mark if that is zero.
	Runs
	// Inventory asks the record keepers which roots there are. Each that is news goes to [Machine.Named].
	Inventory
	// Retained returns all the retained roots.
	Retained
	// Logs fetches the logs of the collected roots that are queued.
	Logs

	steps
	// done is the stage of a root that is not being copied, and resting the step of one between two tries.
	done, resting Step = 0, 0
)

var stepNames = [steps]string{"rest", "diff", "copy", "rescue", "list", "fetch", "survey", "replay", "search", "remake", "rebuild",
	"audit", "runs", "inventory", "retained", "logs"}

func (s Step) String() string { return stepNames[s] }

// A Task is some I/O, whose result goes to [Machine.Ended].
type Task struct {
	ID     int
	Step   Step
	Shares []Share
	// Round changes whenever what an earlier List has found may no longer be so.
	Round int
	// Young says that calls may be waiting for the roots.
	Young bool

	// A Copy gives way to calls until GiveWay, unless that is 0. Base is the last root that was copied.
	GiveWay    epoch.Time
	Base, Head history.Root
	// Missing is for how long the root of a Remake or a Rebuild has been searched for in vain.
	Missing time.Duration
	// Doubt says how much Runs and Logs must check, and is nil if only what is new.
	Doubt *Doubt
	// Urgency is an Inventory's.
	Urgency Urgency
	// Stuck tells a chore that part of a head can't be found.
	Stuck bool
}

// A Share is what the station lacks of one root.
type Share struct {
	Root     history.Root     // only its hash is known of an older one that has not been listed
	Base     history.Root     // that was learned before it, if it is new
	Segments []prolly.Subtree // in key order
	TopLost  bool             // so is part of its top tree or its log
	Age      Age
	// Unpublished says that the root is only a base of an epoch in flight, and may be nowhere.
	Unpublished bool

	More  bool // the listing was cut short, at a bound on its memory
	AllOf bool // the next has no such bound
	Gone  bool // the root has been collected
	Lost  int  // of the segments, how many a Survey has found on no station
	Late  bool // some source of the last Fetch may yet answer
	Err   error
}

func (sh Share) lacks() bool { return len(sh.Segments) > 0 || sh.TopLost }

// ByAnchor orders segments by their keys.
func ByAnchor(a, b prolly.Subtree) int { return bytes.Compare(a.Anchor, b.Anchor) }

// An Age places a root among the others.
type Age struct {
	Time  int64 // in whole seconds
	Stamp history.Stamp
}

// Compare orders roots as they were published, as far as that is known.
func (a Age) Compare(b Age) int {
	if a.Stamp.Line == b.Stamp.Line && a.Stamp.N > 0 {
		return cmp.Compare(a.Stamp.N, b.Stamp.N)
	}
	return cmp.Compare(a.Time, b.Time)
}

// A Result is what came of a task.
type Result struct {
	Shares []Share
	Roots  []chunk.Hash // of Retained
	Again  bool         // an Inventory has had roots to tell others of, so another must follow
	Err    error
}

// ErrTooSoon ends a Remake or a Rebuild that lacks the evidence.
var ErrTooSoon = errors.New("a station may yet turn out to have it")
