package survey

import (
	"strconv"
	"time"
)

var (
	protocols = []string{"otter trawl", "beam trawl", "Van Veen grab", "box corer", "WP2 net", "bongo net", "longline", "Niskin bottle"}
	stages    = []string{"adult", "adult", "adult", "juvenile", "juvenile", "larva", "egg", "subadult"}
	words     = []string{
		"damaged", "specimen", "kept", "in", "ethanol", "formalin", "frozen", "released", "alive", "photo", "taken",
		"net", "torn", "cod-end", "subsample", "of", "catch", "gravid", "parasites", "on", "gills", "fragment", "only",
		"tissue", "otoliths", "removed", "uncertain", "checked", "ashore", "mud", "sand", "shell", "gravel", "swell",
		"stomach", "empty", "full", "tagged", "recount", "sieve", "0.5 mm", "colony", "attached", "to", "kelp", "4 °C",
	}
)

// AppendID appends the occurrenceID of r.
func (w *World) AppendID(b []byte, r *Record) []byte {
	if w.Profile == Scattered {
		id := w.rand(streamID, uint64(r.Serial))
		hi, lo := id.next(), id.next()
		b = append(appendHex(b, hi>>32, 8), '-')
		b = append(appendHex(b, hi>>16, 4), '-')
		b = append(appendHex(b, hi, 4), '-')
		b = append(appendHex(b, lo>>48, 4), '-')
		return appendHex(b, lo, 12)
	}
	b = appendEventID(append(b, "urn:catalog:"...), r)
	return appendPadded(append(b, ':'), r.Serial%haulRecords-int64(r.event)+1, 2)
}

// ID returns the occurrenceID of r.
func (w *World) ID(r *Record) string { return string(w.AppendID(nil, r)) }

// AppendJSON appends r as one JSON object, without a newline.
func (w *World) AppendJSON(b []byte, r *Record) []byte {
	event := w.rand(streamEvent, uint64(r.Serial-r.Serial%haulRecords)+uint64(r.event))
	b = w.AppendID(append(b, `{"occurrenceID":"`...), r)
	b = appendEventID(append(b, `","eventID":"`...), r)
	b = append(append(b, `","basisOfRecord":"HumanObservation","samplingProtocol":"`...), protocols[(r.Serial/cruiseRecords+int64(r.vessel))%int64(len(protocols))]...)
	depth := int64(r.depth)*5 + event.below(int64(r.depth)*5)
	b = appendDecimal(append(b, `","minimumDepthInMeters":`...), depth, 1)
	b = appendDecimal(append(b, `,"maximumDepthInMeters":`...), depth+event.below(150), 1)
	b = w.appendParts(b, r, allParts)
	media := w.rand(streamMedia, uint64(r.Serial))
	b = appendNoise(append(b, `,"associatedMedia":"img/`...), &media, 32+w.Payload)
	return append(b, `"}`...)
}

// appendParts appends the fields of the given parts, each after a comma.
func (w *World) appendParts(b []byte, r *Record, parts Parts) []byte {
	if parts&Taxon != 0 {
		b = append(b, w.taxa[r.taxon].fields...)
	}
	if parts&Date != 0 {
		b = appendDate(b, r.date)
	}
	if parts&Place != 0 {
		b = appendPlace(b, r.place)
	}
	if parts&Details != 0 {
		b = appendDetails(b, rng(r.details))
	}
	if parts&Remarks != 0 && r.remarks != 0 {
		b = appendRemarks(b, rng(r.remarks))
	}
	return b
}

func appendInstitution(b []byte, vessel uint16) []byte {
	code := mix(uint64(vessel/8) + 1)
	return append(b, 'A'+byte(code%26), 'A'+byte(code>>8%26), 'A'+byte(code>>16%26), 'I')
}

