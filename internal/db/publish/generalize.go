package publish

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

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

// keptFields are all that a generalized record keeps as they are. None has prose, a place, a depth, a time or a person,
// and none is a key into another collection, which may have the position.
var keptFields = func() map[string]bool {
	kept := map[string]bool{}
	for field := range strings.FieldsSeq(`scientificName scientificNameID scientificNameAuthorship taxonRank
		kingdom phylum class order family genus specificEpithet infraspecificEpithet
		basisOfRecord occurrenceStatus individualCount organismQuantity organismQuantityType sex lifeStage year month day
		datasetID datasetKey datasetName institutionCode license licence rights rightsHolder accessRights`) {
		kept[string(record.NameOf(field))] = true
	}
	return kept
}()

const (
	cellRemark     = "The position is the middle of a cell of %v degrees, and the date has no time of day."
	withheldRemark = "To protect a taxon, the exact position, the depth, measurements, media, remarks and most other fields are withheld, " +
		"and the ids of the record and its events are replaced."
)

var remarkField, uncertaintyField = record.NameOf("dataGeneralizations"), record.NameOf("coordinateUncertaintyInMeters")

// cellOfPublic returns the cell of a public record, or 0 if it is exact.
func cellOfPublic(id, fields []byte) microdegrees {
	if !bytes.HasPrefix(id, []byte(hashedPrefix)) {
		return 0
	}
	var degrees float64
	_, _ = fmt.Sscanf(string(stateOf(fields).Lookup(remarkField).Bytes), cellRemark, &degrees)
	return microdegrees(math.Round(degrees * 1e6))
}

type field struct {
	name  record.Name
	value record.Text
}

// generalize returns the fields that a record has in public if it is of a protected occasion.
func generalize(s record.State, cell microdegrees, h *hasher) (list []byte) {
	var fields []field
	set := func(name record.Name, value string, quoted bool) {
		fields = append(fields, field{name, record.Text{Bytes: []byte(value), Quoted: quoted}})
	}
	_, all := s.Cut()
	for it := record.Iterate(all); it.Next(); {
		if keptFields[string(it.Name)] && (it.Value.Quoted || !bytes.ContainsAny(it.Value.Bytes, "[{")) {
			fields = append(fields, field{it.Name, it.Value})
		}
	}
	var higher []string
	for rank, id := range index.EventsOf(s) {
		if id != "" && rank < 2 {
			set(record.NameOf(view.EventFields[rank]), h.eventID(id), true)
		} else if id != "" {
			higher = append(higher, `"`+h.eventID(id)+`"`)
		}
	}
	if higher != nil {
		set(view.HigherName, "["+strings.Join(higher, ",")+"]", false)
	}
	if date := dateOf(s); date != "" {
		set(record.NameOf("eventDate"), date, true)
	}
	if lon, lat, placed := index.Microdegrees(s); placed {
		west, east := edges(microdegrees(lon), cell, maxLongitude)
		south, north := edges(microdegrees(lat), cell, maxLatitude)
		set(record.NameOf(record.LongitudeField), ((west + east) / 2).String(), false)
		set(record.NameOf(record.LatitudeField), ((south + north) / 2).String(), false)
		set(record.NameOf(datum.Field), "EPSG:4326", true)
		set(uncertaintyField, strconv.FormatFloat(radius(east-west, south, north)+ownUncertainty(s), 'f', 0, 64), false)
	}
	set(remarkField, fmt.Sprintf(cellRemark, cell), true)
	set(record.NameOf("informationWithheld"), withheldRemark, true)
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

// ownUncertainty is in whole kilometres, as the exact figure could tell which site it is. Another datum adds one.
func ownUncertainty(s record.State) float64 {
	metres, _ := strconv.ParseFloat(strings.TrimSpace(string(s.Lookup(uncertaintyField).Bytes)), 64)
	if !(metres > 0 && metres < 1e8) {
		metres = 0
	}
	if datum.IsOther(string(s.Lookup(record.NameOf(datum.Field)).Unescaped(nil))) {
		metres += 1000
	}
	return math.Ceil(metres/1000) * 1000
}

var (
	timeOfDay = regexp.MustCompile(`[T ]\d[^/]*`)
	onlyDays  = regexp.MustCompile(`^\d{4}(-\d\d(-\d\d)?)?(/\d{4}(-\d\d(-\d\d)?)?)?$`)
)

// dateOf returns a record's date without a time of day, which a vessel's track would turn into a position.
func dateOf(s record.State) string {
	_, _, _, written := s.Indexed()
	if date := timeOfDay.ReplaceAllString(string(written.Unescaped(nil)), ""); onlyDays.MatchString(date) {
		return date
	} else if start, dated := index.Start(s); dated {
		return start.Format(time.DateOnly)
	}
	return ""
}
