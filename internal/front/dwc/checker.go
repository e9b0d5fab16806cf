package dwc

import (
	"cmp"
	"slices"

	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
)

// A checker runs Summary.check on another core than the one that reads the file, which sets an import's pace.
// See journal/speed-of-files.md.
type checker struct {
	batch   checkBatch
	batches chan checkBatch
	done    chan Summary
}

type checkBatch struct {
	fields object.Object // of all its records
	ends   []int         // of each in fields
	places []rawtable.Place
	bytes  int
}

func startChecker(sum *Summary) *checker {
	c := &checker{batches: make(chan checkBatch, 1), done: make(chan Summary)}
	found := Summary{parts: sum.parts}
	go func() {
		for b := range c.batches {
			start := 0
			for i, end := range b.ends {
				found.check(b.fields[start:end], b.places[i])
				start = end
			}
		}
		c.done <- found
	}()
	return c
}

// add takes a record that is cut from texts of so many bytes.
func (c *checker) add(record object.Object, at rawtable.Place, bytes int) {
	b := &c.batch
	b.fields, b.places = append(b.fields, record...), append(b.places, at)
	b.ends = append(b.ends, len(b.fields))
	if b.bytes += bytes; b.bytes >= scratch.BlockBytes {
		c.batches <- *b
		c.batch = checkBatch{fields: make(object.Object, 0, len(b.fields)*9/8)}
	}
}

// finish adds to sum what was found. Nothing else makes notes of those kinds.
func (c *checker) finish(sum *Summary) {
	c.batches <- c.batch
	close(c.batches)
	found := <-c.done
	sum.Checked, sum.NoPlace, sum.NoDate, sum.SuggestedMap = found.Checked, found.NoPlace, found.NoDate, found.SuggestedMap
	sum.Notes = append(sum.Notes, found.Notes...)
	slices.SortFunc(sum.Notes, func(a, b Note) int { return cmp.Compare(a.oddity, b.oddity) })
}
