package editblock

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater/internal/model/record"
)

var (
	editFiles  = flag.String("edits", "", "glob of NDJSON edit files for BenchmarkFiles")
	keepFiles  = flag.String("keep", "", "folder to write the logbooks to, for other compressors")
	blockBytes = flag.Int("block-bytes", 4<<20, "canonical bytes in a block")
	blockEdits = flag.Int("block-edits", maxRows, "most edits in a block")
	// Sorting by id made blocks from 12% larger to 24% smaller. It is off, as real blocks keep the file's order, and -columns as it
	// prints much. Turn them on to repeat the figures of journal/edit-blocks.md.
	idOrder  = flag.Bool("id-order", false, "sort the edits by id first")
	byColumn = flag.Bool("columns", false, "print what each column of the middle block costs")
)

// BenchmarkFiles gives the figures of journal/edit-blocks.md, for any edit files.
// Without -edits, it runs on the logbooks.
func BenchmarkFiles(b *testing.B) {
	if *editFiles == "" {
		for _, book := range logbooks {
			text := book.write(1, 50_000)
			if *keepFiles != "" {
				if err := os.WriteFile(filepath.Join(*keepFiles, book.name+".ndjson"), text, 0o644); err != nil {
					b.Fatal(err)
				}
			}
			b.Run(book.name, func(b *testing.B) { measure(b, parse(b, text)) })
		}
	}
	names, _ := filepath.Glob(*editFiles)
	for _, name := range names {
		text, err := os.ReadFile(name)
		if err != nil {
			b.Fatal(err)
		}
		edits := parse(b, text)
		if *idOrder {
			slices.SortStableFunc(edits, func(a, b record.Edit) int { return bytes.Compare(a.ID, b.ID) })
		}
		b.Run(filepath.Base(name), func(b *testing.B) { measure(b, edits) })
	}
}

func parse(t testing.TB, text []byte) (edits []record.Edit) {
	var p record.Parser
	for line := range bytes.Lines(text) {
		e, err := p.Edit(line)
		if err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		edits = append(edits, e.Clone())
	}
	return edits
}

func split(edits []record.Edit) (batches [][]record.Edit) {
	for len(edits) > 0 {
		n, size := 1, edits[0].Size()
		for ; n < min(len(edits), *blockEdits) && size+edits[n].Size() <= *blockBytes; n++ {
			size += edits[n].Size()
		}
		batches, edits = append(batches, edits[:n]), edits[n:]
	}
	return batches
}

func measure(b *testing.B, edits []record.Edit) {
	batches := split(edits)
	blocks := make([][]byte, len(batches))
	perEdit := func(b *testing.B) {
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(edits)), "ns/edit")
		b.ReportMetric(0, "ns/op")
	}
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			for i, batch := range batches {
				blocks[i] = Encode(batch)
			}
		}
		perEdit(b)
		var size, rows, tables int
		for i, batch := range batches {
			size, rows = size+len(blocks[i]), rows+len(squeeze(appendRows(batch)))
			tables += one(blocks[i][0] == codecTable)
		}
		b.ReportMetric(float64(size)/float64(len(edits)), "B/edit")
		b.ReportMetric(float64(rows)/float64(len(edits)), "rows-B/edit")
		b.ReportMetric(100*float64(tables)/float64(len(blocks)), "%tables")
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			for _, block := range blocks {
				if _, err := Decode(block); err != nil {
					b.Fatal(err)
				}
			}
		}
		perEdit(b)
	})
	if *byColumn {
		printColumns(batches[(len(batches)-1)/2])
	}
}

func printColumns(edits []record.Edit) {
	t, ok := buildTable(edits)
	if !ok {
		return
	}
	name := func(col *column) string {
		if col == nil {
			return "-"
		} else if col.name == nil {
			return record.IDField
		}
		return col.name.String()
	}
	perEdit := func(b []byte) float64 { return float64(len(b)) / float64(len(edits)) }
	c := newEncoder()
	t.codeShapes(c)
	fmt.Printf("%d edits, %d shapes at %.2f B/edit\n", len(edits), len(t.shapes), perEdit(c.Finish()))
	for _, col := range t.choosePlans() {
		c := newEncoder()
		if col.encode(c, col.plan, t.laneOf, len(col.rows)); !col.constant {
			fmt.Printf("%-26.26s %6.2f + text %5.2f B/edit %6d values of %6d parent=%s source=%s cyclic=%t runs=%t counted=%t words=%t %v\n",
				name(col), perEdit(c.Finish()), perEdit(squeeze(c.heap)), col.values.Len(), len(col.cells),
				name(col.parent), name(col.source), col.cyclic, col.runs, col.counted, col.byWord, col.style)
		}
	}
}
