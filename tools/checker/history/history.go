// Package history is the record of a run: every call that a client made, what came back,
// and the faults that struck meanwhile. It is all that recording and checking share.
package history

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Every commit puts one marker: a record whose id is MarkerPrefix and the commit's name,
// which nothing edits again. The markers at a root thus say which commits it holds.
const (
	MarkerPrefix = "~m/"
	MarkerEnd    = "~m0" // the first id after all markers
)

// The large profile's records have ids that are SurveyPrefix and SurveyDigits digits. Only
// good input edits them, so that the judge can take them a share at a time.
const (
	SurveyPrefix = "s/"
	SurveyDigits = 7
)

// Exit statuses that no process returned.
const (
	Unknown = -1 // killed, or the record ends before the answer
	Hung    = -2 // still running long after its timeout
)

// A Call is one run of the command line, or a commit that a hostile member sent by itself.
type Call struct {
	// Disk names the peer's folder. A folder that loses data gets a new name.
	Disk string `json:"disk"`
	// Args starts with the command. Flags have the form --name=value.
	Args []string `json:"args"`
	// Other is the disk at the far end of a swap between boats.
	Other string `json:"other,omitempty"`
	// Must says why the call has to succeed, if it does.
	Must string `json:"must,omitempty"`
	// MustNot says why it has to fail, if it does.
	MustNot string `json:"must_not,omitempty"`
	// MustBeFresh is true of a sync while the shore is neither split nor mostly down.
	MustBeFresh bool `json:"must_be_fresh,omitempty"`
	// Unmoved is true of a status if nothing since the last may have moved the head.
	Unmoved bool `json:"unmoved,omitempty"`
	// Older is true if the command was of an older build than the one under test.
	Older bool `json:"older,omitempty"`
	// Forgetful is true of a history if old roots may have been collected.
	Forgetful bool `json:"forgetful,omitempty"`
	// Forged says what is wrong with a hostile member's commit, if anything.
	Forged string `json:"forged,omitempty"`
	// Settled is true if a station told a hostile member that this commit is.
	Settled bool `json:"settled,omitempty"`
	// Revoked is true if every member knows that this one is revoked.
	Revoked bool `json:"revoked,omitempty"`
	// OtherRevoked says the same of the far end of a swap.
	OtherRevoked bool `json:"other_revoked,omitempty"`
	// Want is what a drill demands of the call.
	Want *Want `json:"want,omitempty"`
	// Timeout is the call's --timeout.
	Timeout time.Duration `json:"timeout,omitempty"`
	// Final marks the last status of a disk that survived the run.
	Final  bool      `json:"final,omitempty"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end,omitzero"`
	Exit   int       `json:"exit"`
	Stderr string    `json:"stderr,omitempty"`

	Stdin, Stdout []string `json:"-"`
	// Where is the file and line at which the call ends.
	Where string `json:"-"`
}

// A Want says how a call must end. A drill knows that, as it makes its edits one after the other.
type Want struct {
	// Promise is the number, in tools/checker/PROMISES.md, of what is broken otherwise.
	Promise int    `json:"promise"`
	Why     string `json:"why"`
	Exits   []int  `json:"exits"`
	// Lines, unless nil, are all that it prints if it exits 0, in any order. A conflict
	// is written as its id, its field and its sorted values, with spaces between.
	Lines []string `json:"lines,omitzero"`
	// Never is text that it must not print.
	Never string `json:"never,omitempty"`
	// Says is a pattern that its error must match, if it fails.
	Says string `json:"says,omitempty"`
	// UnlessUnreachable is text that its error must have, if it exits 1 or 2.
	UnlessUnreachable string `json:"unless_unreachable,omitempty"`
	// Stuck is true if it can make no progress, so that its timeout bounds all its time.
	Stuck bool `json:"stuck,omitempty"`
	// Within, if set, is the most time that it may take.
	Within time.Duration `json:"within,omitempty"`
}

// Flag returns the value of --name, and whether it was given.
func (c *Call) Flag(name string) (string, bool) {
	for _, arg := range c.Args[1:] {
		if flag, value, _ := strings.Cut(arg, "="); flag == "--"+name {
			return value, true
		}
	}
	return "", false
}

