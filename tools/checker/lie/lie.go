// Package lie decides when the checker's lying station lies, and counts each time that it does.
// Only the build that the checker makes for that station imports it. The product does not.
package lie

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A Kind is a role, and how the station lies in it.
type Kind string

// These spoil the station's share of an epoch. The sums agree with all but Segments.
const (
	SortedRows  Kind = "sorted-rows"  // edits that their run doesn't have
	Documents   Kind = "documents"    // records that their edits don't lead to
	DerivedRows Kind = "derived-rows" // index rows that their records don't imply
	Segments    Kind = "segments"     // entries that change after they were summed
)

// These are told as either lead.
const (
	Assembly    Kind = "assembly"    // a root with the new commits in its log, and none of their edits
	Ancestry    Kind = "ancestry"    // a summary that claims roots which are yet to be made
	Assignments Kind = "assignments" // to the partner: a false base, or one offer too few
	Orders      Kind = "orders"      // false roots in all else that a lead sends
	Votes       Kind = "votes"       // a false root to the witnesses
	Answers     Kind = "answers"     // a false root to a call's station
)

// Any station can tell these.
const (
	Ayes    Kind = "ayes"    // as a witness, that any root is fresh
	Ballots Kind = "ballots" // as a witness, that it has a false root beyond the one in the vote
	Calls   Kind = "calls"   // a false root to a boat
	Fresh   Kind = "fresh"   // to a boat, that an old root is fresh
	Pings   Kind = "pings"   // false heads
	Feeds   Kind = "feeds"   // a false root to its followers
	Others  Kind = "others"  // a false root in any other message
)

// All lists the kinds.
func All() []Kind {
	return []Kind{SortedRows, Documents, DerivedRows, Segments, Assembly, Ancestry, Assignments, Orders, Votes, Answers,
		Ayes, Ballots, Calls, Fresh, Pings, Feeds, Others}
}

// Variable names the file from which the station reads a [Plan]. Without it, the station is honest.
const Variable = "TIDEWATER_LIES"

// A Plan gives the kinds of lie to tell, each with its chance in percent.
type Plan map[Kind]int

func (p Plan) String() string {
	var words []string
	for _, kind := range All() {
		if p[kind] > 0 {
			words = append(words, fmt.Sprintf("%s=%d", kind, p[kind]))
		}
	}
	return strings.Join(words, " ")
}

func readPlan() *Plan {
	text, _ := os.ReadFile(os.Getenv(Variable)) // if there is none, it tells no lies
	p := Plan{}
	for word := range strings.FieldsSeq(string(text)) {
		kind, percent, _ := strings.Cut(word, "=")
		p[Kind(kind)], _ = strconv.Atoi(percent)
	}
	return &p
}

var plan = sync.OnceValue(func() *atomic.Pointer[Plan] {
	var p atomic.Pointer[Plan]
	p.Store(readPlan())
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			p.Store(readPlan())
		}
	}()
	return &p
})

// Wants reports whether to take a chance to lie.
func Wants(kind Kind) bool { return rand.IntN(100) < (*plan().Load())[kind] }

// The lines of the station's log that the checker reads start with these.
const (
	ToldPrefix   = "liar told: "
	ForgedPrefix = "liar forged: "
)

// Told notes a lie that has changed what the station made or sent.
func Told(kind Kind, detail ...string) {
	fmt.Fprintln(os.Stderr, ToldPrefix+strings.Join(append([]string{string(kind)}, detail...), " "))
}

// Forged notes the hash of a root that is certainly false.
func Forged(root fmt.Stringer) { fmt.Fprintln(os.Stderr, ForgedPrefix+root.String()) }

// Spoil may turn cod into sole, which keeps any encoding well-formed.
func Spoil(kind Kind, b []byte) []byte {
	if !Wants(kind) || !bytes.Contains(b, []byte("Gadus")) {
		return b
	}
	Told(kind)
	return bytes.ReplaceAll(b, []byte("Gadus"), []byte("Solea"))
}
