// Package epoch is the vocabulary of the shore: the messages between stations,
// and the actions and events between the state machines and whatever runs them.
//
// An epoch is one batch of commits, applied to a base to make the next root. Its
// work has three stages. Sorting turns runs into rows in key order, and is normally
// done by the station that took the upload. The document stage applies those rows
// to the segments of documents, and derives rows for the indexes. The index stage
// applies those. A job is one station's share of one stage.
//
// Two disjoint [Sides] of stations each do all that, under a lead of their own: the sequencer, and its partner.
//
// Every result is a pure function of its [Name], which is a hash of the inputs. So
// a job may be given to any station, or to two at once, or again after its
// sequencer has died, and nothing needs to agree on who did it.
//
// Package shore says how the machines fit together.
package epoch

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Time is how long a station has been running.
type Time = time.Duration

// A Roster is what the machines need to know of the stations.
type Roster interface {
	// Succession lists the active stations in the order in which they take over as sequencer.
	Succession() []member.ID
	// Order yields them in a key's order: its custodians, and then their stand-ins.
	Order(key []byte) iter.Seq[member.ID]
	// Copies is how many custodians a key has, if there are so many stations.
	Copies() int
	// Groups lists the sets of stations that are some keys' custodians. Each has about as many keys.
	// A model that lists none is worked as one side, like an only station.
	Groups() [][]member.ID
	// SiteOf returns where a station is. Those of one site may be cut off together.
	SiteOf(member.ID) string
}

// A Name stands for an epoch, a job or the rows that a job makes.
type Name [16]byte

func (n Name) String() string { return hex.EncodeToString(n[:4]) }

// IsZero reports whether n names nothing.
func (n Name) IsZero() bool { return n == Name{} }

func nameOf(text []byte) Name {
	sum := sha256.Sum256(text)
	return Name(sum[:len(Name{})])
}

// NameOf names the epoch that leads from one root's commits to those of a log, under some sides.
func NameOf(base history.Root, log [32]byte, sides Sides) Name {
	return sides.Within(nameOf(append(base.Log[:], log[:]...)))
}

// NameOfReplay names one try at a replay. It must find no finished jobs: their segments are what is lost.
// So it goes by the time too, as each sequencer numbers its flights from one.
func NameOfReplay(r Replay, try Flight, now Time) Name {
	return nameOf(fmt.Appendf(slices.Concat(r.Base.Hash[:], r.Root.Hash[:]), "%d %d", try, now))
}

// NameOfRoster names what decides the stations' shares.
func NameOfRoster(r Roster) Name {
	text := []byte{byte(r.Copies())}
	for _, id := range r.Succession() {
		text = wire.AppendBytes(append(text, id[:]...), []byte(r.SiteOf(id)))
	}
	return nameOf(text)
}

// NameOfRuns names the sorted edits of some runs. It goes by their descriptions, and a station holds rows
// under that name only if it has found those true.
func NameOfRuns(runs []history.Info) Name {
	text := []byte("sorted\x00")
	for _, r := range runs {
		text = append(text, r.Essence()...)
	}
	return nameOf(text)
}

// NameOfJob names the building of some of a list's segments in an epoch.
func NameOfJob(epoch Name, list *prolly.TaskList, tasks []int) Name {
	sum := sha256.New()
	sum.Write(epoch[:])
	var text []byte
	var t prolly.Task
	for _, i := range tasks {
		t, _ = list.At(i, t.Old)
		text = wire.AppendBytes(wire.AppendBytes(text[:0], t.Span.Lo), t.Span.Hi)
		for _, old := range t.Old {
			text = append(text, old.Hash[:]...)
		}
		sum.Write(text)
	}
	return Name(sum.Sum(nil))
}

// A Stage is a step of an epoch.
type Stage uint8

const (
	Sort Stage = iota
	Documents
	Indexes
)

func (s Stage) String() string { return [...]string{"sort", "documents", "indexes"}[min(s, Indexes)] }

// Rows is the output of sorting, or of the document stage. Many rows stay where
// they were made, and each job pulls its own spans of them. Few travel inline,
// through the side's lead, which saves that round trip.
type Rows struct {
	Inline [][]byte     `cbor:",omitempty"` // blocks of rows
	Name   Name         `cbor:",omitzero"`  // under which they are held, unless they are inline
	Cover  settle.Cover `cbor:",omitzero"`  // where held rows lie
	Sample [][]byte     `cbor:",omitempty"` // one of their keys in settle.SampleEvery
}

// MaxInline bounds the bytes of all the inline rows that one stage of an epoch takes.
const MaxInline = 32 << 20

