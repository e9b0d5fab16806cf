package credit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A commit that brings back the values of several data sets has no room for all their credits.
// So the line before its own credit names commits that have them. Its own is for people, and stands in for those
// that a copy names in vain.
// If there is no room to name them all either, commits without edits come before it and name some, and it names those.

const sourcesHeading = "Credits of:"

// A source is a commit. In older messages, the zero value stands for those that there was no room to name.
type source struct {
	Writer record.Writer
	Seq    uint64
}

// Passed is the credits that a commit gives to the records that it writes.
type Passed struct {
	message string
	joined  Credit
	sources []source // none if joined says it all
}

// PassOn returns the credits of the tallied commits, for a commit with the given message.
func (f Finder) PassOn(ctx context.Context, t Tally, message string) (Passed, error) {
	found, err := f.find(ctx, t)
	if err != nil {
		return Passed{}, err
	}
	delete(found.sources, Credit{})
	var all Credits
	sources := found.outlines.preferIn(found.sources)
	for _, c := range slices.SortedFunc(maps.Keys(found.sources), func(a, b Credit) int { return cmp.Compare(a.String(), b.String()) }) {
		all.Datasets, sources = append(all.Datasets, Dataset{Credit: c}), append(sources, found.sources[c])
	}
	joined := all.Joined()
	if len(sources) <= 1 && len(found.unknown) == 0 && len(found.outlines) == 0 {
		return Passed{message: message, joined: joined}, nil
	}
	slices.SortFunc(found.unknown, func(a, b source) int {
		return cmp.Or(bytes.Compare(a.Writer[:], b.Writer[:]), cmp.Compare(a.Seq, b.Seq))
	})
	joined = Credit{Title: cmp.Or(joined.Title, "Those of the values that it restores"), Licence: oneLine(joined.Licence, 300), Citation: oneLine(joined.Citation, 300)}
	return Passed{message, joined, slices.Concat(sources, found.unknown)}, nil
}

// Messages returns those of a writer's commits from number first on. The last is of the one with the edits, and is nearly always the only one.
func (p Passed) Messages(w record.Writer, first uint64) (messages []string) {
	if len(p.sources) == 0 {
		return []string{p.joined.Message(p.message)}
	}
	for sources := slices.Clip(p.sources); ; {
		message, rest := naming(p.message, p.joined, sources)
		if len(rest) == 0 {
			return append(messages, message)
		}
		message, rest = naming("Name credits for the revert that follows", Credit{Title: "Those of the values that it restores"}, sources)
		sources = append(rest, source{w, first + uint64(len(messages))})
		messages = append(messages, message)
	}
}

// naming returns a message that names as many sources as fit, but at least one, and those that are left.
func naming(message string, c Credit, sources []source) (_ string, rest []source) {
	message += "\n\n" + sourcesHeading
	room := history.MaxMessage - len(c.Message(message))
	for i, s := range sources {
		text := fmt.Sprintf(" %s:%d", s.Writer, s.Seq)
		if room -= len(text); room < 0 && i > 0 {
			return c.Message(message), sources[i:]
		}
		message += text
	}
	return c.Message(message), nil
}

func parseWithSources(message string) (c Credit, sources []source) {
	c, _ = Parse(message)
	_, line := cutSources(withoutCredit(message))
	for word := range strings.FieldsSeq(line) {
		var s source
		digits, number, _ := strings.Cut(word, ":")
		writer, err := hex.DecodeString(digits)
		seq, seqErr := strconv.ParseUint(number, 10, 40)
		if err != nil || seqErr != nil || len(writer) != len(s.Writer) || c == (Credit{}) {
			return c, nil
		}
		sources = append(sources, source{record.Writer(writer), seq})
	}
	return c, sources
}

// withoutCredit returns what comes before a message's last three lines.
func withoutCredit(message string) string {
	lines := strings.Split(message, "\n")
	return strings.TrimSpace(strings.Join(lines[:max(len(lines)-3, 0)], "\n"))
}

func cutSources(text string) (rest, line string) {
	start := strings.LastIndexByte(text, '\n') + 1
	if line, ok := strings.CutPrefix(text[start:], sourcesHeading); ok {
		return strings.TrimSpace(text[:start]), line
	}
	return text, ""
}
