package editblock

import (
	"math/bits"
	"slices"

	"tidewater/internal/base/coding"
)

// Trials run the real coder on a sample, so they are kept to few and small ones.
const (
	sampleValues = 128
	screenValues = 16       // of the sample, to rule out alphabets and sources
	wordValues   = 1024     // a vocabulary takes longer to pay off
	sampleBytes  = 48 << 10 // for any sample
	respellCells = 2048
)

// effort scales down the size of a sample for a small table, where trials
// would otherwise cost many times what coding does.
func (t *table) effort(most int) int {
	const fullEffortRows = 4096
	return min(most, max(most/16, most*len(t.shapeOf)/fullEffortRows))
}

// sample returns a column of about n cells that bring a new value. They come in
// a few stretches, as numbers need their neighbours and a column may change its habits.
func (col *column) sample(n int) *column {
	stretches := min(4, 1+n/32)
	period, length := max(1, col.values.Len()/stretches), n/stretches
	s, newest, start := new(column), none, 0
	for i, e := range col.cells {
		if e <= newest {
			continue
		}
		at := int(newest) % period
		if newest = e; at == 0 {
			start = len(s.values.Data)
		}
		if at < length && len(s.values.Data)-start < sampleBytes/stretches {
			s.rows, s.cells = append(s.rows, col.rows[i]), append(s.cells, s.values.Add(col.values.Value(e)))
		}
	}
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
	return c.Bits() + heap
}

// A contest keeps the cheapest way to spell a sample.
type contest struct {
	table  *table
	sample *column
	cells  int // of the sample
	best   plan
	least  int // 0 until best has been tried
}

func (k *contest) try(change func(*plan)) {
	if k.least == 0 {
		k.least = k.table.cost(k.sample, k.best, k.cells)
	}
	p := k.best
	change(&p)
	if cost := k.table.cost(k.sample, p, k.cells); cost < k.least {
		k.best, k.least = p, cost
	}
}

// chooseSpelling decides how the column's new values are taken apart, one choice at a time.
func (t *table) chooseSpelling(col *column, earlier []*column) {
	sample := col.sample(t.effort(sampleValues))
	k := contest{table: t, sample: sample, cells: len(sample.cells)}
	k.best.style = style{numeric: true, prefix: col.fixedPrefix()}
	for _, kind := range sample.likelyNoise(k.best.style.prefix) {
		k.try(func(p *plan) { p.style.noise = kind })
	}
	for _, source := range sample.likelySources(earlier) {
		k.try(func(p *plan) { p.source = source })
	}
	if col.quoted || col.name == nil || !sample.allNumbers() {
		if slices.ContainsFunc(sample.values.Data, isDigit) {
			k.try(func(p *plan) { p.style.numeric = false })
		}
		if sample.wordy(k.best) {
			sample = col.sample(t.effort(wordValues))
			k = contest{table: t, sample: sample, cells: len(sample.cells), best: k.best}
			k.try(func(p *plan) { p.byWord = true })
		}
	}
	col.style, col.source, col.byWord = k.best.style, k.best.source, k.best.byWord
}

// chooseRespelling has repeated values spelled again where that is cheaper than
// saying which they are: for numbers that drift, and for parts of the source.
func (t *table) chooseRespelling(col *column) {
	if !col.counted || col.source == nil && !col.allNumbers() {
		return
	}
	k := contest{table: t, sample: col, cells: min(len(col.cells), t.effort(respellCells)), best: col.plan}
	k.try(func(p *plan) { p.counted = false })
	if !k.best.counted && col.source != nil {
		k.try(func(p *plan) { p.parent, p.cyclic, p.runs = nil, false, false })
	}
	col.plan = k.best
}

// screened returns the cells that cheap tests look at.
func (col *column) screened() []entry { return col.cells[:min(len(col.cells), screenValues)] }

// allNumbers reports whether the first values start with decimals or dates.
func (col *column) allNumbers() bool {
	return !slices.ContainsFunc(col.screened(), func(e entry) bool {
		_, _, n := parseDecimal(col.values.Value(e))
		return n == 0
	})
}

// wordy reports whether plan p leaves the sample with many templates of several words.
func (col *column) wordy(p plan) bool {
	t, sources := tokenizer{style: p.style}, cursor{column: p.source}
	var seen coding.Dictionary
	for i, e := range col.cells {
		template := t.spell(col.values.Value(e), sources.source(col.rows[i])).template
		if _, rest := cutPiece(template); len(rest) > 0 {
			seen.Intern(template, none)
		}
	}
	return seen.Len() > max(4, len(col.cells)/8)
}

// fixedPrefix measures what all values start with, up to its last punctuation.
func (col *column) fixedPrefix() int {
	prefix := col.values.Value(1)
	for e := 2; e <= col.values.Len() && len(prefix) > 0; e++ {
		prefix = prefix[:commonPrefix(prefix, col.values.Value(entry(e)))]
	}
	n := len(prefix)
	for n > 0 && class(prefix[n-1]) != classOther {
		n--
	}
	return n
}

// likelyNoise returns the kinds of noise that cover a good part of the sample,
// leaving out any that covers just as much as a smaller alphabet does.
func (col *column) likelyNoise(prefix int) (likely []noiseKind) {
	var covered []int
	for a := uint8(lowerHex); int(a) < len(alphabets); a++ {
		for _, kind := range [...]noiseKind{{a, longNoise}, {a, shortNoise}} {
			n := 0
			for _, e := range col.screened() {
				value := col.values.Value(e)
				n += kind.cover(value[prefix:min(len(value), prefix+maxSource)])
			}
			if n >= 2*len(col.screened()) && !slices.Contains(covered, n) {
				likely, covered = append(likely, kind), append(covered, n)
			}
		}
	}
	return likely
}

// cover counts the bytes of b in runs that look like neither a word nor a
// label and its number: they are very long, or have a letter after a digit.
func (k noiseKind) cover(b []byte) (n int) {
	for len(b) >= k.least {
		run := b[:alphabets[k.alphabet].run(b)]
		if len(run) >= k.least {
			digit := slices.IndexFunc(run, isDigit)
			if len(run) >= 2*longNoise || digit >= 0 && slices.Max(run[digit:]) > '9' {
				n += len(run)
			}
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

// copyable guesses the bits that copying from the source saves on value.
func (t *tokenizer) copyable(value []byte) (saved int) {
	const perCopy, perByte = 4, 2
	for i := 0; i < len(value); {
		t.template = t.template[:0]
		n := t.copy(value, i)
		if n > 0 {
			saved += perCopy + perByte*n
		} else {
			n = t.literal(value[i:])
		}
		i += n
	}
	return saved
}

// borrowing guesses the bits that a source saves on the screened values: in
// text copied, and in numbers being nearer to it than to zero or to the last.
func (col *column) borrowing(source *column, t *tokenizer) int {
	sources := cursor{column: source}
	var copied int
	var last quantity
	var misses [coding.Predictions]int
	for i, e := range col.screened() {
		value, text := col.values.Value(e), sources.source(col.rows[i])
		value = value[:min(len(value), maxSource)]
		if len(text) > 0 {
			t.source.split(text)
			copied += t.copyable(value)
		}
		q := leadingQuantity(value)
		for j, p := range [coding.Predictions]quantity{fromLast: last, fromNeighbour: leadingQuantity(text)} {
			misses[j] += bits.Len64(coding.Magnitude(q.units - p.in(q.scale)))
		}
		last = q
	}
	return max(copied, 2*(min(misses[fromLast], misses[fromZero])-misses[fromNeighbour]))
}
