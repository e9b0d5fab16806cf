package history

import (
	"slices"
	"strings"

	"tidewater/internal/model/record"
)

// A rescue may copy commits whose own members can still hand them over. What is undone in a copy is undone in its
// original, so a revert of the rescue must leave those alone. The message of its first commit names their writers.
const (
	// StartOfUnclearRescue is the whole message if that is not known, as in all rescues up to folder version 9.
	StartOfUnclearRescue = startOfRescue

	startOfRescue = "Start of a rescue"
	carriedFor    = "\n\nCarried for current members, by the ends of their writers: "
	carriedNone   = "\n\nNothing was carried for current members"
)

// StartOfRescue returns that message. Hundreds of writers get fewer digits each, and so may stand for others too.
func StartOfRescue(carried []record.Writer) string {
	if len(carried) == 0 {
		return startOfRescue + carriedNone
	}
	for digits := 10; ; digits-- {
		ends := make([]string, len(carried))
		for i, w := range carried {
			ends[i] = w.String()[len(w.String())-digits:]
		}
		slices.Sort(ends)
		if message := startOfRescue + carriedFor + strings.Join(slices.Compact(ends), " "); len(message) <= MaxMessage {
			return message
		}
	}
}

// IsCarriedIn reports whether such a message names a writer.
func IsCarriedIn(message string, w record.Writer) bool {
	ends, ok := strings.CutPrefix(message, startOfRescue+carriedFor)
	digits := w.String()
	return ok && slices.ContainsFunc(strings.Fields(ends), func(end string) bool { return strings.HasSuffix(digits, end) })
}

// TellsOfCarried is false for a message that doesn't say whether anything was carried.
func TellsOfCarried(message string) bool { return message != startOfRescue }
