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
}

const stampFormat, none = "Published from atlas %s under rules of serial %d", "none"

const stampEnd = " (source %s and last ended embargo %s"

func (s Stamp) String() string {
	return fmt.Sprintf(stampFormat+stampEnd+")", s.Atlas, s.Serial, cmp.Or(s.Source, none), cmp.Or(s.Ended, none))
}

// ParseStamp reads the message of a public commit. Those of earlier builds end with the serial.
func ParseStamp(message string) (s Stamp, ok bool) {
	line, _, _ := strings.Cut(message, "\n")
	n, _ := fmt.Sscanf(strings.TrimSuffix(line, ")"), stampFormat+stampEnd, &s.Atlas, &s.Serial, &s.Source, &s.Ended)
	s.Source, s.Ended = strings.TrimPrefix(s.Source, none), strings.TrimPrefix(s.Ended, none)
	return s, n >= 2
}

// endedBy returns the day of the last embargo that has ended, and the embargoes that have ended by only one of two clocks.
// One that an earlier publication has ended stays so.
func endedBy(list []rules.Withholding, earlier string, own, other time.Time) (ended string, doubtful []string) {
	day := func(t time.Time) string { return t.UTC().Format(time.DateOnly) }
	agreed, ended := max(earlier, min(day(own), day(other))), earlier
	for _, w := range list {
		if !w.HoldsOn(agreed) {
			ended = max(ended, w.Until)
		} else if !w.HoldsOn(day(own)) {
			doubtful = append(doubtful, cmp.Or(w.Dataset, strings.Join(w.Fields, ", ")))
		}
	}
	return ended, doubtful
}