func appendEventID(b []byte, r *Record) []byte {
	b = appendPadded(append(appendInstitution(b, r.vessel), ":V"...), int64(r.vessel), 3)
	b = appendPadded(append(b, "-C"...), r.Serial/cruiseRecords, 5)
	b = appendPadded(append(b, ":H"...), r.Serial%cruiseRecords/haulRecords+1, 3)
	return appendPadded(append(b, '-'), int64(r.event), 2)
}

func appendDate(b []byte, d date) []byte {
	if d.form == dateMissing {
		return b
	}
	b = append(b, `,"eventDate":"`...)
	t := time.Unix(d.at, 0).UTC()
	switch d.form {
	case dateUTC:
		b = t.AppendFormat(b, time.RFC3339)
	case dateOffset:
		b = t.Add(-8*time.Hour).AppendFormat(b, time.RFC3339)
		b = append(b[:len(b)-1], "-08:00"...)
	case dateLocal:
		b = t.AppendFormat(b, time.RFC3339)
		b = b[:len(b)-1]
	case dateDay:
		b = t.AppendFormat(b, time.DateOnly)
	case dateInterval:
		b = t.AddDate(0, 0, 2).AppendFormat(append(t.AppendFormat(b, time.DateOnly), '/'), time.DateOnly)
	case dateMonth:
		b = t.AppendFormat(b, "2006-01")
	case dateUnreadable:
		b = t.AppendFormat(b, "about January '06")
	}
	return append(b, '"')
}

func appendPlace(b []byte, p place) []byte {
	switch p.form {
	case placeMissing:
		return b
	case placeUnreadable:
		b = strconv.AppendInt(append(b, `,"decimalLatitude":"`...), int64(p.lat/degree), 10)
		b = append(b, `° 30' approx."`...)
	case placeOutside:
		b = append(b, `,"decimalLatitude":999`...)
	case placeGood:
		b = appendDecimal(append(b, `,"decimalLatitude":`...), int64(p.lat), 6)
	}
	return appendDecimal(append(b, `,"decimalLongitude":`...), int64(p.lon), 6)
}

func appendDetails(b []byte, r rng) []byte {
	b = strconv.AppendInt(append(b, `,"individualCount":`...), int64(r.zipf(9))+1, 10)
	b = appendDecimal(append(b, `,"organismQuantity":`...), int64(r.zipf(12))*1000+r.below(1000), 3)
	b = append(append(b, `,"lifeStage":"`...), pick(&r, stages)...)
	b = appendHex(append(b, `","materialSampleID":"`...), r.next(), 16)
	return append(appendHex(b, r.next(), 16), '"')
}

func appendRemarks(b []byte, r rng) []byte {
	b = append(b, `,"occurrenceRemarks":"`...)
	for range r.between(2, 8) {
		b = append(append(b, pick(&r, words)...), ' ')
	}
	return append(strconv.AppendInt(append(b, '#'), r.below(10_000), 10), '"')
}

func appendNoise(b []byte, r *rng, n int) []byte {
	const base64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	var word uint64
	for i := range n {
		if i%10 == 0 {
			word = r.next()
		}
		b = append(b, base64[word&63])
		word >>= 6
	}
	return b
}

// appendHex appends the lowest digits of v.
func appendHex(b []byte, v uint64, digits int) []byte {
	for shift := 4 * (digits - 1); shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[v>>shift&15])
	}
	return b
}

var powersOfTen = [...]int64{1, 10, 100, 1000, 10_000, 100_000, 1_000_000}

func appendPadded(b []byte, v int64, width int) []byte {
	for ; width > 1 && v < powersOfTen[width-1]; width-- {
		b = append(b, '0')
	}
	return strconv.AppendInt(b, v, 10)
}

// appendDecimal appends v / 10^places.
func appendDecimal(b []byte, v int64, places int) []byte {
	if v < 0 {
		b, v = append(b, '-'), -v
	}
	b = strconv.AppendInt(b, v/powersOfTen[places], 10)
	return appendPadded(append(b, '.'), v%powersOfTen[places], places)
}
