//go:build linux

package scale

import (
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// The board's topics, and what their notes hold.
const (
	placeTopic   = "places"   // place
	setupTopic   = "setup"    // layout, under layoutKey
	servingTopic = "serving"  // the index of a station that has joined; with a take's name after it, of one that has ended
	syncedTopic  = "synced"   // by step: true once a lone call has its root, or a call with the herd's query
	markTopic    = "marks"    // mark
	scriptTopic  = "scripts"  // script, by take
	waveTopic    = "waves"    // wave
	cueTopic     = "cues"     // a time, by step
	pauseTopic   = "pauses"   // with a take's name after it: a step that is ready for its cue, or finished
	cutTopic     = "cuts"     // a line that says which phase was cut short
	outsideTopic = "outside"  // outsideReading
	barrierTopic = "barriers" // closing
	newsTopic    = "news"     // a line for the operator
	speedTopic   = "speeds"   // speed
	usageTopic   = "usage"    // usageRow
	callTopic    = "calls"    // call, once for each stage that it reaches
	rootTopic    = "roots"    // rootRow
	historyTopic = "history"  // a probe's history file
	endTopic     = "end"      // endRow
	auditTopic   = "audit"    // audit
	failureTopic = "failures" // failure

	layoutKey   = "layout"
	finished    = "finished"
	phaseBegins = "/phase" // ends the name of a phase's first barrier
)

// A failure is work that a machine could not do, or not in time.
type failure struct {
	Step    string `json:"step"`
	Machine int    `json:"machine"`
	Text    string `json:"text"`
}

// A mark says when a fault began or ended. Of the operator's, the report knows "cut SITE", "thin STATION" and "heal".
type mark struct {
	At     time.Time `json:"at"`
	Text   string    `json:"text"`
	Victim string    `json:"victim,omitempty"` // a peer or a site
}

// How the machines' own marks end.
const (
	startedAgain = " was started again"
	wasSlowed    = " was slowed to a tenth"
	wasPaused    = " was paused"
)

// An outsideReading is what the host says that the median machine has used lately, in percent.
type outsideReading struct {
	At          time.Time
	CPU, Memory float64
}

// untilRoot ends the name of the usage rows that stop when a lone call's sync does.
const untilRoot = " until the root"

// A usageRow is what one machine's peers used in one step.
type usageRow struct {
	Step    string `json:"step"`
	Machine int    `json:"machine"`
	Station bool   `json:"station,omitempty"`
	Peers   int    `json:"peers"`
	fleet.Usage
	Resident int64   `json:"resident_bytes"` // of the largest peer, at the end
	Busy     float64 `json:"busy"`           // the share of the machine's cores, whoever used them
	// A station's are at its sockets, and boats' on their links, if they are shaped.
	Sent     int64   `json:"sent"`
	Received int64   `json:"received"`
	Gauges   []gauge `json:"gauges,omitempty"`
	Ticks    []tick  `json:"ticks,omitempty"`

	// The rest is of stations only.
	Disk      int64              `json:"disk,omitempty"`
	Segments  int64              `json:"segments,omitempty"`
	Counters  map[string]float64 `json:"counters,omitempty"` // by how much some metrics rose
	Warnings  map[string]int     `json:"warnings,omitempty"` // in its log
	HasLag    bool               `json:"has_lag,omitempty"`  // older builds have no checkpoint
	ID        string             `json:"id,omitempty"`       // as logs give it
	Witness   bool               `json:"witness,omitempty"`
	Attending float64            `json:"attending,omitempty"` // boats, at the end
	Unmetered bool               `json:"unmetered,omitempty"` // it gave no metrics, so its bytes and counters are missing
	Events    []event            `json:"events,omitempty"`
}

// The kinds of call.
const (
	kindLoad      = "load"
	kindAgeing    = "ageing"
	kindSurvey    = "survey"
	kindScattered = "scattered"
	kindSmall     = "small"
	kindGiant     = "giant"
	kindHerd      = "herd"

	withFilters = " with FILTERS" // after a kind, in a summary
)

var (
	loneKinds  = []string{kindSurvey, kindScattered, kindSmall}
	largeKinds = loneKinds[:2]
)

// A call is one boat's sync, with the commit before it and the query after it if it has them.
type call struct {
	Step  string `json:"step"`
	Boat  string `json:"boat"`
	ID    string `json:"id,omitempty"` // as logs give it
	Site  string `json:"site"`
	Kind  string `json:"kind"`
	Error string `json:"error,omitempty"`

	Prefetch bool `json:"prefetch,omitempty"` // sync was given the query's filters

	// Commit is the acknowledged root of the voyage of this number.
	Commit        string  `json:"commit,omitempty"`
	Voyage        int     `json:"voyage,omitempty"`
	Edits         int     `json:"edits,omitempty"`
	Uncorrected   int     `json:"uncorrected,omitempty"` // corrections that found no record, and became new records
	Corrections   int     `json:"corrections,omitempty"`
	KeepSeconds   float64 `json:"keep_s,omitempty"`
	CommitSeconds float64 `json:"commit_s,omitempty"`

	// A steady call has a time at which it is Due, whatever became of others. Its boat's previous call ended at Freed.
	Due   time.Time `json:"due,omitzero"`
	Freed time.Time `json:"freed,omitzero"`

	UploadSeconds float64 `json:"upload_s,omitempty"`

	Began   time.Time `json:"began,omitzero"`
	Synced  time.Time `json:"synced,omitzero"`
	Seconds float64   `json:"s,omitempty"` // to the end of the query, or to the failure
	Retries int       `json:"retries,omitempty"`
	Retried string    `json:"retried,omitempty"` // the first error that a retry followed
	Root    string    `json:"root,omitempty"`
	Fresh   bool      `json:"fresh,omitempty"`

	Shape    survey.Shape   `json:"shape,omitempty"`
	Filter   *survey.Filter `json:"filter,omitempty"`
	Answered bool           `json:"answered,omitempty"`
	Answer   *oracle.Tally  `json:"answer,omitempty"`

	Unsized   bool    `json:"unsized,omitempty"` // U and D were not taken, to save CPU
	U         int64   `json:"u,omitempty"`
	D         int64   `json:"d,omitempty"`
	Up        int64   `json:"up,omitempty"`
	Down      int64   `json:"down,omitempty"`
	QueryDown int64   `json:"query_down,omitempty"`
	CPU       float64 `json:"cpu_s,omitempty"` // of the boat's serving process
}

// A rootRow says which voyages a root holds, by its markers: a bit for each number.
type rootRow struct {
	Root  string `json:"root"`
	Holds []byte `json:"holds"`
}

func (r rootRow) has(voyage int) bool {
	return voyage/8 < len(r.Holds) && r.Holds[voyage/8]>>(voyage%8)&1 == 1
}

// with returns the voyages that either root holds.
func (r rootRow) with(other rootRow) rootRow {
	holds := make([]byte, max(len(r.Holds), len(other.Holds)))
	copy(holds, r.Holds)
	for i, bits := range other.Holds {
		holds[i] |= bits
	}
	return rootRow{Holds: holds}
}

// An endRow is where a peer ended.
type endRow struct {
	Take    string `json:"take"`
	Peer    string `json:"peer"`
	Root    string `json:"root"`
	Settled bool   `json:"settled"`
}

// An audit is one of the checks of the last root.
type audit struct {
	Take    string  `json:"take"`
	Check   string  `json:"check"`
	Root    string  `json:"root"`
	Seconds float64 `json:"s"`
	Command string  `json:"command,omitempty"` // the verify that passed
	// Records is the count by verify, or of those that no voyage made.
	Records int64    `json:"records,omitempty"`
	Tips    []string `json:"tips,omitempty"` // each writer's latest commit
}

// The checks of the last root.
const (
	auditVerify = "verify"
	auditLog    = "log"
	auditOthers = "others"
)
