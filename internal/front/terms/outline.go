package terms

import (
	"strings"

	"tidewater/internal/base/zstdpool"
	"tidewater/internal/model/history"
)

// An Outline is what a file's tables had that its records don't show. It goes with the import's commit, so it changes no
// record and no id, and an exported archive gets its shape back from it. See journal/archives-to-publish.md.
type Outline struct {
	Dataset     string         `cbor:"1,keyasint,omitempty"`
	Tables      []TableOutline `cbor:"2,keyasint,omitempty"`
	EventFields []string       `cbor:"3,keyasint,omitempty"` // that the table of events fills
	Repeated    []string       `cbor:"4,keyasint,omitempty"` // those in which some event repeats what it would inherit
	Events      []EventOutline `cbor:"5,keyasint,omitempty"`
}

type TableOutline struct {
	_       struct{} `cbor:",toarray"`
	List    string   // the records' field for its rows; "" for the events and the occurrences
	RowType string
	Terms   [][2]string // each column's name, and its address or ""
	Mixed   bool        // some row about one record names an event, as all rows about events do
}

// An EventOutline has the row of a parent event.
type EventOutline struct {
	_     struct{} `cbor:",toarray"`
	ID    string
	Row   string // as JSON
	Basis string // likewise, values that records under it had. A field of Row is out of date once none has that value
}

// An outline takes at most this much memory while it is made, and when it is unpacked.
const OutlineMemory = 32 << 20

// maxTables is far more than any archive has.
const maxTables = 1000

var outlineDecoders = zstdpool.NewDecoders(OutlineMemory)

// UnpackOutline takes one that it can't read, which another program wrote, for none.
func UnpackOutline(packed []byte) (o Outline) {
	if text, err := outlineDecoders.Append(nil, packed); err != nil || history.Unmarshal(text, &o) != nil || len(o.Tables) > maxTables {
		return Outline{}
	}
	return o
}

func IsAddress(term string) bool {
	return strings.Contains(term, "://") || strings.HasPrefix(term, "urn:")
}
