package exchange

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
)

// The messages of a port call. Package boat has the caller, and package station the callee.
//
// The boat sends a Hello and, without waiting, a Piece for each chunk of each
// run. The station sends Notices: first what it holds already, last the Result.
var (
	SyncMethod = link.Method{Name: "sync", Least: member.Reader, MaxConcurrent: 4, MaxBytes: 1 << 40}
	JoinMethod = link.Method{Name: "join", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 1 << 10}
)

// NewsMethod takes a NewsRequest, and is answered once the caller has reason to sync.
var NewsMethod = link.Method{Name: "news", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 1 << 20, Parked: true}

// A NewsRequest says what a boat has.
type NewsRequest struct {
	Base   history.Root
	Roster chunk.Hash
	Kept   []index.Selection `cbor:",omitempty"`
}

// LargeUpload is the edits from which an upload gives way to small ones.
const LargeUpload = 16 << 10

// RelayedTo is how many of a run's custodians get it during a large upload. They are the first in its order, and
// the others fetch it once it has settled. One would do for the hand-over, but the call would then wait for a slow one.
const RelayedTo = 2

// LeastSentOn is the edits for which a move to another station is worth its round trips.
const LeastSentOn = 2 * LargeUpload

// HeavyBytes is the most that a boat uploads out of turn.
const HeavyBytes = 512 << 10

// VentureBytes is what a call that may have to wait or move uploads before it hears. A new connection carries about
// half as much in its first round trip, so that costs it no time.
const VentureBytes = 24 << 10

// Alternatives lists the first few stations to which one may send a boat on. Those of its own site come first, as they
// answer soonest and are as near to the boat. Each boat draws its own order. The roster's would not do: it goes on by age,
// and so favours those of a site that joined just after many of others.
func Alternatives(roster *member.Roster, boat, station member.ID, most int, unfit func(member.ID) bool) []member.ID {
	here, _ := roster.Station(station)
	lot := func(e member.Entry) member.KeyHash { return member.HashKey(slices.Concat(boat[:], e.ID[:])) }
	var near, far []member.ID
	for _, entry := range slices.SortedFunc(slices.Values(roster.Stations()), func(a, b member.Entry) int { return cmp.Compare(lot(a), lot(b)) }) {
		switch {
		case entry.ID == station || unfit(entry.ID):
		case entry.Site == here.Site:
			near = append(near, entry.ID)
		default:
			far = append(far, entry.ID)
		}
	}
	return append(near, far...)[:min(len(near)+len(far), most)]
}

// Hello opens a port call.
type Hello struct {
	Bases   []chunk.Hash // settled roots that the result must contain
	Runs    []Listed     // in the order in which they follow
	Carried []chunk.Hash `cbor:",omitempty"` // those of the runs that are not in its head
	Edits   int64        // in those runs
	Roster  chunk.Hash   // digest
	// Nonce is what the witnesses must sign over, if the root is to be fresh.
	Nonce seal.Nonce `cbor:",omitzero"`
	// LacksSeal asks for the root's seal even if that is one of Bases.
	LacksSeal bool `cbor:",omitempty"`
	// WantsClock asks for Result.Clock.
	WantsClock bool `cbor:",omitempty"`
	// Casual says that, if there are no runs, any recent root will do.
	Casual bool `cbor:",omitempty"`
	// Quick asks for the station's head as soon as the runs are handed over, in a Result that is Early.
	Quick bool `cbor:",omitempty"`
	// Unpadded asks for no padding, as no query will follow on this connection, or the boat counts its bytes.
	Unpadded bool `cbor:",omitempty"`
	// Prefetch asks for the station's head in the first Notice, and for no padding: the boat will fetch a query's data during the call.
	Prefetch bool `cbor:",omitempty"`
	// Fetches is what it will fetch, if it knows. The new top nodes of that come before the Result, which saves a round trip.
	Fetches *index.Selection `cbor:",omitempty"`
	// Movable says that the call is large and the user has named no station, so that it may be sent on.
	Movable bool `cbor:",omitempty"`
	// Heavy says that the upload has over HeavyBytes, and so waits for its turn, which Held announces.
	Heavy bool `cbor:",omitempty"`
	// Leaves says that the boat won't wait beyond the hand-over, and that its link is too slow to waste what would follow.
	Leaves bool `cbor:",omitempty"`
	// LogRoom, unless it is 0, is the most bytes to send as patches of the log.
	LogRoom int64 `cbor:",omitempty"`
	// Stations is how many stations the boat's roster has ever listed. A station that knows of fewer ends the call.
	Stations int
}

// Listed names a run, and its last commit.
type Listed struct {
	_    struct{} `cbor:",toarray"`
	Hash chunk.Hash
	Tip  history.Tip
}

// A Piece is a run's chunk, or one of its blocks, which follow it in order.
type Piece struct {
	Data    []byte `cbor:"1,keyasint,omitempty"` // empty if the station holds it
	Settled bool   `cbor:"2,keyasint,omitempty"` // stands for a whole run that the station says is settled
	// Size is, in place of Data, that of a long chunk. Its bytes follow raw, but for the start that the station Has.
	Size int            `cbor:"3,keyasint,omitempty"`
	Has  partial.Prefix `cbor:"4,keyasint,omitzero"`
}

// LongPiece is the size from which a chunk goes raw, so that the station can keep a part of it.
const LongPiece = 4 * partial.Least

