package publish

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/db/view"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// microdegrees are millionths of a degree, in which cells are exact.
type microdegrees int64

const maxLongitude, maxLatitude microdegrees = 180e6, 90e6

func (m microdegrees) String() string { return strconv.FormatFloat(float64(m)/1e6, 'f', -1, 64) }

// A hasher makes the ids of one public atlas. Without its key nobody can try guesses against them.
type hasher struct{ mac hash.Hash }

const hashedPrefix = "generalized:"

func newHasher(key []byte, publicAtlas string) *hasher {
	own := hmac.New(sha256.New, key) // so that an atlas which was started afresh has other ids than the old one's history
	own.Write([]byte(publicAtlas))
	return &hasher{hmac.New(sha256.New, own.Sum(nil))}
}

func (h *hasher) sum(kind byte, id []byte) []byte {
	h.mac.Reset()
	h.mac.Write(append([]byte{kind}, id...))
	return hex.AppendEncode([]byte(hashedPrefix), h.mac.Sum(nil)[:16])
}

func (h *hasher) recordID(id []byte) []byte { return h.sum('r', id) }
func (h *hasher) eventID(id string) string  { return string(h.sum('e', []byte(spelling.Normal(id)))) }

// events hashes the id of an event, or those of a list. If isSecret is not nil, it leaves those of which that is false.
func (h *hasher) events(value record.Text, isSecret func(id string) bool) record.Text {
	one := func(value record.Text) record.Text {
		if id := string(value.Unescaped(nil)); isSecret == nil || isSecret(id) {
			return quoted(h.eventID(id))
		}
		return value
	}
	if value.Quoted || value.Bytes[0] != '[' {
		return one(value)
	}
	var ids []string
	for _, id := range gjson.ParseBytes(value.Bytes).Array() {
		ids = append(ids, string(one(record.TextOfJSON([]byte(id.Raw))).AppendJSON(nil)))
	}
	return record.Text{Bytes: []byte("[" + strings.Join(ids, ",") + "]")}
}

// keptFields are all that a generalized record keeps, each with the test of a value that is no free text. None has a place,
// a depth, a time or a person, and none is a key into another collection, which may have the position.
var keptFields = func() map[string]func(string) bool {
	kept := map[string]func(string) bool{}
	add := func(fields string, isPlain func(string) bool) {
		for field := range strings.FieldsSeq(fields) {
			kept[field] = isPlain
		}
	}
	add("kingdom phylum class order family genus specificEpithet infraspecificEpithet institutionCode", oneName.MatchString)
	add("taxonRank basisOfRecord occurrenceStatus organismQuantityType sex lifeStage license licence rights accessRights", isChoice)
	add("individualCount year month day", whole.MatchString)
	add("organismQuantity", func(text string) bool { return number.MatchString(text) || isChoice(text) })
	add("scientificNameID", identifier.MatchString)
	add("datasetID datasetKey", func(text string) bool {
		return identifier.MatchString(text) || code.MatchString(text) && !coordinate.MatchString(text)
	})
	add("scientificName scientificNameAuthorship datasetName rightsHolder", func(string) bool { return false })
	return kept
}()

const (
	cellRemark     = "The position is the middle of a cell of %v degrees, and the date has no time of day."
	earlierRemark  = " The position may have been generalized before, too."
	withheldRemark = "To protect a taxon, the exact position, the depth, measurements, media, remarks and most other fields are withheld, " +
		"and the ids of the record and its events are replaced."
)

var (
	remarkField, withheldField       = record.NameOf("dataGeneralizations"), record.NameOf("informationWithheld")
	uncertaintyField, precisionField = record.NameOf("coordinateUncertaintyInMeters"), record.NameOf("coordinatePrecision")
	authorsField                     = record.NameOf("scientificNameAuthorship")
)

// cellOfPublic returns the cell of a public record, or 0 if it is exact.
func cellOfPublic(id, fields []byte) int32 {
	if !bytes.HasPrefix(id, []byte(hashedPrefix)) {
		return 0
	}
	var degrees float64
	_, _ = fmt.Sscanf(string(stateOf(fields).Lookup(remarkField).Bytes), cellRemark, &degrees)
	return int32(math.Round(degrees * 1e6))
}

type field struct {
	name  record.Name
	value record.Text
}

// A generalization makes the public form of a record that is of a protected occasion.
type generalization struct {
	*policy
	names        *protection
	cell         microdegrees
	exact, shown record.State // with the fields that are withheld, and without
}

// kept returns what stays of one field. Free text stays only if the rules list the value, or name the field as public.
func (g generalization) kept(name string, value record.Text) record.Text {
	isPlain, text := keptFields[name], string(value.Unescaped(nil))
	_, _, _, date := g.exact.Indexed()
	when := string(date.Bytes) + textOf(g.exact, dayFields[0])
	switch {
	case isPlain == nil || !value.Quoted && bytes.ContainsAny(value.Bytes, "[{"):
	case isPlain(text) || g.rules.Allows(name, text) || slices.Contains(g.rules.Public, name):
		return value
	case name == "scientificNameAuthorship" && isAuthorship(text, when):
		return value
	case name == "scientificName":
		cut := nameCut{isKnown: g.names.isKnown, wary: !g.names.tree.isEmpty()}
		cut.stated = wordsOf(g.keptText(genusField) + " " + g.keptText(epithetField) + " " + g.keptText(lowerEpithetField))
		cut.isCited = func(rest string) bool { return isAuthorship(rest, when) && oldAuthor.MatchString(rest) }
		if plain := cut.plainName(text, func(rest string) bool {
			old := oldAuthor.FindStringSubmatch(rest)
			return isAuthorship(rest, when) && (rest == g.keptText(authorsField) || old != nil && (old[2] == "" || index.IsWellKnownAuthor(old[2])))
		}); plain != "" {
			return quoted(plain)
		}
	}
	return record.Text{}
}

