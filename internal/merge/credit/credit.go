// Package credit keeps the title, licence and citation of each imported data set.
//
// They are the last lines of the import's commit message. So they are signed, reach
// every peer and are never collected, and they add nothing to a root or a record. A
// record is of the data set for as long as it has a value or a stamp that this commit wrote, or that a revert brought back.
package credit

import (
	"strings"
	"unicode"
)

// A Credit says what a data set is called, and on what terms it may be used.
type Credit struct {
	Title    string `json:"title,omitempty"`
	Licence  string `json:"licence,omitempty"`
	Citation string `json:"citation,omitempty"`
}

const heading = "Data set: "

// Message returns a commit message that ends with the credit, if that isn't empty.
func (c Credit) Message(message string) string {
	if c == (Credit{}) {
		return message
	}
	if message != "" {
		message += "\n\n"
	}
	// Together they leave a fifth of history.MaxMessage for the message itself.
	return message + heading + oneLine(c.Title, 300) + "\nLicence: " + oneLine(c.Licence, 1400) + "\nCitation: " + oneLine(c.Citation, 1500)
}

func oneLine(s string, limit int) string {
	s = strings.Join(strings.FieldsFunc(s, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }), " ")
	if len(s) > limit {
		s = s[:limit] + "…"
	}
	return strings.ToValidUTF8(s, "")
}

// Parse is the inverse of Message.
func Parse(message string) (c Credit, rest string) {
	lines := strings.Split(message, "\n")
	n := len(lines) - 3
	if n < 0 {
		return c, message
	}
	title, ok1 := strings.CutPrefix(lines[n], heading)
	licence, ok2 := strings.CutPrefix(lines[n+1], "Licence: ")
	citation, ok3 := strings.CutPrefix(lines[n+2], "Citation: ")
	if !ok1 || !ok2 || !ok3 {
		return c, message
	}
	rest, _ = cutSources(withoutCredit(message))
	rest, _ = cutEventsMark(rest)
	return Credit{title, licence, citation}, rest
}

// String is the credit on one line, safe for a terminal.
func (c Credit) String() string {
	var parts []string
	for _, p := range [][2]string{{"", c.Title}, {"Licence: ", c.Licence}, {"Cite as: ", c.Citation}} {
		if p[1] != "" {
			parts = append(parts, p[0]+strings.TrimSuffix(oneLine(p[1], len(p[1])), ".")+".")
		}
	}
	return strings.Join(parts, " ")
}
