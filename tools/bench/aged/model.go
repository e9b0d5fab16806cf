//go:build linux

package aged

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// An area is a strip of the sea, with ids and species of its own.
type area int

// Each caller keeps one of the first areas. Nothing changes there while it is away.
const (
	coldArea   area = area(len(callers)) + iota // what a port call asks for
	bulkArea                                    // grows with the segments
	scribeArea                                  // rewritten by the commits that make the history
	busyArea                                    // where small syncs write
	areas
)

const stripDegrees = 20

func (a area) filter() survey.Filter {
	west := int32(a) * stripDegrees * 1e6
	return survey.Filter{Box: &survey.Box{West: west, East: west + (stripDegrees-1)*1e6, North: 80e6}}
}

func (a area) id(i int) string { return fmt.Sprintf("%d-%09d", a, i) }

// A model is what the atlas must hold. A record follows from its area and number, but for its count, which is kept here.
// Goroutines may use it at once for different records, if they add none.
type model [areas][]int

func (m *model) doc(a area, i int) []byte {
	r := rand.New(rand.NewPCG(uint64(a), uint64(i)))
	return fmt.Appendf(nil, `{"occurrenceID":%q,"scientificName":"Area%d sp%d","decimalLongitude":%d.%03d5,"decimalLatitude":%d.%03d5,`+
		`"eventDate":"%d-%02d-%02d","individualCount":%d}`, a.id(i), a, r.IntN(200), int(a)*stripDegrees+r.IntN(stripDegrees-1), r.IntN(1000),
		r.IntN(80), r.IntN(1000), 1950+r.IntN(75), 1+r.IntN(12), 1+r.IntN(28), m[a][i])
}

// add returns n new records, as lines in the given format.
func (m *model) add(a area, n int, format string) (lines []byte) {
	for range n {
		m[a] = append(m[a], 1)
		lines = fmt.Appendf(lines, format, m.doc(a, len(m[a])-1))
	}
	return lines
}

// Formats of a record's line.
const (
	asRow = "%s\n"
	asPut = `{"op":"put","doc":%s}` + "\n"
)

// rewrite returns a put that changes a record's count, and needs nothing aboard.
func (m *model) rewrite(a area, i int) []byte {
	m[a][i]++
	return fmt.Appendf(nil, asPut, m.doc(a, i))
}

// correct returns patches of n records that are spread evenly over the area, or of all if it has fewer.
func (m *model) correct(a area, n int) (lines []byte) {
	n = min(n, len(m[a]))
	for k := range n {
		i := k * len(m[a]) / n
		m[a][i]++
		lines = fmt.Appendf(lines, `{"op":"patch","id":%q,"set":{"individualCount":%d}}`+"\n", a.id(i), m[a][i])
	}
	return lines
}

// check returns an error unless an NDJSON answer has exactly the area's records, with every value.
func (m *model) check(a area, answer []byte) error {
	var got, want oracle.Tally
	for line := range bytes.Lines(answer) {
		got = got.Plus(oracle.TallyOf(line))
	}
	for i := range m[a] {
		want = want.Plus(oracle.TallyOf(m.doc(a, i)))
	}
	if got != want {
		return fmt.Errorf("WRONG ANSWER: area %d has the tally %+v, and not %+v", a, got, want)
	}
	return nil
}

// checkOn queries an area at a peer's head, and checks the answer.
func (m *model) checkOn(ctx context.Context, p *fleet.Peer, a area) error {
	answer, err := p.Answers(ctx, "")(a.filter())
	if err != nil {
		return err
	}
	return m.check(a, answer)
}
