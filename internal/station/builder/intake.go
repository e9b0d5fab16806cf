package builder

import (
	"errors"

	"tidewater/internal/store/extsort"
)

// Pulled rows stay in their blocks until they are applied, where that can be afforded. They
// then take a fifth of the memory, are not copied, and seldom spill. See journal/row-blocks.md.
const (
	// readingMemory is what a job may spend on the blocks that it is reading: one of each holder, for each worker.
	readingMemory = 64 << 20
	// fewWorkers may each unpack the blocks for themselves. For more, it is cheaper to do that once.
	fewWorkers = 2
)

// roomPerHolder returns how much memory a job has for a holder's block and its reader: none, if rows are unpacked as they come.
func roomPerHolder(holders, workers int) int {
	if workers > fewWorkers {
		return 0
	}
	return readingMemory / max(holders*workers, 1)
}

// newOrderedReader is for rows that are not sorted again. It refuses a key that is below the one before.
func newOrderedReader() extsort.Unpacker {
	r := newBlockReader()
	r.ordered = true
	return r
}

// An intake adds blocks to a set. They must come in key order.
type intake struct {
	room   int
	packed extsort.BlockWriter
	plain  *extsort.Writer
}

func newIntake(set *extsort.Set, room int) intake {
	return intake{room, set.NewBlockWriter(newOrderedReader), set.NewWriter()}
}

// add returns the block's summary, whose keys are parts of it.
func (in intake) add(block []byte) (extsort.Block, error) {
	b, err := parseBlock(block)
	if err != nil {
		return b.Block, err
	} else if b.room+len(block) > in.room || in.packed.Full() {
		return b.Block, eachRow(block, in.plain.Add)
	}
	return b.Block, in.packed.Add(b.Block)
}

// close makes the rows count. It may be called again.
func (in intake) close() error { return errors.Join(in.packed.Close(), in.plain.Close()) }
