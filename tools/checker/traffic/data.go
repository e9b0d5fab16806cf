package traffic

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tidewater/tools/checker/history"
)

// Records fall in three ranges of ids. Everyone edits the hot ones, a few of them most of
// the time; large commits rewrite stretches of the bulk; imports add new ones.
const (
	hotRecords  = 120
	bulkRecords = 4000
)

// dice draws data. Values come from short lists, so that writers often agree, filters land
// exactly on edges, and old values come back.
type dice struct{ *rand.Rand }

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) chance(percent int) bool { return d.IntN(100) < percent }

// skewed favours small numbers heavily.
func (d dice) skewed(n int) int { return int(float64(n) * d.Float64() * d.Float64() * d.Float64()) }

func (d dice) hotID() string { return fmt.Sprintf("h/%03d", d.skewed(hotRecords)) }
func bulkID(i int) string    { return fmt.Sprintf("b/%04d", i) }

func (d dice) species() string { return speciesNames()[d.skewed(12)%8] }

func speciesNames() []string {
	long := strings.Repeat("Parastratiosphecomyia ", 15) // alike for longer than a key is
	return []string{"Gadus morhua", "Gadus", "Clupea harengus", "gadus morhua", "Sébastes 鱈", long + "a", long + "b", "Mola mola"}
}

func (d dice) degrees(limit int) string {
	switch d.IntN(6) {
	case 0:
		return oneOf(d, fmt.Sprint(limit), fmt.Sprint(-limit), "0", "-0.0", "1e1", "10.000000000000000001", "9.9999999", "10")
	case 1, 2:
		return fmt.Sprintf("%.6f", (2*d.Float64()-1)*float64(limit))
	}
	return fmt.Sprintf("%.1f", 8+4*d.Float64())
}

func (d dice) instant() string {
	day := fmt.Sprintf("2024-%02d-%02d", 1+d.skewed(12), 1+d.IntN(3))
	return oneOf(d, day, day, day+"T00:00:00Z", day+"T23:30:00-02:00", day+"T01:30:00", day+"T01:30:00.5Z", day[:7], day[:4], "0001-01-01", "1969-12-31T23:59:59Z")
}

func (d dice) noise(bytes int) string {
	raw := make([]byte, bytes)
	for i := range raw {
		raw[i] = byte(d.Uint32())
	}
	return base64.RawURLEncoding.EncodeToString(raw)
}

func fieldNames() []string {
	return []string{"scientificName", "decimalLatitude", "decimalLongitude", "eventDate", "individualCount", "occurrenceRemarks", "extra"}
}

// value returns the JSON text of a value for a field.
func (d dice) value(field string) string {
	if d.chance(4) {
		return oneOf(d, `"unknown"`, "null", "200.5", "-180.0000001", "true")
	}
	switch field {
	case "scientificName":
		return `"` + d.species() + `"`
	case "decimalLatitude":
		return d.degrees(90)
	case "decimalLongitude":
		return d.degrees(180)
	case "eventDate":
		return `"` + d.instant() + oneOf(d, "", "", "", "", "/2025-01-01") + `"`
	case "individualCount":
		return fmt.Sprint(d.IntN(3))
	case "occurrenceRemarks":
		return `"` + d.noise(6) + `"`
	}
	return oneOf(d, "123456789012345678901234567890", "0.10000000000000000000001", "1.0", "1.00", `{"b":[1,null],"a":"<&>"}`, `""`, `"\"é\n"`)
}

// members returns `"field":value` for some fields, each with the given chance.
func (d dice) members(percent int) (members []string) {
	for _, field := range fieldNames() {
		if d.chance(percent) {
			members = append(members, fmt.Sprintf("%q:%s", field, d.value(field)))
		}
	}
	return members
}

// doc returns a record with padding bytes that don't compress.
func (d dice) doc(id string, padding int) string {
	members := append(d.members(85), fmt.Sprintf(`"occurrenceID":%q`, id))
	if padding > 0 {
		members = append(members, `"padding":"`+d.noise(padding)+`"`)
	}
	return "{" + strings.Join(members, ",") + "}"
}

func put(doc string) string     { return `{"op":"put","doc":` + doc + `}` }
func remove(id string) string   { return fmt.Sprintf(`{"op":"delete","id":%q}`, id) }
func marker(name string) string { return fmt.Sprintf(`{"occurrenceID":%q}`, history.MarkerPrefix+name) }

func (d dice) patch(id string) string {
	field, set, unset := oneOf(d, fieldNames()...), d.members(20), ""
	set = slices.DeleteFunc(set, func(member string) bool { return strings.HasPrefix(member, `"`+field) })
	if d.chance(20) {
		unset = fmt.Sprintf(`,"unset":[%q]`, field)
	} else {
		set = append(set, fmt.Sprintf("%q:%s", field, d.value(field)))
	}
	return fmt.Sprintf(`{"op":"patch","id":%q,"set":{%s}%s}`, id, strings.Join(set, ","), unset)
}

func idRange(from, to string) []string { return []string{"--id-from=" + from, "--id-to=" + to} }
func hotFilter() []string              { return idRange("h/", "h0") }
func markerFilter() []string           { return idRange(history.MarkerPrefix, history.MarkerEnd) }

// filter returns flags of any shape, none at all included.
func (d dice) filter() (flags []string) {
	if d.chance(45) {
		for range 1 + d.skewed(5) {
			flags = append(flags, "--species="+d.species())
		}
	}
	if d.chance(10) {
		flags = append(flags, fmt.Sprint("--where=individualCount=", 1+d.IntN(2)))
	}
	if d.chance(45) {
		south, north := oneOf(d, "-90", "0", "9.5", "10"), oneOf(d, "10", "10.5", "45.123456", "90")
		flags = append(flags, fmt.Sprintf("--bbox=%s,%s,%s,%s", d.degrees(180), south, d.degrees(180), north))
	}
	switch d.IntN(7) {
	case 0:
		flags = append(flags, "--from="+d.instant())
	case 1:
		flags = append(flags, "--to="+d.instant())
	case 2:
		flags = append(flags, "--from="+oneOf(d, "1969", "2024", "2024-01-01T01:30:00Z"), "--to="+oneOf(d, "2024-01-02", "2024-01-02T01:30:00Z", "2024-03"))
	}
	switch start := d.IntN(bulkRecords); d.IntN(8) {
	case 0:
		flags = append(flags, idRange(bulkID(start), bulkID(start+1+d.skewed(1000)))...)
	case 1:
		flags = append(flags, "--id-from="+d.hotID())
	case 2:
		flags = append(flags, hotFilter()...)
	}
	return flags
}

// conditions returns one or two comparisons with numbers that records have, or all but have.
func (d dice) conditions() (flags []string) {
	for range 1 + d.IntN(2) {
		field, number := "individualCount", oneOf(d, "0", "1", "2.0", "200.5", "-180")
		if d.chance(50) {
			field, number = "extra", oneOf(d, "1", "0.1", "0.10000000000000000000001", "123456789012345678901234567890", "123456789012345678901234567889")
		}
		flags = append(flags, "--where="+field+oneOf(d, "=", "!=", "<", "<=", ">", ">=")+number)
	}
	return flags
}
