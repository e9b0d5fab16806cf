package terms

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strings"

	"tidewater/internal/front/object"
)

// Meta is an archive's meta.xml: https://dwc.tdwg.org/text/.
type Meta struct {
	XMLName    xml.Name
	Metadata   string      `xml:"metadata,attr"`
	Comment    string      `xml:",comment"` // in an export, the eventsChecksum
	Core       MetaTable   `xml:"core"`
	Extensions []MetaTable `xml:"extension"`
}

type MetaTable struct {
	RowType       string      `xml:"rowType,attr"`
	Encoding      string      `xml:"encoding,attr"`
	Delimiter     string      `xml:"fieldsTerminatedBy,attr"`
	LineEnd       string      `xml:"linesTerminatedBy,attr,omitempty"`
	Quote         *string     `xml:"fieldsEnclosedBy,attr"`
	HeaderLines   int         `xml:"ignoreHeaderLines,attr"`
	Files         []string    `xml:"files>location"`
	ID            *MetaField  `xml:"id"`
	CoreID        *MetaField  `xml:"coreid"`
	CoreIDInGuide *MetaField  `xml:"coreId"` // as the guide's text spells it, and not its schema
	DateFormat    string      `xml:"dateFormat,attr,omitempty"`
	Fields        []MetaField `xml:"field"`
}

type MetaField struct {
	Index   *uint16 `xml:"index,attr"`
	Term    string  `xml:"term,attr,omitempty"`
	Default string  `xml:"default,attr,omitempty"`
}

const MetaFile = "meta.xml"

// Identifies reports whether a table with this field may have records.
func (f MetaField) Identifies() bool {
	name := StandardName(LocalName(f.Term))
	return name == IDField || NamingTerms()[name]
}

func (t MetaTable) HasOccurrences() bool {
	return slices.Contains([]string{
		"occurrence", "simpledarwinrecord", "simpledarwincore", "darwinrecord", "darwincore", "humanobservation",
		"machineobservation", "preservedspecimen", "fossilspecimen", "livingspecimen",
	}, strings.ToLower(LocalName(strings.TrimRight(t.RowType, " /"))))
}

// Of returns the field's cell in a row, or its default.
func (f MetaField) Of(cells []string) string {
	if f.Index == nil || int(*f.Index) >= len(cells) {
		return f.Default
	}
	return cmp.Or(strings.TrimSpace(cells[*f.Index]), f.Default)
}

// Written is of, but keeps the space around a cell.
func (f MetaField) Written(cells []string) string {
	if f.Index != nil && int(*f.Index) < len(cells) && object.Filled(cells[*f.Index]) {
		return cells[*f.Index]
	}
	return f.Default
}