// InlineBytes counts those of these rows.
func (r Rows) InlineBytes() (n int) {
	for _, block := range r.Inline {
		n += len(block)
	}
	return n
}

// Held reports whether the rows must be pulled.
func (r Rows) Held() bool { return !r.Name.IsZero() }

// A Source is rows that a station holds.
type Source struct {
	Holder member.ID
	Name   Name
}

// An Offer asks for a fresh root that holds some runs, which are on two disks. It may have none.
// It is one station's word, so each side reads the runs for itself.
type Offer struct {
	Station member.ID      // where the call waits
	Call    uint64         // is never used again by that station, even after a restart
	Runs    []history.Info `cbor:",omitempty"`
	// Chunks is all of the runs, if they are small. Otherwise Held says that the station has their edits sorted.
	Chunks [][]byte `cbor:",omitempty"`
	Held   bool     `cbor:",omitempty"`
	// Proofs let each lead remember what held runs follow on from. Without them it may have to ask.
	Proofs []history.RunProof `cbor:",omitempty"`
	// Sorter is a station on the other side that may have them sorted too.
	Sorter member.ID `cbor:",omitzero"`
	// Nonce is the caller's, for the witnesses to sign over.
	Nonce seal.Nonce `cbor:",omitzero"`
	// Casual says that the root need not be fresh.
	Casual bool `cbor:",omitempty"`
	// WaitsFor lists the stations for want of which the offer was last returned.
	WaitsFor []member.ID `cbor:",omitempty"`
	// Via is the station that relayed the offer, if its own can't reach the sequencer.
	Via member.ID `cbor:",omitzero"`
}

// Reply addresses a message about the offer, by the way that it came.
func (o Offer) Reply(m Down) (to member.ID, _ Down) {
	if o.Via.IsZero() {
		return o.Station, m
	}
	m.For = o.Station
	return o.Via, m
}

// From returns the station on whose stream the offer came.
func (o Offer) From() member.ID {
	to, _ := o.Reply(Down{})
	return to
}

// SentBy returns the offer as it counts if it came on a station's stream, whatever it says of its sender.
func (o Offer) SentBy(id member.ID) Offer {
	if o.Via.IsZero() {
		o.Station = id
	} else {
		o.Via = id
	}
	return o
}

// InlineBytes counts those of its chunks.
func (o Offer) InlineBytes() int {
	bytes := Rows{Inline: o.Chunks}.InlineBytes()
	for _, p := range o.Proofs {
		bytes += p.Bytes()
	}
	return bytes
}

// WithinInline returns the offers without those chunks that would take them past MaxInline.
func WithinInline(offers []Offer) []Offer {
	offers, room := slices.Clone(offers), MaxInline
	for i, o := range offers {
		if o.InlineBytes() > room {
			offers[i].Chunks, offers[i].Proofs = nil, nil
		}
		room -= offers[i].InlineBytes()
	}
	return offers
}

// A Lot is some runs whose edits are sorted together.
type Lot struct {
	Runs    []history.Info
	Sorted  *Result     // inline, if the lead has done that itself
	Holders []member.ID // or else stations that are said to have them sorted
}

// Edits counts the edits of the offer's runs.
func (o Offer) Edits() (n uint64) {
	for _, r := range o.Runs {
		n += r.Edits
	}
	return n
}

// An Input is some rows that a job needs. They keep their name when they are made
// again elsewhere, perhaps in several pieces, which are then its sources.
type Input struct {
	Name    Name
	Sources []Source
}

// An Order gives a job to a station. It is sent again when its sources change.
type Order struct {
	Epoch Name
	Name  Name
	Sides Sides `cbor:",omitzero"`
	// SameSides takes their place on a stream whose last order had them.
	SameSides bool `cbor:",omitempty"`
	// Lead is where the order came from. Its owner fills that in.
	Lead  member.ID `cbor:"-"`
	Stage Stage
	Large bool // the job gives way to those of small epochs
	Hold  bool // its rows must not travel inline
	// InlineShare is the most bytes of its rows that may, as those of all jobs can end up in one order.
	InlineShare int `cbor:",omitempty"`
	// Urgent says that it makes lost segments of a finished epoch again. It then gives way to nothing.
	Urgent bool `cbor:",omitempty"`
	// Partly has the tasks of whose old segments the owner need fetch only what the rows touch, as the other side builds them whole.
	Partly Bits `cbor:",omitempty"`
	// Gaps has tasks whose old segments have no entry in their spans, so that the owner needs none of those.
	Gaps Bits `cbor:",omitempty"`

	Runs []history.Info `cbor:",omitempty"` // to sort

	Tasks  Tasks       `cbor:",omitzero"`
	Inputs Inputs      `cbor:",omitzero"`  // rows to pull
	Inline [][]byte    `cbor:",omitempty"` // rows; filled in as the order is sent
	Down   []member.ID `cbor:",omitempty"` // stations that aren't waited for
	// Locations says where those old segments are that other stations have built, and may not have been copied yet.
	Locations []Location `cbor:",omitempty"`

	Commits *Commits `cbor:",omitempty"` // for documents
}

