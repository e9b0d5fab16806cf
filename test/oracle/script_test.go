package oracle_test

import (
	"fmt"
	"slices"
	"strings"

	model "tidewater/test/editmodel"
)

// A history has one step on each line, or several with ";" between. "#" starts a comment. A step is
//
//	[LABEL:] WHO VERB [WORD]... [ID:ROW]... [+OPTION[=VALUE]]...
//
// WHO is a boat's name, or "shore" for the station, which settles whatever it commits. A ROW is "x=1,y=2", where
// "x=" is null and "-" has no fields. A value that starts with "Z" is large.
// The verbs are in [verbs]. Any command may have these options:
//
//	+sea   no other peer is in reach
//	+at=N  the clock says N milliseconds, and not the step's number of seconds
type step struct {
	label, who, verb string
	words            []string
	rows             map[string]model.Row
	options          map[string]string
}

func (s step) has(option string) bool {
	_, ok := s.options[option]
	return ok
}

// verbs says what each step does. A step that names a commit which its peer lacks does nothing.
var verbs map[string]func(*world, *folder, step)

func init() {
	verbs = map[string]func(*world, *folder, step){
		"put":     (*world).edit, // ID:ROW... [+on=LABEL] [+old], as are the next two
		"patch":   (*world).edit,
		"delete":  (*world).edit,
		"add":     (*world).add,     // ID:ROW
		"resolve": (*world).resolve, // ID:FIELD=VALUE
		"import":  (*world).load,    // ID:ROW... [+replace] [+corrects] [+table=NAME, which makes the ids made ones] [+old]
		"revert":  (*world).revert,  // LABEL
		"update":  (*world).correct, // set:ROW +where=FIELD=VALUE [+on=LABEL]
		"erase":   (*world).correct, // the same without a row, which deletes
		"fill":    (*world).fill,    // ID:ROW..., as an import that updates

		"sync":    (*world).sync,    // [WHO]..., in turn
		"swap":    (*world).swap,    // WHO
		"keep":    (*world).keep,    // ID
		"forget":  (*world).forget,  // keeps nothing, and collects its cache
		"collect": (*world).collect, // everybody syncs, and gives up all earlier roots
		"restart": (*world).restart,
		"backup":  (*world).backUp,
		"restore": (*world).restore, // [+fork], which also resumes the machine's memory, so that its writers fork
		"damage":  (*world).damage,  // LABEL [+spare], which leaves the spare. Then it repairs
		"rescue":  (*world).rescue,  // WHO, whose pending commits it replays

		"look":    (*world).look,          // reads all its records, which brings them aboard
		"sees":    (*world).expectView,    // ID and a model.View
		"wrote":   (*world).expectWritten, // the IDs of the records that its last command edited, or "refused"
		"left":    (*world).expectLeft,    // the IDs that its last revert listed
		"settles": (*world).settleAll,     // everybody syncs, and all ways to merge are compared
	}
}

// lines splits a history into its steps.
func lines(history string) (steps []string) {
	for line := range strings.Lines(history) {
		line, _, _ = strings.Cut(line, "#")
		for text := range strings.SplitSeq(line, ";") {
			steps = append(steps, strings.TrimSpace(text))
		}
	}
	return slices.DeleteFunc(steps, func(s string) bool { return s == "" })
}

func parseStep(line string) step {
	s, words := step{rows: map[string]model.Row{}, options: map[string]string{}}, strings.Fields(line)
	if label, ok := strings.CutSuffix(words[0], ":"); ok {
		s.label, words = label, words[1:]
	}
	if len(words) < 2 || verbs[words[1]] == nil {
		panic(fmt.Sprintf("%q is no step", line))
	}
	s.who, s.verb = words[0], words[1]
	for _, word := range words[2:] {
		if option, ok := strings.CutPrefix(word, "+"); ok {
			name, value, _ := strings.Cut(option, "=")
			s.options[name] = value
		} else if id, row, ok := strings.Cut(word, ":"); ok {
			s.rows[id] = parseRow(row)
		} else {
			s.words = append(s.words, word)
		}
	}
	return s
}

func parseRow(text string) model.Row {
	row := model.Row{}
	for pair := range strings.SplitSeq(text, ",") {
		if field, value, ok := strings.Cut(pair, "="); ok {
			row[field] = value
		}
	}
	return row
}
