package main

import "time"

// costs is what everything takes, on stations of one core. Nothing else in the simulator knows a price.
type costs struct {
	// Processor time for each edit, in the three stages.
	sortEdit, documentEdit, indexEdit time.Duration
	// skipEdit is that for each edit that a job reads, whether or not its plan has it.
	skipEdit time.Duration
	// Processor time for each segment that is built, and for each that is listed or put in the top tree.
	buildSegment, listSegment time.Duration
	// copySegment is that for a custodian to take its copy of a segment.
	copySegment time.Duration
	// Processor time for planning one offer, and for one event of a state machine.
	planOffer, event time.Duration
	// disk is the time that one read or synced write takes.
	disk time.Duration

	// The bytes of a row, of a segment's copy, of a run for each edit, and of any other message.
	rowBytes, segmentBytes, runBytes, messageBytes int
	// bytesPerSecond is the speed of one stream.
	bytesPerSecond int
	// byteTime is the processor time, at each end, for a byte of rows or segments. If it is 0, streams don't slow each other.
	byteTime time.Duration
	// Each pair of stations has a round trip between these.
	leastRoundTrip, mostRoundTrip time.Duration
	// inlineEdits is the most edits whose rows travel through the sequencer.
	inlineEdits uint64
}

// usualCosts are guesses, by which one core settles 100,000 edits in 5.5 s. They are not calibrated.
var usualCosts = costs{
	sortEdit: 5 * time.Microsecond, documentEdit: 24 * time.Microsecond, indexEdit: 25 * time.Microsecond,
	skipEdit:     time.Microsecond,
	buildSegment: time.Millisecond, listSegment: 20 * time.Microsecond, copySegment: time.Millisecond,
	planOffer: 50 * time.Microsecond, event: 20 * time.Microsecond,
	disk:     3 * time.Millisecond,
	rowBytes: 200, segmentBytes: 200 << 10, runBytes: 100, messageBytes: 300,
	bytesPerSecond: 20 << 20,
	leastRoundTrip: 50 * time.Millisecond, mostRoundTrip: 300 * time.Millisecond,
	inlineEdits: 2000,
}

func times[N int | uint64](n N, d time.Duration) time.Duration { return time.Duration(n) * d }
