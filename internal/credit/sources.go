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

	"tidewater/internal/history"
	"tidewater/internal/record"
)

// A commit that brings back the values of several data sets has no room for all their credits.
// So the line before its own credit names commits that have them. Its own is for people, and for older peers.

const sourcesHeading = "Credits of:"

// A source is a commit. The zero value stands for those that there was no room to name.
type source struct {
	Writer record.Writer
	Seq    uint64
}

// PassOn returns a commit message that gives the credits of the tallied commits to the records that it writes.
func (f Finder) PassOn(ctx context.Context, t Tally, message string) (string, error) {
	found, err := f.find(ctx, t)
	if err != nil {
		return "", err
	}
	delete(found.sources, Credit{})
	var all Credits
	var sources []source
	for _, c := range slices.SortedFunc(maps.Keys(found.sources), func(a, b Credit) int { return cmp.Compare(a.String(), b.String()) }) {
		all.Datasets, sources = append(all.Datasets, Dataset{Credit: c}), append(sources, found.sources[c])
	}
	joined := all.Joined()
	if len(sources) <= 1 && len(found.unknown) == 0 {
		return joined.Message(message), nil
	}
	slices.SortFunc(found.unknown, func(a, b source) int {
		return cmp.Or(bytes.Compare(a.Writer[:], b.Writer[:]), cmp.Compare(a.Seq, b.Seq))
	})
	joined = Credit{Title: cmp.Or(joined.Title, "Those of the values that it restores"), Licence: oneLine(joined.Licence, 300), Citation: oneLine(joined.Citation, 300)}
	message += "\n\n" + sourcesHeading
	room := history.MaxMessage - len(joined.Message(message))
	for _, s := range slices.Concat(sources, found.unknown) {
		if room < 2*maxSourceBytes {
			s = source{}
		}
		text := fmt.Sprintf(" %s:%d", s.Writer, s.Seq)
		if message, room = message+text, room-len(text); s == (source{}) {
			break
		}
	}
	return joined.Message(message), nil
}

const maxSourceBytes = 48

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
