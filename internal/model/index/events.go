package index

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// A series stands for the events whose ids begin with some prefix, and differ after that only in their digits. A haul
// that is recorded at sea is mostly in the series of its cruise's earlier hauls. Among the events of a filter, a series
// is its prefix, the noncharacter seriesMark, and what follows without its digits.
const seriesMark = "\U0010FFFE"

const digitSet = "0123456789"

func appendWithoutDigits(dst, id []byte) []byte {
	for _, b := range id {
		if b < '0' || b > '9' {
			dst = append(dst, b)
		}
	}
	return dst
}

func withoutDigits(id string) string { return string(appendWithoutDigits(nil, []byte(id))) }

// A seriesSet has the prefixes of some series, by what their ids are without digits.
type seriesSet map[string][]string

// maxSeries bounds the work on each record. A cruise whose hauls need more has no numbering to go by.
const maxSeries = 64

func seriesAmong(events []string) seriesSet {
	set, n := seriesSet{}, 0
	for _, event := range events {
		if prefix, rest, ok := strings.Cut(event, seriesMark); ok && n < maxSeries {
			form := withoutDigits(prefix + rest)
			set[form], n = append(set[form], prefix), n+1
		}
	}
	return set
}

// has reports whether one of the series has all ids that are like id, and begin with its first fixed bytes.
func (s seriesSet) has(id []byte, fixed int) bool {
	var scratch textBuffer
	return len(s) > 0 && slices.ContainsFunc(s[string(appendWithoutDigits(scratch[:0], id))], func(prefix string) bool {
		return bytes.HasPrefix(id[:fixed], []byte(prefix))
	})
}

// eventsWithin compares the events of two filters. One that has none allows any.
func eventsWithin(some, more []string) bool {
	series := seriesAmong(more)
	others := slices.DeleteFunc(slices.Clone(some), func(event string) bool {
		prefix, rest, _ := strings.Cut(event, seriesMark)
		return series.has([]byte(prefix+rest), len(prefix))
	})
	return len(some) > 0 && len(others) == 0 || isAmong(others, more)
}

// WithSeries returns a filter that an Inner has made, with the series of the events that it found as further choices.
func (f Filter) WithSeries() Filter {
	events := f.events()
	if len(events) < 2 {
		return f
	}
	prefixes := map[string]string{}
	for _, id := range events[1:] {
		form, prefix := withoutDigits(id), id
		if form == id {
			continue
		} else if rest, ok := strings.CutPrefix(id, events[0]); ok && rest != "" {
			prefix = id[:len(events[0])+1] // a new station's hauls are in the series too
		}
		if other, seen := prefixes[form]; seen {
			for !strings.HasPrefix(other, prefix) {
				prefix = prefix[:len(prefix)-1]
			}
		}
		prefixes[form] = prefix
	}
	if len(prefixes) > maxSeries {
		return f
	}
	for _, form := range slices.Sorted(maps.Keys(prefixes)) {
		prefix := strings.TrimRight(strings.ToValidUTF8(prefixes[form], ""), digitSet)
		events = append(events, prefix+seriesMark+strings.TrimPrefix(form, withoutDigits(prefix)))
	}
	f.Event = strings.Join(events, eventSeparator)
	return f
}
