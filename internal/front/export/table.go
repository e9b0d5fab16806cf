package export

import (
	"bufio"
	"fmt"
	"slices"
	"strings"

	"github.com/rivo/uniseg"

	"tidewater/internal/front/object"
)

const (
	gutter     = "  "
	widestCell = 48
	narrowest  = 20 // an id or a name is squeezed no further; dates and numbers fit in it
)

// writeTable writes aligned columns for people. Unless the query names fields,
// it shows those that fit, and says how many it left out.
func (a *Answer) writeTable(w *bufio.Writer, width int) error {
	if a.Records == 0 {
		return nil
	}
	all, shapes, err := a.columns()
	if err != nil {
		return err
	}
	chosen := len(a.query.Fields) > 0
	if !chosen {
		all = shapes.ordered(append(leadingFields(), "individualCount", "organismQuantity", "minimumDepthInMeters", "maximumDepthInMeters"))
	}
	headings := slices.Clone(all)
	for i, name := range all {
		if short, ok := strings.CutPrefix(name, "decimalL"); ok && !chosen {
			headings[i] = "l" + short
		}
	}
	widths, err := a.measure(all, headings)
	if err != nil {
		return err
	}
	if width > 0 {
		widths = fit(widths, width, chosen)
	}
	line := func(cells []string) error {
		var b strings.Builder
		for i, room := range widths {
			cell := object.Clip(cells[i], room)
			pad := strings.Repeat(" ", max(0, room-uniseg.StringWidth(cell)))
			if t := columnType(shapes[all[i]]); t == hasInteger || t == hasDecimal {
				cell, pad = pad, cell
			}
			b.WriteString(cell + pad + gutter)
		}
		_, err := w.WriteString(strings.TrimRight(b.String(), " ") + "\n")
		return err
	}
	if err := line(headings); err != nil {
		return err
	}
	g := newGrid(all)
	if err := a.Objects(func(o object.Object) error { return line(g.text(o)) }); err != nil {
		return err
	}
	if hidden := len(all) - len(widths); hidden > 0 {
		fmt.Fprintf(w, "(%d more fields: pick some with --fields, or see all with --format ndjson)\n", hidden)
	}
	return nil
}

func (a *Answer) measure(columns, headings []string) ([]int, error) {
	widths := make([]int, len(columns))
	widen := func(cells []string) error {
		for i, cell := range cells {
			if widths[i] < min(widestCell, len(cell)) { // no text is wider than its bytes
				widths[i] = max(widths[i], min(widestCell, uniseg.StringWidth(object.Printable(cell))))
			}
		}
		return nil
	}
	g := newGrid(columns)
	if err := widen(headings); err != nil {
		return nil, err
	}
	return widths, a.Objects(func(o object.Object) error { return widen(g.text(o)) })
}

// fit squeezes the widest columns until the leading ones fit, and drops those
// after them that don't. With keepAll, every column is a leading one.
func fit(widths []int, room int, keepAll bool) []int {
	total := func(ws []int) (sum int) {
		for _, w := range ws {
			sum += w + len(gutter)
		}
		return sum - len(gutter)
	}
	n := len(widths)
	if !keepAll {
		n = min(n, len(leadingFields()))
	}
	for lead := widths[:n]; total(lead) > room && slices.Max(lead) > narrowest; {
		lead[slices.Index(lead, slices.Max(lead))]--
	}
	for i := 0; !keepAll && i < min(n, 2); i++ { // on a narrow terminal the id, then the name, give way further
		widths[i] -= max(0, min(total(widths[:n])-room, widths[i]-narrowest/2))
	}
	for n < len(widths) && total(widths[:n+1]) <= room {
		n++
	}
	return widths[:n]
}
