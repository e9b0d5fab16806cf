package nodebatch

import (
	"tidewater/internal/base/coding"
	"tidewater/internal/model/record"
)

// A way is how a column comes by its value.
type way uint8

const (
	bySpecies way = iota // what it had when it last met the row's species
	byEvent              // or its event
	repeated             // from the last row that had the column
	copied               // from the column before, as a maximum often is from its minimum
	recalled             // from the dictionary
	refilled             // the last template, with other numbers
	templated            // another template, and its numbers
	spelled              // as text
	ways

	wayBits = 3
	// maxCopied keeps a hostile row from filling all its columns with one long value.
	maxCopied = 255
	// The first ways go by a leader: a field that often implies others. Leaders are coded first.
	leaders = int(repeated)
)

// An outcome says how a column's value compares with its earlier ones.
type outcome uint8

const (
	same outcome = iota
	known
	novel
	outcomes
)

// A context is what the columns coded so far say about the rest of their row.
type context struct {
	implied   [leaders]implied
	believed  [leaders]bool // the leader has changed, to a value that it had before
	situation uint8         // the leaders' outcomes
	changed   uint8         // 1 if the column just coded did
	learning  bool          // a leader has a new value
	before    *column       // that column
	restart   bool          // a counter is likely to start again
}

const situations = outcomes * outcomes

// An implied has, for one value of a leader, the entry that each of the first
// columns had when they last met. They lie together, as cache misses are much of
// the codec's time. It is only a guess, so it may outlive the dictionaries.
type implied []uint16

// A habit is the way that a column takes in one context. Keeping to it costs one step of the coder, and one comparison.
type habit struct {
	holds      coding.Odds
	way, rival way
	streak     uint8 // of misses that the rival has explained
	held       uint8 // times in a row, up to sure
}

// A habit that has held so many times in a row costs no step of the coder at all: see batch.lapses.
const sure = 255

// A column codes one field. One that is sometimes a string and sometimes not is two.
type column struct {
	values  memory
	outcome outcome
	number  int
	leads   int // which leader it is, or -1
	name    record.Name
	quoted  bool

	habits [128]habit                          // by context
	misses [situations][ways][ways]coding.Odds // by the habit's way
	doubts [leaders]gate                       // encoding: of guesses that are seldom right

	speller
}

// columnCost is about what a column's models take.
const columnCost = 16 << 10

func newColumn(number int) *column {
	col := &column{number: number, leads: -1}
	col.values.text.number, col.templates.text.number = 2*number+1, 2*number+2
	for i := range col.habits {
		col.habits[i].way = repeated
	}
	return col
}

func (col *column) size() int {
	return columnCost + len(col.name) + col.values.size() + col.templates.size()
}

func (col *column) habit(ctx *context) *habit {
	return &col.habits[(8*ctx.situation+4*ctx.changed+uint8(col.outcome))&127]
}

// code makes a value the column's last.
func (col *column) code(b *batch, ctx *context, want []byte) {
	v, h := &col.values, col.habit(ctx)
	w, e := h.way, coding.None
	if w < repeated {
		e = col.impliedBy(ctx, w)
	}
	if !b.Decoding && !(w == repeated && string(want) == string(v.last) || v.has(e, want)) {
		w, e = col.choose(ctx, want)
	}
	held := w == h.way
	if h.held == sure {
		held = b.keepsSure(held)
	} else if held = b.Flag(&h.holds, held); held {
		h.held++
	}
	if !held {
		if w = col.miss(b, ctx, h, w); w < repeated {
			e = col.impliedBy(ctx, w)
		}
	}
	switch {
	case w == repeated, w < repeated && e == v.entry:
		col.outcome, ctx.changed = same, 0
	case w < repeated && e != coding.None:
		col.outcome, ctx.changed = known, 1
		v.use(e)
		v.worth.succeed(gateReward)
	default:
		col.outcome, ctx.changed = col.codeNews(b, ctx, w, e, want), 1
	}
	ctx.note(col)
}

// codeAll is code for some columns of a row. It is the inner loop, so it has a short cut for sure habits that hold.
func codeAll(b *batch, ctx *context, columns []placed, row *cutRow) {
	for _, at := range columns {
		col, want := at.column, row.cell(at.position)
		if v, h := &col.values, col.habit(ctx); h.held == sure && h.way <= repeated && b.sure != 0 {
			value, e := v.last, v.entry
			if h.way != repeated {
				if e = col.impliedBy(ctx, h.way); e != coding.None {
					value = v.known.Value(e)
				}
			}
			if (h.way == repeated || e != coding.None) && (b.Decoding || string(want) == string(value)) {
				if b.sure, col.outcome, ctx.changed = b.sure-1, same, 0; e != v.entry {
					v.last, v.entry, col.outcome, ctx.changed = value, e, known, 1
					v.worth.succeed(gateReward)
				}
				if ctx.learning {
					ctx.note(col)
				}
				continue
			}
		}
		ctx.before = at.before
		col.code(b, ctx, want)
	}
}

// note has the row's leaders imply a column's value.
func (ctx *context) note(col *column) {
	for _, i := range &ctx.implied {
		if uint(col.number) < uint(len(i)) {
			i[col.number] = uint16(col.values.entry)
		}
	}
}

func (col *column) impliedBy(ctx *context, leader way) coding.Entry {
	if i := ctx.implied[leader&1]; uint(col.number) < uint(len(i)) && int(i[col.number]) <= col.values.known.Len() {
		return coding.Entry(i[col.number])
	}
	return coding.None
}

// choose finds the cheapest way to a value, and its entry if that way needs one.
func (col *column) choose(ctx *context, want []byte) (way, coding.Entry) {
	v := &col.values
	for leader := range way(leaders) {
		if doubt := &col.doubts[leader]; ctx.believed[leader] && doubt.ask() {
			if e := col.impliedBy(ctx, leader); v.has(e, want) {
				doubt.succeed(1)
				return leader, e
			}
			doubt.fail(1)
		}
	}
	if string(want) == string(v.last) {
		return repeated, coding.None
	}
	if ctx.before != nil && len(want) > 1 && len(want) <= maxCopied && string(want) == string(ctx.before.values.last) {
		return copied, coding.None
	}
	if e := v.find(want); e != coding.None {
		return recalled, e
	}
	return col.speller.choose(want), coding.None
}

// miss codes the way that was taken in place of a habit, which may then change.
func (col *column) miss(b *batch, ctx *context, h *habit, w way) way {
	w = way(b.Tree(col.misses[ctx.situation][h.way][:], wayBits, uint64(w)))
	if h.held, h.streak = 0, h.streak+1; w != h.rival {
		h.rival, h.streak = w, 1
	}
	// A leader that explains every miss may well explain the rest too.
	const convincing = 6
	if h.holds.Unlikely() || w < repeated && h.way >= repeated && h.streak == convincing {
		*h = habit{way: w, rival: h.way}
	}
	return w
}

// codeNews codes a value that was not foreseen.
func (col *column) codeNews(b *batch, ctx *context, w way, e coding.Entry, want []byte) outcome {
	v := &col.values
	switch w {
	case recalled:
		v.recall(b, e)
		return known
	case templated:
		col.codeTemplate(b)
		fallthrough
	case refilled:
		want = col.fill(b, v, want, ctx.restart)
	case spelled:
		want = v.spell(b, want)
	default:
		if b.failed = b.failed || w != copied || ctx.before == nil || len(ctx.before.values.last) > maxCopied; b.failed {
			return novel
		}
		v.spare = append(v.spare[:0], ctx.before.values.last...)
		want = v.spare
	}
	v.learn(b, want)
	return novel
}
