package publish

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tidewater/internal/model/rules"
)

// A Stamp is all that a public commit says, besides a credit. It binds every peer that publishes there later.
type Stamp struct {
	Atlas  string `cbor:",omitempty"` // the source's
	Serial uint64 `cbor:",omitempty"` // of the rules
	Source string `cbor:",omitempty"` // the root that is shown
	Ended  string `cbor:",omitempty"` // the day of the last embargo that has ended
	// Withdraws says that the publication was refused, and the commit has only taken out what is withheld.
	Withdraws bool `cbor:",omitempty"`
}

const stampFormat, none = "Published from atlas %s under rules of serial %d", "none"

const stampEnd, withdrawalMark = " (source %s and last ended embargo %s", ", only to withdraw"

func (s Stamp) String() string {
	text := fmt.Sprintf(stampFormat+stampEnd+")", s.Atlas, s.Serial, cmp.Or(s.Source, none), cmp.Or(s.Ended, none))
	if s.Withdraws {
		return text + withdrawalMark
	}
	return text
}

// ParseStamp reads the message of a public commit. Those of earlier builds end with the serial, and every embargo that was
// over at their time had ended.
func ParseStamp(message string, at time.Time) (s Stamp, ok bool) {
	line, _, _ := strings.Cut(message, "\n")
	line, s.Withdraws = strings.CutSuffix(line, withdrawalMark)
	n, _ := fmt.Sscanf(strings.TrimSuffix(line, ")"), stampFormat+stampEnd, &s.Atlas, &s.Serial, &s.Source, &s.Ended)
	if s.Source, s.Ended = strings.TrimPrefix(s.Source, none), strings.TrimPrefix(s.Ended, none); n == 2 {
		s.Ended = dayOf(at)
	}
	return s, n >= 2
}

func dayOf(t time.Time) string { return t.UTC().Format(time.DateOnly) }

// endedBy returns the day of the last embargo that has ended, and the embargoes that have ended by only one of two clocks.
// One that an earlier publication has ended stays so.
func endedBy(list []rules.Withholding, earlier string, own, other time.Time) (ended string, doubtful []string) {
	agreed, ended := max(earlier, min(dayOf(own), dayOf(other))), earlier
	for _, w := range list {
		if !w.HoldsOn(agreed) {
			ended = max(ended, w.Until)
		} else if !w.HoldsOn(dayOf(own)) {
			doubtful = append(doubtful, cmp.Or(w.Dataset, strings.Join(w.Fields, ", ")))
		}
	}
	return ended, doubtful
}