// keptText returns what stays of a field that is not withheld.
func (g generalization) keptText(name record.Name) string {
	if value := g.shown.Lookup(name); !index.IsBlank(value) {
		return string(g.kept(name.String(), value).Unescaped(nil))
	}
	return ""
}

// fields returns those that are left of those that are not withheld.
func (g generalization) fields() (list []byte) {
	s := g.shown
	var fields []field
	set := func(name string, value record.Text) {
		if len(value.Bytes) > 0 {
			fields = append(fields, field{record.NameOf(name), value})
		}
	}
	_, all := s.Cut()
	for it := record.Iterate(all); it.Next(); {
		if name := it.Name.String(); view.IsEventField(it.Name) && !index.IsBlank(it.Value) {
			set(name, g.hasher.events(g.exact.Lookup(it.Name), nil))
		} else if name == "eventDate" {
			set(name, quoted(daysAsWritten(it.Value)))
		} else {
			set(name, g.kept(name, it.Value))
		}
	}
	remark := fmt.Sprintf(cellRemark, g.cell)
	if lon, lat, placed := index.Microdegrees(s); placed {
		west, east := edges(microdegrees(lon), g.cell, maxLongitude)
		south, north := edges(microdegrees(lat), g.cell, maxLatitude)
		set(record.LongitudeField, record.Text{Bytes: []byte(((west + east) / 2).String())})
		set(record.LatitudeField, record.Text{Bytes: []byte(((south + north) / 2).String())})
		set(datum.Field, quoted("EPSG:4326"))
		if own, known := ownUncertainty(g.exact); known && s.Lookup(uncertaintyField).Equal(g.exact.Lookup(uncertaintyField)) {
			set(uncertaintyField.String(), record.Text{Bytes: strconv.AppendFloat(nil, radius(east-west, south, north)+own, 'f', 0, 64)})
		}
		if !index.IsBlank(g.exact.Lookup(remarkField)) {
			remark += earlierRemark
		}
	}
	set(remarkField.String(), quoted(remark))
	set(withheldField.String(), quoted(withheldRemark))
	slices.SortFunc(fields, func(a, b field) int { return a.name.Compare(b.name) })
	for _, f := range fields {
		list = record.AppendField(list, f.name, f.value)
	}
	return list
}

// edges returns those of a coordinate's cell. Cells count from 0, and end where the world does.
func edges(at, cell, limit microdegrees) (low, high microdegrees) {
	at = min(at, limit-1)
	low = at - (at%cell+cell)%cell
	return max(low, -limit), min(low+cell, limit)
}

// metresPerDegree is the most that one has, which is of latitude at a pole.
const metresPerDegree = 111_700

// radius is at least the distance in metres from a cell's middle to its corners.
func radius(width, south, north microdegrees) float64 {
	nearest := float64(max(south, -north, 0)) / 1e6 // to the equator
	return math.Ceil(math.Hypot(float64(width)*math.Cos(nearest*math.Pi/180), float64(north-south)) / 2e6 * metresPerDegree)
}

// coarseDecimals is as many as a position has that was rounded, or read off a chart.
const coarseDecimals = 1

// ownUncertainty is the most that a record's uncertainty, precision, digits and shape allow. It is in whole kilometres, as
// the exact figure could tell which site it is. Another datum adds one. It is not known if only words tell of it.
func ownUncertainty(s record.State) (metres float64, known bool) {
	known = index.IsBlank(s.Lookup(remarkField))
	for field, unit := range map[*record.Name]float64{&precisionField: metresPerDegree, &uncertaintyField: 1} {
		if n, err := strconv.ParseFloat(strings.TrimSpace(textOf(s, *field)), 64); err == nil && n >= 0 && n*unit < 1e8 {
			metres, known = max(metres, n*unit), known || n > 0
		} else if !index.IsBlank(s.Lookup(*field)) {
			return 0, false
		}
	}
	_, lon, lat, _ := s.Indexed()
	_, lonDecimals, _ := bytes.Cut(lon.Bytes, []byte("."))
	_, latDecimals, _ := bytes.Cut(lat.Bytes, []byte("."))
	if decimals := max(len(lonDecimals), len(latDecimals)); decimals <= coarseDecimals {
		metres = max(metres, math.Pow10(-decimals)*metresPerDegree/math.Sqrt2)
	}
	x, y, _ := index.Microdegrees(s)
	for _, p := range verticesOf(s.Lookup(footprintField).Bytes) {
		if far := math.Hypot(float64(p.lon-x), float64(p.lat-y)) / 1e6 * metresPerDegree; far < 1e8 {
			metres = max(metres, far)
		}
	}
	if datum.IsOther(textOf(s, record.NameOf(datum.Field))) {
		metres += 1000
	}
	return math.Ceil(metres/1000) * 1000, known
}
