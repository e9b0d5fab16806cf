package survey

import (
	"flag"
	"io"
)

const writeBuffer = 256 << 10

// WriteRecords writes the base records from lo up to hi as NDJSON.
func (w *World) WriteRecords(out io.Writer, lo, hi int64) error {
	const batch = 256
	var b []byte
	for ; lo < hi; lo += batch {
		w.Scan(lo, min(lo+batch, hi), Filter{}, func(r *Record) { b = append(w.AppendJSON(b, r), '\n') })
		if len(b) >= writeBuffer || lo+batch >= hi {
			if _, err := out.Write(b); err != nil {
				return err
			}
			b = b[:0]
		}
	}
	return nil
}

// WriteEdits writes edits as input for `tidewater commit`.
func (w *World) WriteEdits(out io.Writer, edits []Edit) error {
	var b []byte
	for i := range edits {
		b = append(w.AppendEdit(b, &edits[i]), '\n')
		if len(b) >= writeBuffer || i == len(edits)-1 {
			if _, err := out.Write(b); err != nil {
				return err
			}
			b = b[:0]
		}
	}
	return nil
}

// AddFlags lets a command line set c, so that all tools name a data set alike.
func (c *Config) AddFlags(fs *flag.FlagSet, records int64) {
	fs.Uint64Var(&c.Seed, "seed", 1, "seed of the data")
	fs.StringVar((*string)(&c.Profile), "profile", string(Survey), "survey or scattered")
	fs.Int64Var(&c.Records, "records", records, "base records in the whole data set")
	fs.IntVar(&c.Payload, "payload", 0, "unkind: random `bytes` added to every record")
	// These make the load harder, and gain no speed. They are off so that figures are of the usual load. Turn them on to measure a worst
	// case. See journal/generator.md, and journal/query-cpu.md for figures.
	fs.BoolVar(&c.HotSpecies, "hot-species", false, "unkind: one species holds a third of the records")
	fs.BoolVar(&c.HotSpot, "hot-spot", false, "unkind: one position holds a third of the records")
}
