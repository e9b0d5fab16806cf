package traffic

import (
	"fmt"
	"slices"

	"tidewater/tools/checker/history"
)

// This file has the calls of the large profile.

func surveyID(i int) string {
	return fmt.Sprintf("%s%0*d", history.SurveyPrefix, history.SurveyDigits, i)
}

// Only one record in so many is ever deleted, so that the others can be patched without a look.
const deletableEvery = 10

// Load commits the first values of the records from first up to end, and reports whether it could.
func (t *Traffic) Load(p *Peer, first, end int) bool {
	const why = "the atlas is being loaded"
	c := t.client(p)
	d, edits := c.spareDice(), make([]string, 0, end-first+1)
	for i := first; i < end; i++ {
		edits = append(edits, put(d.doc(surveyID(i), 0)))
	}
	call := c.newCommit(t.Survey(p, why), edits)
	call.Must = why
	return t.call(p, call, Patient).Exit == 0 && t.Must(p, why, "sync", "--json").Exit == 0
}

// Voyage syncs, and makes one commit of about count edits. Two fifths add records, two fifths
// rewrite the stretch that begins at start, and the rest are scattered over the whole atlas.
// All that was loaded must have settled, and no fault may be in force.
func (t *Traffic) Voyage(p *Peer, count, start int) {
	const why = "no fault is in force"
	c, part := t.client(p), count*2/5
	d := c.spareDice()
	t.mustSync(p, why, true)
	parent := t.Survey(p, why)
	read := t.Must(p, why, queryAt(parent, idRange(surveyID(start), surveyID(start+part)))...)
	if read.Exit != 0 {
		return
	}
	exists := map[string]bool{}
	for _, doc := range read.Stdout {
		exists[idOf(doc)] = true
	}
	t.mu.Lock()
	fresh := t.Surveyed + t.surveys*part
	t.surveys++
	t.mu.Unlock()
	var edits []string
	for i := range part {
		edits = append(edits, put(d.doc(surveyID(fresh+i), 0)))
	}
	for i := start; i < start+part; i++ {
		switch id := surveyID(i); {
		case exists[id] && i%deletableEvery == 0 && d.chance(50):
			edits = append(edits, remove(id))
		case exists[id] && d.chance(70):
			edits = append(edits, d.patch(id))
		default:
			edits = append(edits, put(d.doc(id, 0)))
		}
	}
	for len(edits) < count {
		if i := d.IntN(t.Surveyed); i%deletableEvery != 0 && d.chance(70) {
			edits = append(edits, d.patch(surveyID(i)))
		} else {
			edits = append(edits, put(d.doc(surveyID(i), 0)))
		}
	}
	call := c.newCommit(parent, edits)
	call.Must = why
	t.call(p, call, Patient)
}

// narrowFilters returns a filter for each index, which a few records in a hundred pass.
func (d dice) narrowFilters() [][]string {
	west, south, month := 8+d.IntN(4), 8+d.IntN(4), 3+d.IntN(8)
	return [][]string{
		{"--species=" + oneOf(d, speciesNames()[4:]...)},
		{fmt.Sprintf("--bbox=%d,%d,%d,%d", west, south, west+1, south+1)},
		{fmt.Sprintf("--from=2024-%02d", month), fmt.Sprintf("--to=2024-%02d", month+1)},
	}
}

// filter returns flags of any shape, unless the atlas is too large for that.
func (t *Traffic) filter(d dice) []string {
	if t.Surveyed > 0 {
		return oneOf(d, d.narrowFilters()...)
	}
	return d.filter()
}

func (c *client) queryNarrow() { c.try(append([]string{"query"}, c.t.filter(c.dice)...)...) }

// Sample reads a part of each index at a peer's head, one of those again by a scan, and the conflicts.
func (t *Traffic) Sample(p *Peer, why string) {
	d := t.client(p).spareDice()
	root, filters := t.Survey(p, why), d.narrowFilters()
	if root == "" {
		return
	}
	for _, f := range append(filters, append(slices.Clone(oneOf(d, filters...)), "--scan")) {
		t.Must(p, why, queryAt(root, f)...)
	}
	t.Must(p, why, "conflicts", "--root="+root)
}

// readIndexes reads all of each index. A row that one lacks stays missing from every later root.
func (t *Traffic) readIndexes(p *Peer, root string) {
	for _, f := range wholeIndexes() {
		t.Must(p, healed, queryAt(root, f)...)
	}
}

// wholeIndexes returns a filter for each index, which all its rows pass.
func wholeIndexes() [][]string {
	var everySpecies []string
	for _, name := range append(speciesNames(), "unknown") {
		everySpecies = append(everySpecies, "--species="+name)
	}
	return [][]string{everySpecies, {"--bbox=-180,-90,180,90"}, {"--from=0001-01-01"}}
}
