package dwc

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"regexp"
	"strings"

	"tidewater"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// readMetadata returns the name and the credit in an archive's EML file, if it has one.
func readMetadata(files fs.FS, eml string) dataset {
	var doc struct {
		ID       string  `xml:"packageId,attr"`
		System   string  `xml:"system,attr"`
		Titles   []prose `xml:"dataset>title"`
		Rights   prose   `xml:"dataset>intellectualRights"`
		Licensed prose   `xml:"dataset>licensed"`
		Citation prose   `xml:"additionalMetadata>metadata>gbif>citation"`
	}
	if !exists(files, eml) {
		return dataset{}
	} else if err := rawtable.ReadXML(files, eml, &doc); err != nil {
		return dataset{unreadable: fmt.Errorf("%s: %w", eml, err)}
	}
	root, isOwn := strings.CutPrefix(doc.ID, terms.CitationKey+":")
	if !isOwn {
		root = ""
	}
	return dataset{name: packageName(doc.ID), exported: doc.System == terms.CitationKey, root: asRoot(root), credit: tidewater.Credit{
		Title: string(append(doc.Titles, "")[0]), Licence: string(cmp.Or(doc.Rights, doc.Licensed)), Citation: string(doc.Citation),
	}}
}

// prose is all the text within an element of EML, and then the addresses that it links to.
type prose string

func (p *prose) UnmarshalXML(d *xml.Decoder, start xml.StartElement) error {
	var text, links strings.Builder
	for token := xml.Token(start); ; {
		switch t := token.(type) {
		case xml.CharData:
			text.Write(t)
		case xml.StartElement:
			if t.Name.Local != "ulink" && t.Name.Local != "citetitle" {
				text.WriteByte(' ')
			}
			for _, a := range t.Attr {
				if a.Name.Local == "url" || a.Name.Local == "identifier" {
					links.WriteString(" (" + a.Value + ")")
				}
			}
		}
		var err error
		if token, err = d.Token(); err == io.EOF { // the decoder ends with the element
			*p = prose(strings.Join(strings.Fields(text.String()+links.String()), " "))
			return nil
		} else if err != nil {
			return err
		}
	}
}

// packageName returns what names the data set in all of its versions, or "".
func packageName(id string) string {
	name := regexp.MustCompile(`/v[\d.]+$`).ReplaceAllString(strings.TrimSpace(id), "")
	if u, err := url.Parse(name); err == nil && u.Host != "" {
		if resource := cmp.Or(u.Query().Get("id"), u.Query().Get("r")); resource != "" {
			return u.Host + "/" + resource // an IPT's address, less what changes when it moves to https
		}
	}
	return name
}
