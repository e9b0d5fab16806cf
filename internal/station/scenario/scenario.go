// Package scenario runs the text files that test the shore's state machines. Only tests import it.
//
// A file is a series of blocks. Each has a script, one command a line, and below the
// dashes all that the machine then did, one action a line. Stations are named by
// letters, commits by digits, and a root by the digits of its commits, as in {12}.
// Each machine's test lists its own commands. These are common to all.
//
//	wait              lets time pass until the machine does something, or for an hour
//	wait 1s           lets that much time pass
//	for 5m COMMAND    gives a command every second
//	only cut answer   shows only the lines that start with these words; "only" shows all again
//
// No times are shown, so a scenario says what follows what, and not how soon.
package scenario

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A Machine is a state machine, with as much of a world as it needs.
type Machine interface {
	// Do carries out a command, and reports whether it knows it.
	Do(Command) bool
	Tick()
}

// A Script is the clock and the output of one file.
type Script struct {
	Now  epoch.Time
	said []string
	only []string
}

// Say adds a line to the output, in which stations appear as their letters.
func (s *Script) Say(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	for _, id := range IDs("abcdefghijklmnopqrstuvwxyz") {
		line = strings.ReplaceAll(line, id.String(), Letters(id))
	}
	if len(s.only) == 0 || slices.Contains(s.only, strings.TrimSuffix(strings.Fields(line)[0], ":")) {
		s.said = append(s.said, line+"\n")
	}
}

// Only does what the command of that name does.
func (s *Script) Only(words ...string) { s.only = words }

// Run runs each file in testdata on a machine of its own.
func Run(t *testing.T, start func(*Script) Machine) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := new(Script)
		m := start(s)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.said = nil
			for line := range strings.Lines(d.Input) {
				if !s.do(m, strings.Fields(line)) {
					d.Fatalf(t, "unknown command: %s", line)
				}
			}
			return strings.Join(s.said, "")
		})
	})
}

func (s *Script) do(m Machine, c Command) bool {
	length, err := time.ParseDuration(c.Word(1))
	switch {
	case c.Word(0) == "only":
		s.Only(c[1:]...)
	case c.Word(0) == "wait" && len(c) == 1:
		for said, end := len(s.said), s.Now+time.Hour; len(s.said) == said && s.Now < end; {
			s.pass(m, epoch.TickInterval)
		}
	case c.Word(0) == "wait" && err == nil:
		s.pass(m, length)
	case c.Word(0) == "for" && err == nil:
		for end := s.Now + length; s.Now < end; s.pass(m, time.Second) {
			if !m.Do(c[2:]) {
				return false
			}
		}
	default:
		return m.Do(c)
	}
	return true
}

func (s *Script) pass(m Machine, length time.Duration) {
	for end := s.Now + length; s.Now < end; m.Tick() {
		s.Now += epoch.TickInterval
	}
}

// A Command is the words of a line. Options come last, as "name" or "name=value".
type Command []string

// Word returns a word, or "" if there are too few.
func (c Command) Word(i int) string {
	if i < len(c) {
		return c[i]
	}
	return ""
}

// Station returns the station that a word names.
func (c Command) Station(i int) member.ID { return IDs(c[i])[0] }

// Has reports whether an option without a value is given.
func (c Command) Has(option string) bool { return slices.Contains(c, option) }

// Value returns an option's value, or "".
func (c Command) Value(option string) string {
	for _, word := range c {
		if value, ok := strings.CutPrefix(word, option+"="); ok {
			return value
		}
	}
	return ""
}

// Number reads a word as a number, which is 0 if it is none.
func Number(word string) uint64 {
	n, _ := strconv.ParseUint(word, 10, 64)
	return n
}

// If returns text if it applies, and otherwise nothing.
func If(applies bool, text string) string {
	if applies {
		return text
	}
	return ""
}

// Join describes each of some things, and puts sep between them.
func Join[T any](things []T, sep string, describe func(T) string) string {
	var words []string
	for _, thing := range things {
		words = append(words, describe(thing))
	}
	return strings.Join(words, sep)
}

// IDs returns a station for each letter.
func IDs(letters string) (ids []member.ID) {
	for _, letter := range []byte(letters) {
		ids = append(ids, member.ID{letter})
	}
	return ids
}

// Letters is the reverse of IDs.
func Letters(ids ...member.ID) string {
	return Join(ids, "", func(id member.ID) string { return string(id[:1]) })
}

// Name returns a name that spells a word.
func Name(word string) (name epoch.Name) {
	copy(name[:], word)
	return name
}

// Spell is the reverse of Name.
func Spell(name epoch.Name) string { return strings.TrimRight(string(name[:]), "\x00") }

// Root returns the root of the commits with these digits. It has a byte of its hashes for each.
func Root(digits string) (root history.Root) {
	for _, digit := range digits {
		root.Hash[digit-'0'], root.Log[digit-'0'] = 1, 1
	}
	return root
}

// Partial returns a root that has only its documents.
func Partial(root history.Root) history.Root {
	root.Top[0] = 1
	return root
}

// Digits is the reverse of Root.
func Digits(root history.Root) (digits string) {
	for commit := range 10 {
		digits += If(root.Log[commit] == 1, strconv.Itoa(commit))
	}
	return digits
}

// Show describes a root.
func Show(root history.Root) string {
	return If(root == Partial(root), "partial ") + "{" + Digits(root) + "}"
}

// Runs returns a run for each digit, which is its one commit and its writer.
func Runs(digits string, edits uint64) (runs []history.Info) {
	for _, digit := range []byte(digits) {
		run := history.Info{First: 1, Last: 1, Edits: edits}
		run.Hash[0], run.Writer[0] = digit, digit
		runs = append(runs, run)
	}
	return runs
}

// Commits is the reverse of Runs.
func Commits(runs []history.Info) string {
	return Join(runs, "", func(run history.Info) string { return string(run.Hash[:1]) })
}

// A Roster is the letters of its stations, in their order of succession.
type Roster string

// Succession implements epoch.Roster.
func (r Roster) Succession() []member.ID { return IDs(string(r)) }

// Copies implements epoch.Roster.
func (Roster) Copies() int { return member.MinCopies }

// Groups implements epoch.Roster. There are none, so a sequencer has all the stations on its side.
func (Roster) Groups() [][]member.ID { return nil }

// SiteOf implements epoch.Roster.
func (Roster) SiteOf(member.ID) string { return "" }

// Order yields the stations that the key spells, and then the others. So b, c and d are the custodians of segment "bcd".
func (r Roster) Order(key []byte) iter.Seq[member.ID] {
	var order []member.ID
	for _, id := range IDs(string(key) + string(r)) {
		if strings.Contains(string(r), Letters(id)) && !slices.Contains(order, id) {
			order = append(order, id)
		}
	}
	return slices.Values(order)
}
