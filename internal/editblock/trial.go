package editblock

import (
	"math/bits"
	"slices"
)

// Trials run the real coder on a sample, so they are kept to few and small ones.
const (
	sampleValues = 128
	screenValues = 16       // of the sample, to rule out alphabets and sources
	wordValues   = 1024     // a vocabulary takes longer to pay off
	sampleBytes  = 48 << 10 // for any sample
	countedCells = 2048
)

// sample returns a column of the first n cells that bring a new value.
func (col *column) sample(n int) *column {
	s := &column{values: col.values}
	for i, e := range col.cells {
		if int(e) > len(s.cells) {
			s.rows, s.cells = append(s.rows, col.rows[i]), append(s.cells, e)
			if len(s.cells) == n || col.values.ends[e] > sampleBytes {
				break
			}
		}
	}
	s.values.ends = s.values.ends[:1+len(s.cells)]
	return s
}

// cost is the bits that the first n cells take by plan p.
func (t *table) cost(col *column, p plan, n int) int {
	c := newEncoder()
	col.encode(c, p, t.laneOf, n)
	// Text shares the block's zstd frame, where even a little of it shrinks.
	heap := 6 * len(c.heap)
	if len(c.heap) > 256 {
		heap = 8 * len(squeeze(c.heap))
	}
	return 8*len(c.stream) + 64 - bits.Len64(c.width) + heap
}

// A contest keeps the cheapest way to spell a sample.
type contest struct {
	table  *table
	sample *column
	best   plan
	least  int // 0 until best has been tried
}

func (k *contest) try(change func(*plan)) {
	if k.least == 0 {
		k.least = k.table.cost(k.sample, k.best, len(k.sample.cells))
	}
	p := k.best
	change(&p)
	if cost := k.table.cost(k.sample, p, len(k.sample.cells)); cost < k.least {
		k.best, k.least = p, cost
	}
}

// chooseSpelling decides how the column's new values are taken apart, one choice at a time.
func (t *table) chooseSpelling(col *column, earlier []*column) {
	k := contest{table: t, sample: col.sample(sampleValues)}
	k.best.style = style{numeric: true, prefix: col.fixedPrefix()}
	for _, a := range k.sample.likelyAlphabets(k.best.style.prefix) {
		k.try(func(p *plan) { p.style.noise = a })
	}
	for _, source := range k.sample.likelySources(earlier) {
		k.try(func(p *plan) { p.source = source })
	}
	if !col.quoted && col.name != nil && k.sample.allNumbers() {
		col.style, col.source = k.best.style, k.best.source
		return
	}
	if slices.ContainsFunc(k.sample.values.data[:k.sample.values.ends[len(k.sample.cells)]], isDigit) {
		k.try(func(p *plan) { p.style.numeric = false })
	}
	if k.sample.wordy(k.best) {
		k.sample, k.least = col.sample(wordValues), 0
		k.try(func(p *plan) { p.byWord = true })
	}
	col.style, col.source, col.byWord = k.best.style, k.best.source, k.best.byWord
}

// chooseCounted stops a column from picking earlier values by count, if
// spelling them again is cheaper, as it is for numbers that drift.
func (t *table) chooseCounted(col *column) {
	if col.values.len() == len(col.cells) {
		col.counted = false
	} else if col.sample(screenValues).allNumbers() {
		p, n := col.plan, min(len(col.cells), countedCells)
		p.counted = false
		col.counted = t.cost(col, col.plan, n) < t.cost(col, p, n)
	}
}

// screened returns the cells of a sample that cheap tests look at.
func (col *column) screened() []entry { return col.cells[:min(len(col.cells), screenValues)] }

// allNumbers reports whether the sample's values start with decimals or dates.
func (col *column) allNumbers() bool {
	return !slices.ContainsFunc(col.screened(), func(e entry) bool {
		_, _, n := parseDecimal(col.values.value(e))
		return n == 0
	})
}

// wordy reports whether plan p leaves the sample with many templates of several words.
func (col *column) wordy(p plan) bool {
	t, sources := tokenizer{style: p.style}, cursor{column: p.source}
	var seen dictionary
	for i, e := range col.cells {
		if template := t.spell(col.values.value(e), sources.source(col.rows[i])).template; wordLength(template) < len(template) {
			seen.intern(template, none)
		}
	}
	return seen.len() > max(4, len(col.cells)/8)
}

// fixedPrefix measures what all values start with, up to its last punctuation.
func (col *column) fixedPrefix() int {
	prefix := col.values.value(1)
	for e := 2; e <= col.values.len() && len(prefix) > 0; e++ {
		prefix = prefix[:commonPrefix(prefix, col.values.value(entry(e)))]
	}
	n := len(prefix)
	for n > 0 && class(prefix[n-1]) != classOther {
		n--
	}
	return n
}

// likelyAlphabets returns those in which the sample has long runs, leaving out
// any that covers no more than a smaller one does.
func (col *column) likelyAlphabets(prefix int) (likely []uint8) {
	var covered []int
	for a := lowerHex; a < len(alphabets); a++ {
		n := 0
		for _, e := range col.screened() {
			value := col.values.value(e)
			n += alphabets[a].cover(value[prefix:min(len(value), prefix+maxSource)])
		}
		if n >= 2*len(col.screened()) && !slices.Contains(covered, n) {
			likely, covered = append(likely, uint8(a)), append(covered, n)
		}
	}
	return likely
}

// cover counts the bytes of b in long runs that are not just a word or a number.
func (a *alphabet) cover(b []byte) (n int) {
	for len(b) >= minNoise {
		run := b[:a.run(b)]
		if len(run) >= 3*minNoise || len(run) >= minNoise && slices.ContainsFunc(run, isDigit) && slices.Max(run) > '9' {
			n += len(run)
		}
		b = b[min(len(b), len(run)+1):]
	}
	return n
}

// likelySources returns the two columns from which the sample seems to borrow most.
func (col *column) likelySources(earlier []*column) []*column {
	const worthwhile = 24 // bits
	gains := map[*column]int{}
	var likely []*column
	var t tokenizer
	for _, source := range earlier {
		if gain := col.borrowing(source, &t); gain >= worthwhile {
			gains[source], likely = gain, append(likely, source)
		}
	}
	slices.SortStableFunc(likely, func(a, b *column) int { return gains[b] - gains[a] })
	return likely[:min(len(likely), 2)]
}

// borrowing guesses the bits that a source saves on the screened values: in
// text copied, and in numbers being nearer to it than to zero or to the last.
func (col *column) borrowing(source *column, t *tokenizer) int {
	sources := cursor{column: source}
	var copied int
	var last quantity
	var misses [predictions]int
	for i, e := range col.screened() {
		value, text := col.values.value(e), sources.source(col.rows[i])
		value = value[:min(len(value), maxSource)]
		if len(text) > 0 {
			template := t.spell(value, text).template
			for _, c := range template {
				copied += one(c == markCopy || c == markTrimmed) * (2 * tokenSize)
			}
			copied += 2 * (len(value) - len(template))
			copied += 4 * one(len(value) <= 4 && len(template) == tokenSize && template[0] < marks)
		}
		q := leadingQuantity(value)
		for j, p := range [predictions]quantity{fromLast: last, fromNeighbour: leadingQuantity(text)} {
			misses[j] += bits.Len64(magnitude(q.units - p.in(q.scale)))
		}
		last = q
	}
	return max(copied, 2*(min(misses[fromLast], misses[fromZero])-misses[fromNeighbour]))
}