// Operands returns the arguments that are not flags.
func (c *Call) Operands() []string {
	return slices.DeleteFunc(slices.Clone(c.Args[1:]), func(a string) bool { return strings.HasPrefix(a, "-") })
}

// A Report is what a command prints with --json.
type Report struct {
	Root, Token, Peer, Coordinator string
	Settled, Fresh, OK, Truncated  bool
	Records, Pending               int
	AllCopies                      bool    `json:"all_copies"`
	CheckpointLag                  float64 `json:"checkpoint_lag_seconds"`
	HandedOver                     bool    `json:"handed_over"`
	Commits, Changes               []struct{ Message, Root string }
	Peers                          []Station
	Tags                           map[string]string
	Kept                           []json.RawMessage
	Version                        Version
}

// A Version is what status says of a build. It is zero for those from before there were versions.
type Version struct {
	Folder, Protocol int
	OldestProtocol   int `json:"oldest_protocol"`
}

// A Station is one that status lists.
type Station struct {
	Addr    string
	Witness bool
}

// HasWitness reports whether a status lists a witness at that address.
func (r Report) HasWitness(addr string) bool { return slices.Contains(r.Peers, Station{addr, true}) }

var namedRoot = regexp.MustCompile(`\b[0-9a-f]{64}\b`)

// Report returns what the call reported. For a query, that is the root named on stderr.
func (c *Call) Report() (r Report) {
	if _, ok := c.Flag("json"); ok {
		json.Unmarshal([]byte(strings.Join(c.Stdout, "\n")), &r) // the judge notices an empty report
	} else if c.Args[0] == "query" && c.Exit == 0 {
		r.Root = namedRoot.FindString(c.Stderr)
	}
	return r
}

func (c *Call) String() string {
	return fmt.Sprintf("%s %s-%s on %s: %.400s -> exit %d %q", c.Where, c.Start.Format("15:04:05.000"),
		c.End.Format("05.000"), c.Disk, strings.Join(c.Args, " "), c.Exit, c.Stderr[max(0, len(c.Stderr)-400):])
}

// The kinds of note.
const (
	Fault   = "fault"
	Healed  = "healed"
	Memory  = "memory"  // a peer's name, and the most MiB that its process has had resident
	Trouble = "trouble" // a peer died by itself, wouldn't start, or never caught up
	Changed = "changed" // a folder lost something to an upgrade, or was changed by a build that is too old for it
	Count   = "count"   // a number and what it counts, which shows what the faults brought about
	Drill   = "drill"   // the history is that of a drill, whose calls say how they must end
	Missed  = "missed"  // a promise's number, and what a drill has waited for in vain
	// Destroyed is a fault after which some data has no copy left.
	Destroyed = "destroyed"
	// FalseRoot is the hash of a root that a station has forged.
	FalseRoot = "false-root"
)

// A Note is something that happened outside any call.
type Note struct {
	Time time.Time `json:"time"`
	Kind string    `json:"kind"`
	Text string    `json:"text"`
}

// An entry is one line of a history file. The same records come back from query after
// query, so each distinct line of input or output is written once, then named by its rank.
type entry struct {
	Text *string `json:"text,omitempty"`
	Note *Note   `json:"note,omitempty"`
	ID   int     `json:"id,omitempty"`
	Call *Call   `json:"call,omitempty"`
	In   []int   `json:"in,omitempty"`
	Out  []int   `json:"out,omitempty"`
}

// A Writer appends to a history file. It is safe for concurrent use.
type Writer struct {
	// Now is the recorder's clock. It must not jump.
	Now func() time.Time

	mu    sync.Mutex
	file  *os.File
	ranks map[[sha256.Size]byte]int
	calls int
	err   error
}

// Create starts a history file, which must not exist.
func Create(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	return &Writer{Now: time.Now, file: file, ranks: map[[sha256.Size]byte]int{}}, err
}

