//go:build linux

package scale

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/tools/internal/fleet"
)

// An event is a line of a station's log that the report needs.
type event struct {
	At   time.Time `json:"at"`
	Kind string    `json:"kind"`
	Of   string    `json:"of,omitempty"` // the start of a root's hash, or of a station's id
	Text string    `json:"text,omitempty"`

	by int // the machine
}

var logField = regexp.MustCompile(`(\w+)=("[^"]*"|\S+)`)

// A fieldSet is the pairs in a line of a log.
type fieldSet map[string]string

func (e event) fields() fieldSet {
	l := fieldSet{}
	for _, match := range logField.FindAllStringSubmatch(e.Text, -1) {
		l[match[1]] = strings.Trim(match[2], `"`)
	}
	return l
}

// number and seconds return 0 for a field that the build doesn't log.
func (l fieldSet) number(name string) float64 {
	n, _ := strconv.ParseFloat(l[name], 64)
	return n
}

func (l fieldSet) seconds(name string) float64 {
	d, _ := time.ParseDuration(l[name])
	return d.Seconds()
}

// The kinds of event.
const (
	settled     = "settled"
	benched     = "benched"
	takenDown   = "taken for down"
	epochFailed = "an epoch failed"
	built       = "built"
	answered    = "answered"
	partnered   = "made the root as partner"
	redone      = "a share is done again"
)

var (
	eventKinds = map[string]string{
		"settled": settled, "a station is slow, and others take over its work": benched, "a station does not answer": takenDown, epochFailed: epochFailed,
		built: built, answered: answered, partnered: partnered, redone: redone,
	}
	logLine = regexp.MustCompile(`^time=(\S+) level=(\w+) msg=(?:"([^"]*)"|(\S+))(?: (?:root|peer)=(\w+))? ?`)
	ownID   = regexp.MustCompile(`msg=ready .*?peer=(\w+)`)
)

// readLogInto counts the warnings that the station has logged since it was last called, and lists the events.
func (m *machine) readLogInto(row *usageRow) {
	text, _ := os.ReadFile(m.peers[0].LogPath()) // no log, no events
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	row.ID = m.peers[0].id()
	row.Warnings, row.Events = parseLog(string(text[min(m.logged, int64(len(text))):]))
	m.logged = int64(len(text))
}

func parseLog(text string) (warnings map[string]int, events []event) {
	warnings = map[string]int{}
	for line := range strings.Lines(text) {
		match := logLine.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		message := match[3] + match[4]
		if match[2] == "WARN" || match[2] == "ERROR" {
			warnings[message]++
		}
		if at, err := time.Parse(time.RFC3339, match[1]); err == nil && eventKinds[message] != "" {
			e := event{At: at, Kind: eventKinds[message], Of: match[5]}
			if e.Kind != takenDown { // there can be tens of thousands of those
				e.Text = fmt.Sprintf("%.300s", strings.TrimSpace(line[len(match[0]):]))
			}
			events = append(events, e)
		}
	}
	return warnings, events
}

// events returns those of a step, in order.
func (r *record) events(step string) (all []event) {
	for _, u := range r.usage[step] {
		for _, e := range u.Events {
			e.by = u.Machine
			all = append(all, e)
		}
	}
	slices.SortStableFunc(all, func(a, b event) int { return a.At.Compare(b.At) })
	return all
}

func stationName(machine int) string { return peerName(fleet.Station, berth{machine: machine}) }

// A suspicion is that one station was benched, or taken for down, in one step.
type suspicion struct {
	Station string  `json:"station"`
	Kind    string  `json:"kind"`
	False   bool    `json:"false,omitempty"` // no fault of the phase struck it, or the station that said so
	After   float64 `json:"after_s"`         // when it was first said
	Times   int     `json:"times"`
	Why     string  `json:"why,omitempty"`
}

// addEvents sums the stations' logs up. The sequencer is the station that last settled an epoch, or -1.
func (s *stepSummary) addEvents(r *record, sequencer *int) {
	struck, listed := r.struck(s), map[suspicion]int{}
	take := takeOf(s.Name)
	restarted := r.scripts[take].Restart && r.steps[slices.IndexFunc(r.steps, func(step string) bool { return takeOf(step) == take })] == s.Name
	for _, e := range r.events(s.Name) {
		after := e.At.Sub(s.Start).Seconds()
		if e.Kind == settled || e.Kind == epochFailed {
			s.Epochs = append(s.Epochs, fmt.Sprintf("%6.1f s, %s: %s %s", after, stationName(e.by), e.Kind, e.Text))
			if *sequencer >= 0 && *sequencer != e.by {
				s.Elections++
			}
			*sequencer = e.by
			continue
		}
		if e.Kind != benched && e.Kind != takenDown {
			continue
		}
		suspect := r.stationWithID(e.Of)
		key := suspicion{Station: stationName(suspect), Kind: e.Kind, False: !restarted && !struck[suspect] && !struck[e.by]}
		if listed[key] == 0 {
			s.Suspicions = append(s.Suspicions, suspicion{key.Station, key.Kind, key.False, after, 0, e.Text})
			listed[key] = len(s.Suspicions)
		}
		s.Suspicions[listed[key]-1].Times++
	}
}

