package tally

import (
	"iter"
	"slices"
	"strconv"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// A Report is a summary as users ask for it, and get it: a line of JSON for each group.
type Report struct {
	Spec    Spec
	keys    []string // each one's name as JSON, with a colon
	fields  []string // likewise, of Spec.Numbers
	objects []object
}

// An object is a part of a line, with something under each of some fields.
type object struct {
	name   string
	fields []int                        // places in Spec.Numbers
	has    func(*Figure) bool           // nil if it always has
	value  func(*Figure, []byte) []byte // appends
}

// NewReport takes the keys, and the fields of each kind of figure. Its errors are op.ErrBadInput.
func NewReport(by, sum, mean, least, greatest []string) (*Report, error) {
	numbers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(sum, mean, least, greatest))))
	if len(by)+len(numbers) == 0 {
		return nil, op.BadInput("a summary needs a key to group by (year, month, cell:DEGREES or a field's name), or a field to add up")
	}
	r := &Report{Spec: Spec{By: by, Numbers: numbers}}
	for _, key := range by {
		r.keys = append(r.keys, label(NameOf(key)))
	}
	for _, field := range numbers {
		r.fields = append(r.fields, label(field))
	}
	add := func(name string, fields []string, has func(*Figure) bool, value func(*Figure, []byte) []byte) {
		o := object{name: name, has: has, value: value}
		for _, field := range fields {
			if i := slices.Index(numbers, field); !slices.Contains(o.fields, i) {
				o.fields = append(o.fields, i)
			}
		}
		if len(fields) > 0 {
			r.objects = append(r.objects, o)
		}
	}
	add("sum", sum, nil, (*Figure).AppendSum)
	add("mean", mean, nil, (*Figure).AppendMean)
	add("min", least, nil, (*Figure).AppendMin)
	add("max", greatest, nil, (*Figure).AppendMax)
	add("_n", numbers, nil, func(f *Figure, dst []byte) []byte { return strconv.AppendInt(dst, f.Numbers, 10) })
	add("_unit", numbers, func(f *Figure) bool { return f.OtherUnit != "" }, appendUnit)
	add("_not_numbers", numbers, func(f *Figure) bool { return f.NotNumbers > 0 },
		func(f *Figure, dst []byte) []byte { return strconv.AppendInt(dst, f.NotNumbers, 10) })
	for _, o := range r.objects {
		if slices.Contains(by, o.name) {
			return nil, op.BadInput("by %q: each line would have %[1]q twice; leave this key out", o.name)
		}
	}
	return r, nil
}

func label(name string) string { return string(record.AppendString(nil, []byte(name))) + ":" }

// appendUnit appends a list of two, if the units are mixed.
func appendUnit(f *Figure, dst []byte) []byte {
	if !f.IsMixed() {
		return record.AppendString(dst, []byte(f.Unit))
	}
	dst = append(record.AppendString(append(dst, '['), []byte(f.Unit)), ',')
	return append(record.AppendString(dst, []byte(f.OtherUnit)), ']')
}

// Lines yields those of a tally of the report's spec. Each is valid until the next.
func (r *Report) Lines(t *Tally) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var line []byte
		if len(r.keys) == 0 && t.Len() == 0 {
			yield(r.appendLine(line, Group{Figures: make([]Figure, len(r.fields))}))
		}
		for g := range t.Groups() {
			if line = r.appendLine(line[:0], g); !yield(line) {
				return
			}
		}
	}
}

func (r *Report) appendLine(dst []byte, g Group) []byte {
	dst = append(dst, '{')
	for i, value := range g.Values {
		dst = append(append(append(dst, r.keys[i]...), value...), ',')
	}
	dst = strconv.AppendInt(append(dst, `"records":`...), g.Records, 10)
	for _, o := range r.objects {
		start := len(dst)
		for _, i := range o.fields {
			if o.has != nil && !o.has(&g.Figures[i]) {
				continue
			}
			if dst = append(dst, ','); len(dst) == start+1 {
				dst = append(append(append(dst, '"'), o.name...), `":{`...)
			}
			dst = o.value(&g.Figures[i], append(dst, r.fields[i]...))
		}
		if len(dst) > start {
			dst = append(dst, '}')
		}
	}
	return append(dst, "}\n"...)
}
