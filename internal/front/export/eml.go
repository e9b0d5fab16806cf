package export

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/terms"
)

// A Publication is what the user says of an archive. All of it is optional.
type Publication struct {
	Title, Abstract   string
	Creator           string // the organisation, which is also the contact
	Email             string
	Licence, Citation string
	Core              string // "event" or "occurrence"; by default, as the records came
}

// Check refuses a publication for a format that has no place for it.
func (p Publication) Check(f Format) error {
	if p != (Publication{}) && f != Archive {
		return op.BadInput("only a Darwin Core Archive takes a title, a core and the like, and not %s", f)
	} else if p.Core != "" && p.Core != terms.EventCore && p.Core != terms.OccurrenceCore {
		return op.BadInput("the core must be event or occurrence, not %q", p.Core)
	}
	return nil
}

// OpenLicences are the three that GBIF and OBIS take. They know them by these addresses.
var OpenLicences = map[string]string{
	"CC0":    "http://creativecommons.org/publicdomain/zero/1.0/legalcode",
	"CCBY":   "http://creativecommons.org/licenses/by/4.0/legalcode",
	"CCBYNC": "http://creativecommons.org/licenses/by-nc/4.0/legalcode",
}

func (p Publication) licence() string {
	name := strings.NewReplacer(" ", "", "-", "").Replace(strings.ToUpper(p.Licence))
	if address := OpenLicences[strings.Replace(strings.TrimSuffix(name, "4.0"), "CC01.0", "CC0", 1)]; address != "" {
		return `<ulink url="` + address + `">` + tagged("citetitle", escaped(p.Licence)) + "</ulink>"
	}
	return escaped(p.Licence)
}

func escaped(text string) string {
	var b strings.Builder
	_ = xml.EscapeText(&b, []byte(text)) // a Builder can't fail
	return b.String()
}

// tagged returns an element, or "" if it has no content.
func tagged(name string, content ...string) string {
	if inner := strings.Join(content, ""); inner != "" {
		return "<" + name + ">" + inner + "</" + name + ">"
	}
	return ""
}

// eml is the archive's metadata, with its elements in the order that the schema demands.
func (a *Answer) eml(p Publication) string {
	id := "tidewater:" + escaped(a.Root)
	party := tagged("organizationName", escaped(cmp.Or(p.Creator, "Members of the Tidewater atlas"))) +
		tagged("electronicMailAddress", escaped(p.Email))
	snapshot := fmt.Sprintf("%d records of one exact snapshot. To get them again, query the same root with the same filter: %s",
		a.Records, a.citation())
	rights := tagged("para", p.licence())
	for _, line := range a.Credits.Lines() {
		rights += tagged("para", escaped(line))
	}
	dataset := []string{
		tagged("alternateIdentifier", id),
		tagged("title", escaped(cmp.Or(p.Title, "Occurrences at Tidewater root "+a.Root))),
		tagged("creator", party),
		tagged("abstract", tagged("para", escaped(p.Abstract)), tagged("para", escaped(snapshot))),
		tagged("additionalInfo", tagged("para", escaped(a.OBISRemark()))),
		tagged("intellectualRights", rights),
		tagged("contact", party),
	}
	return fmt.Sprintf(`<eml:eml xmlns:eml="https://eml.ecoinformatics.org/eml-2.2.0" packageId="%s" system="tidewater" xml:lang="eng">
  <dataset>
    %s
  </dataset>
  %s
</eml:eml>`, id, strings.Join(dataset, "\n    "),
		tagged("additionalMetadata", tagged("metadata", tagged("gbif", tagged("citation", escaped(p.Citation))))))
}
