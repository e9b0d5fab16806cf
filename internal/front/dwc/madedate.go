package dwc

import (
	"time"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// madeDate returns the eventDate to give a record that lacks one, if any. A record
// of NDJSON is expected back as it went in, so it gets one only if it names the very day.
func (o *Options) madeDate(fields object.Object, format string, read func(string) (int, error)) string {
	date := terms.DateFromParts(fields, read)
	if o.NoMadeDates || format == formatNDJSON && len(date) < len(time.DateOnly) {
		return ""
	}
	return date
}