// Work returns the order's tasks, without the old segments that they take nothing from.
func (o *Order) Work() []prolly.Task {
	if o.Gaps == nil {
		return o.Tasks
	}
	tasks := slices.Clone(o.Tasks)
	for i := range tasks {
		if o.Gaps.Has(i) {
			tasks[i].Old = nil
		}
	}
	return tasks
}

// RowsOf returns the name under which one of the order's sources is held.
func (o *Order) RowsOf(source Name) Name {
	if o.Stage == Indexes {
		return o.Sides.Within(source)
	}
	return source
}

// Failed returns the report that the job has been given up.
func (o *Order) Failed(why string) Up {
	return Up{Report: &Report{Epoch: o.Epoch, Name: o.Name, Failure: &Failure{Why: why}}}
}

// A Location says which station has built the latest segments under some anchors.
type Location struct {
	Station member.ID
	Anchors [][]byte
}

// Commits is what the document stage must know of its epoch.
type Commits struct {
	Plan history.Plan
	PackedPlan
	Base history.Root
	// Partial says that Base has its documents, but its indexes are still being built.
	Partial bool
	// Forked says that some writer has forked, so that the log of Base must be read.
	Forked bool
}

// A PackedPlan is what an order has in place of a plan that is not short.
type PackedPlan struct {
	Compressed []byte `cbor:",omitempty"`
	// Stored names the chunks that hold a long one, which the owner fetches.
	Stored []chunk.Hash `cbor:",omitempty"`
}

// Packed reports whether it stands for a plan.
func (p PackedPlan) Packed() bool { return len(p.Compressed)+len(p.Stored) > 0 }

// A Report is what has become of a job. It has the Result when that is new, and whenever the job is ordered again.
type Report struct {
	Epoch, Name Name
	Result      *Result  `cbor:",omitempty"` // its segments are on the owner's disk
	Failure     *Failure `cbor:",omitempty"` // the owner has given it up
	Moved       bool     `cbor:",omitempty"` // it has got somewhere since the last report
	// Awaits is a source from which the job has yet to get its rows, and Gone says that its holder no longer has them.
	Awaits *Source `cbor:",omitempty"`
	Gone   bool    `cbor:",omitempty"`
	// Lacks says why the job has not got its old segments yet, although it has tried.
	Lacks string `cbor:",omitempty"`
	// Lacked lists those, up to MaxLacked.
	Lacked []chunk.Hash `cbor:",omitempty"`
}

// A Result is what a job has made.
type Result struct {
	Segments       Segments           `cbor:",omitzero"` // one for each task
	Sums           settle.Sums        `cbor:",omitzero"`
	Rows           Rows               `cbor:",omitzero"`
	Anchors        []settle.Anchor    `cbor:",omitempty"` // among sorted edits
	Added, Removed [][]byte           `cbor:",omitempty"` // anchors of the indexes
	Conflicts      []settle.Conflicts `cbor:",omitempty"`
	// Took is how long a large job went on after its last input. It only guides the sharing of later work.
	Took time.Duration `cbor:",omitempty"`
}

// A Failure is why a job, or a whole epoch, can't be done.
type Failure struct {
	Kind FailureKind
	Why  string
	// WaitsFor, for data that is missing, lists stations one of which must come back first.
	WaitsFor []member.ID `cbor:",omitempty"`
	// Lacked, for data that is late, is as in a Report.
	Lacked []chunk.Hash `cbor:"-"`
	// Lone is the station that has failed at one job again and again, if its side had no other to try.
	Lone member.ID `cbor:"-"`
}

// A FailureKind says what would help.
type FailureKind uint8

const (
	Broken  FailureKind = iota // another station may succeed
	Missing                    // no station in reach has some input, so none would
	Early                      // the job must read the indexes of a base that is partial
	Late                       // an old segment has not been found yet, but may be on its way or being made again
	Wrong                      // some station has made or sent something wrong, and it is not known which; in a job's report, its own has
)
