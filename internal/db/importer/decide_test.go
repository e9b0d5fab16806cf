package importer

import (
	"encoding/binary"
	"testing"
)

// Builds of protocol 14 wrote the reading 12, and read some measurements otherwise.
func TestAnEditedRecordIsSparedTheMendingOfAnEarlierBuildsReading(t *testing.T) {
	const was, is = 1, 2
	for reading, spared := range map[int]bool{12: true, readingNow: false} {
		r := row{was: binary.BigEndian.AppendUint64(nil, was), print: binary.BigEndian.AppendUint64(nil, is)}
		r.contested, r.past = true, idHistory{digest: was, wrote: []entry{{heldCommit: &heldCommit{}}}}
		r.past.wrote[0].label.Reading = reading
		if got := new(plan).spares(&r); got != spared {
			t.Errorf("a row of reading %d is spared: %v", reading, got)
		}
	}
}