// stationWithID returns the machine of the station that a log names, or -1.
func (r *record) stationWithID(id string) int {
	if machine, known := r.ids[fmt.Sprintf("%.8s", id)]; known {
		return machine
	}
	return -1
}

// phaseMarks returns the marks of the phase that a step is in. A station that lost power says so only when it is back.
func (r *record) phaseMarks(s *stepSummary) []mark {
	from, to := time.Time{}, s.Start.Add(24*time.Hour)
	for name, b := range r.barriers {
		switch {
		case !strings.HasSuffix(name, phaseBegins):
		case b.At.After(s.Start) && b.At.Before(to):
			to = b.At
		case !b.At.After(s.Start) && b.At.After(from):
			from = b.At
		}
	}
	return slices.DeleteFunc(slices.Clone(r.marks), func(m mark) bool { return m.At.Before(from) || m.At.After(to) })
}

// struck returns the stations that the faults of a step's phase have hit, by machine.
func (r *record) struck(s *stepSummary) map[int]bool {
	struck := map[int]bool{}
	if strings.HasSuffix(s.Name, "-sail") { // they come later
		return struck
	}
	for _, m := range r.phaseMarks(s) {
		for _, p := range r.layout.Stations {
			if m.Victim == stationName(p.Index) || m.Text == "cut "+p.Site {
				struck[p.Index] = true
			}
		}
	}
	return struck
}

func (s *stepSummary) printEvents(w io.Writer, all bool) {
	if failed, replays := s.Warnings[epochFailed], s.Counters["replays"]; len(s.Epochs) > 0 || replays > 0 {
		fmt.Fprintf(w, "  %d epochs settled and %d failed; %g replays; %d changes of sequencer\n", len(s.Epochs)-failed, failed, replays, s.Elections)
	}
	groups := map[string][]string{}
	for _, u := range s.Suspicions {
		kind := u.Kind + map[bool]string{true: " FALSELY", false: " in a fault"}[u.False]
		groups[kind] = append(groups[kind], strings.TrimSpace(fmt.Sprintf("%s at %.1f s (%d times) %s", u.Station, u.After, u.Times, u.Why)))
	}
	for _, kind := range slices.Sorted(maps.Keys(groups)) {
		shown := groups[kind]
		if !all {
			shown = first(shown, 6)
		}
		fmt.Fprintf(w, "  %d stations were %s: %s\n", len(groups[kind]), kind, strings.Join(shown, "; "))
	}
}

// addTimelines says where the time of the median and the slowest call went, of the large ones and of the small.
func (s *stepSummary) addTimelines(r *record) {
	bySize := map[string][]*call{}
	for _, c := range r.calls {
		if c.Step == s.Name && c.Answered && c.Commit != "" {
			size := map[bool]string{true: "large", false: c.Kind}[c.large()]
			bySize[size] = append(bySize[size], c)
		}
	}
	for _, size := range slices.Sorted(maps.Keys(bySize)) {
		calls := bySize[size]
		slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(a.Seconds, b.Seconds) })
		for i, c := range []*call{calls[(len(calls)-1)/2], calls[len(calls)-1]} {
			synced := c.Synced.Sub(c.Began).Seconds()
			rooted := r.settledAt(c).Sub(c.Began).Seconds()
			upload := min(c.UploadSeconds, rooted)
			s.Timelines = append(s.Timelines, fmt.Sprintf("the %s %s call, %s in %s, began at %.1f s and took %.1f: upload %.1f, wait for the root %.1f, rest of sync %.1f, query %.1f",
				[]string{"median", "slowest"}[i], size, c.Boat, c.Site, c.Began.Sub(s.Start).Seconds(), c.Seconds, upload, rooted-upload, synced-rooted, c.Seconds-synced))
		}
	}
}

// settledAt returns when the sequencer logged the first root that is known to hold a call's voyage, or else when its sync ended.
func (r *record) settledAt(c *call) time.Time {
	for _, e := range r.events(c.Step) {
		holds := func(root rootRow) bool { return root.has(c.Voyage) && strings.HasPrefix(root.Root, e.Of) }
		if e.Kind == settled && e.At.Before(c.Synced) && slices.ContainsFunc(r.roots, holds) {
			return e.At
		}
	}
	return c.Synced
}
