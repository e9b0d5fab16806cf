package harness

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"tidewater"
)

// Sighting n lies at longitude n%20.
var (
	West = tidewater.Filter{BBox: "0,0,5,20"}
	East = tidewater.Filter{BBox: "15,0,20,20"}
)

func IDOf(n int) string { return fmt.Sprintf("r%07d", n*7919%1000003) }

// NoiseBytes is how much of each sighting no codec can shrink.
const NoiseBytes = 48

func Noise(seed, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(b)
	return b
}

func Sighting(n int) string {
	return fmt.Sprintf(`{"occurrenceID":%q,"scientificName":"Species %d","decimalLongitude":%d.5,"decimalLatitude":%d.5,"eventDate":"%d-06","tag":"%x"}`,
		IDOf(n), n%7, n%20, n/20%20, 1950+n%70, Noise(n, NoiseBytes))
}

func Sightings(from, to int) *bytes.Buffer {
	var b bytes.Buffer
	for n := from; n < to; n++ {
		b.WriteString(Sighting(n) + "\n")
	}
	return &b
}

func Put(n int) string { return `{"op":"put","doc":` + Sighting(n) + `}` }

func Patch(n int, set string) string {
	return `{"op":"patch","id":"` + IDOf(n) + `","set":{` + set + `}}`
}

func Remove(n int) string { return `{"op":"delete","id":"` + IDOf(n) + `"}` }

func Puts(from, to int) (edits []string) {
	for n := from; n < to; n++ {
		edits = append(edits, Put(n))
	}
	return edits
}

// Photo puts a record with so many bytes that no codec can shrink.
func Photo(n, size int) string {
	return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"photo":"%x"}}`, IDOf(n), Noise(n, size))
}

func DocA(fields string) string { return `{"occurrenceID":"a",` + fields + `}` }

func PutA(fields string) string { return `{"op":"put","doc":` + DocA(fields) + `}` }

func SetA(fields string) string { return `{"op":"patch","id":"a","set":{` + fields + `}}` }