// Begun is a chunk of which the station has the start.
type Begun struct {
	_      struct{} `cbor:",toarray"`
	Chunk  chunk.Hash
	Prefix partial.Prefix
}

// A Notice is something that the station has to say.
type Notice struct {
	Held       *Held         `cbor:"1,keyasint,omitempty"`
	Top        [][]byte      `cbor:"2,keyasint,omitempty"` // nodes of the newest top tree that the boat lacks
	HandedOver bool          `cbor:"3,keyasint,omitempty"` // the runs are on two stations
	Working    bool          `cbor:"4,keyasint,omitempty"` // the call is getting somewhere
	Waiting    string        `cbor:"5,keyasint,omitempty"` // or else, for what
	Result     *Result       `cbor:"6,keyasint,omitempty"`
	Padding    []byte        `cbor:"7,keyasint,omitempty"`  // opens the downlink for the query to come
	Place      int           `cbor:"8,keyasint,omitempty"`  // in the shore's queue, from 1, while the call waits its turn
	Head       *history.Root `cbor:"9,keyasint,omitempty"`  // the station's, for a boat that prefetches
	Roster     []byte        `cbor:"10,keyasint,omitempty"` // under which the station begins the call
	Steps      int64         `cbor:"11,keyasint,omitempty"` // with Working, the pieces that this attempt has taken and checked
	Lost       bool          `cbor:"12,keyasint,omitempty"` // every station has answered that it lacks commits of the call's bases
	Doubtful   bool          `cbor:"16,keyasint,omitempty"` // with Working, that work may well come to nothing
	Again      bool          `cbor:"17,keyasint,omitempty"` // the shore is doing again what a failed epoch had done
	Slow       bool          `cbor:"19,keyasint,omitempty"` // the station is benched, so any other would serve the call sooner
	// Log has changes to the log of the call's first base, after those of earlier notices. They lead to the newest log.
	Log []byte `cbor:"20,keyasint,omitempty"`
	// Lacks is, with Lost, all the commits of those bases that the station's head lacks.
	Lacks []history.Stretch `cbor:"13,keyasint,omitempty"`
	// Elsewhere is, in place of Held, a station that has less to do and has a place for the call. It ends the attempt.
	Elsewhere *member.ID `cbor:"15,keyasint,omitempty"`
}

// Held is what need not be sent.
type Held struct {
	Chunks  []chunk.Hash `cbor:"1,keyasint,omitempty"`
	Begun   []Begun      `cbor:"3,keyasint,omitempty"`
	Settled []chunk.Hash `cbor:"2,keyasint,omitempty"` // runs, also those that an earlier call is having settled at this station
}

// Result ends a port call, or answers a join.
type Result struct {
	Root      history.Root
	Seal      seal.Seal      `cbor:",omitzero"` // unless the caller has the root
	Fresh     bool           `cbor:",omitempty"`
	Freshness seal.Freshness `cbor:",omitzero"` // which proves that
	// Early answers a Quick call. The root holds the call's bases, and may lack its runs, which settle by themselves.
	Early bool `cbor:",omitempty"`
	// Stale says that the station isn't following the others, which may be settling without it.
	Stale bool `cbor:",omitempty"`
	// Clock is the station's, in Unix seconds, if the call has asked for it.
	Clock int64 `cbor:",omitempty"`
	// Suspects is, if Listed, all the records in which the call's commits may have a conflict at the root.
	Suspects []string  `cbor:",omitempty"`
	Listed   bool      `cbor:",omitempty"`
	Refused  []Refusal `cbor:",omitempty"`
	Roster   []byte    `cbor:",omitempty"` // if the boat's differs
	// Edited is, unless Listed, the range of the ids of all the call's edits, if the station has seen them all.
	Edited IDRange `cbor:",omitzero"`
	// Deferred lists writers with carried commits that were not taken over,
	// as what they build on is not to be had. The boat carries them on.
	Deferred []record.Writer `cbor:",omitempty"`
	// Proof answers a join: see JoinProof.
	Proof []byte `cbor:",omitempty"`
}

// An IDRange is the least and the greatest of some ids. The zero value is of none.
type IDRange struct{ Least, Greatest []byte }

// Add widens the range to have an id, unless that is empty.
func (r *IDRange) Add(id []byte) {
	if len(id) > 0 && (len(r.Least) == 0 || bytes.Compare(id, r.Least) < 0) {
		r.Least = append(r.Least[:0], id...)
	}
	if bytes.Compare(id, r.Greatest) > 0 {
		r.Greatest = append(r.Greatest[:0], id...)
	}
}

// LeftOut returns the writers that are refused or deferred.
func (r Result) LeftOut() map[record.Writer]bool {
	left := map[record.Writer]bool{}
	for _, refusal := range r.Refused {
		left[refusal.Writer] = true
	}
	for _, w := range r.Deferred {
		left[w] = true
	}
	return left
}

// A Refusal says why a writer's commits will never settle.
type Refusal struct {
	Writer record.Writer
	Reason string
}

// Author returns the member who signed a run, if that is one who may write.
func Author(atlas member.ID, run *history.Run) (member.Member, error) {
	author, err := member.Verify(atlas, run.Credential)
	if err != nil || author.ID != run.Author || author.Role < member.Boat {
		return author, op.BadInput("the commits of writer %s are not signed by a boat or station of this atlas", run.Writer())
	}
	if history.Recomputes(run.Writer()) && author.Role != member.Station {
		return author, op.BadInput("writer %s asks for the root to be recomputed, which only a station may", run.Writer())
	}
	return author, nil
}