// Begin records a call before it is made, so that it counts as unknown if the recorder
// dies. The returned function records its outcome.
func (w *Writer) Begin(c *Call) (end func()) {
	w.mu.Lock()
	w.calls++
	id := w.calls
	w.mu.Unlock()
	c.Start, c.Exit = w.Now(), Unknown
	if c.Stdin != nil {
		w.write(entry{ID: id, Call: c})
	}
	return func() {
		c.End = w.Now()
		w.write(entry{ID: id, Call: c})
	}
}

// Note records an event.
func (w *Writer) Note(kind, format string, args ...any) {
	w.write(entry{Note: &Note{w.Now(), kind, fmt.Sprintf(format, args...)}})
}

func (w *Writer) write(e entry) {
	var keys [][sha256.Size]byte
	if e.Call != nil {
		for _, line := range slices.Concat(e.Call.Stdin, e.Call.Stdout) {
			keys = append(keys, sha256.Sum256([]byte(line)))
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var buf bytes.Buffer
	enc := json.NewEncoder(&buf)
	rank := func(lines []string) (ranks []int) {
		for _, line := range lines {
			key := keys[0]
			rank, ok := w.ranks[key]
			if !ok {
				rank = len(w.ranks)
				w.ranks[key] = rank
				enc.Encode(entry{Text: &line})
			}
			ranks, keys = append(ranks, rank), keys[1:]
		}
		return ranks
	}
	if e.Call != nil {
		e.In, e.Out = rank(e.Call.Stdin), rank(e.Call.Stdout)
	}
	enc.Encode(e)
	if _, err := w.file.Write(buf.Bytes()); err != nil {
		w.err = err
	}
}

// Close reports whether everything was recorded.
func (w *Writer) Close() error { return errors.Join(w.err, w.file.Close()) }

// A History is the content of some history files. Calls are in the order of their start.
type History struct {
	Calls []*Call
	Notes []Note
	// Foreign is for an atlas that also took commits outside this history. It says, by root,
	// which of those the root holds, in any form that is equal for equal sets.
	Foreign map[string]string
}

// Load reads the files of one run.
func Load(paths ...string) (*History, error) {
	h := new(History)
	for _, path := range paths {
		if err := h.load(path); err != nil {
			return nil, fmt.Errorf("read the history %s: %w", path, err)
		}
	}
	slices.SortStableFunc(h.Calls, func(a, b *Call) int { return cmp.Compare(a.Start.UnixNano(), b.Start.UnixNano()) })
	return h, nil
}

func (h *History) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var texts []string
	calls := map[int]*Call{}
	for in, number := bufio.NewReader(file), 1; ; number++ {
		line, err := in.ReadBytes('\n')
		if err == io.EOF { // a last line without its end was cut off with the recorder
			break
		} else if err != nil {
			return err
		}
		// Nearly all lines are texts, and this reads one several times faster.
		if quoted, ok := bytes.CutPrefix(line, []byte(`{"text":`)); ok {
			if text, err := strconv.Unquote(string(bytes.TrimSuffix(quoted, []byte("}\n")))); err == nil {
				texts = append(texts, text)
				continue
			}
		}
		var e entry
		if err := json.Unmarshal(line, &e); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		switch {
		case e.Text != nil:
			texts = append(texts, *e.Text)
		case e.Note != nil:
			h.Notes = append(h.Notes, *e.Note)
		case e.Call != nil:
			if slices.ContainsFunc(slices.Concat(e.In, e.Out), func(r int) bool { return r < 0 || r >= len(texts) }) {
				return fmt.Errorf("line %d names a text that isn't there", number)
			}
			e.Call.Stdin, e.Call.Stdout = pick(texts, e.In), pick(texts, e.Out)
			e.Call.Where = fmt.Sprintf("%s:%d", path, number)
			calls[e.ID] = e.Call
		}
	}
	for _, c := range calls {
		h.Calls = append(h.Calls, c)
	}
	return nil
}

func pick(texts []string, ranks []int) (lines []string) {
	for _, r := range ranks {
		lines = append(lines, texts[r])
	}
	return lines
}

// Err returns nil if the call succeeded.
func (c *Call) Err() error {
	if c.Exit == 0 {
		return nil
	}
	return errors.New(c.String())
}
