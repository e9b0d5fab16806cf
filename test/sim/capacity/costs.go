package main

import "time"

// costs is what everything takes on a station of one core. Nothing else in the model knows a price.
// Processor times are in microseconds. journal/simulator.md says which were measured, fitted or guessed.
type costs struct {
	SortEdit     float64 // at the boat's station
	MoveRow      float64 // to pack a row, and as much again to unpack it
	DocumentEdit float64
	IndexRow     float64
	Leaf         float64 // that was there, and is rewritten
	MoveEntry    float64 // of an old segment that splits, at each station that is new to it
	Task         float64 // at its builder
	Pull         float64 // at each end
	ListTask     float64 // at the sequencer, once to divide a stage and once to assemble it
	ListCover    float64 // at the sequencer, for each segment that each input has rows for
	TopNode      float64 // that changes, at every station
	Message      float64 // at each end
	Megabyte     float64 // at each end

	// SpeedSpread is the standard deviation of the logarithm of the stations' speeds.
	SpeedSpread float64
	// MovedShare is how much of an old segment lies among the new rows that split it.
	MovedShare float64
	// BusyWait is how long, in microseconds, a small message or a small job waits at a core that has large work.
	BusyWait float64

	// The bytes of an edit in a run, a row, an entry in a new leaf, and a changed leaf or node as a delta.
	RunBytes, RowBytes, EntryBytes, DeltaBytes float64
	// WindowBytes is how much one stream has under way.
	WindowBytes float64
}

// fittedCosts are those of the build that ran on 250 real stations.
var fittedCosts = costs{
	SortEdit: 10.4, MoveRow: 2.3, DocumentEdit: 17, IndexRow: 8.5, Leaf: 230, MoveEntry: 2.6, Task: 1300, Pull: 4500,
	ListTask: 26, ListCover: 0.39, TopNode: 130, Message: 100, Megabyte: 55_000,
	SpeedSpread: 0.13, MovedShare: 0.7, BusyWait: 150_000,
	RunBytes: 45, RowBytes: 73, EntryBytes: 100, DeltaBytes: 1050, WindowBytes: 384 << 10,
}

// productCosts scales those by what has been gained since, as measured on one machine.
// Building, copying and splitting keep their fitted prices, and stations tell no speeds, so it errs on the slow side.
func productCosts() costs {
	c := fittedCosts
	c.ListTask, c.ListCover = 0.7*c.ListTask, 0.1*c.ListCover
	c.MoveRow, c.SortEdit, c.Pull = 0.65*c.MoveRow, 0.9*c.SortEdit, 0.5*c.Pull // journal/row-blocks.md
	return c
}

// The links and the boats are those of tools/bench/scale.
const (
	stationBytesPerSecond = 200e6 / 8
	boatBytesPerSecond    = 10e6 / 8
	// greeting is a boat's round trips before its upload and after its root.
	greeting   = 800 * time.Millisecond
	largeQuery = 6200 * time.Millisecond
	smallQuery = 1100 * time.Millisecond
	queryBytes = 12e6 // of a large query, which the boat's station gathers
)

// siteDelays is what each site adds to all that it sends.
var siteDelays = [...]time.Duration{25 * time.Millisecond, 75 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond}

// These sizes are the product's own.
const (
	segmentEntries = 1 << 14
	nodeEntries    = 32
	inlineEdits    = 10_000
	blockRows      = 2500
	followersEach  = 8
	branches       = 3
	witnesses      = 5
	askerBytes     = 3 << 20
	voteBytes      = 256 << 10
)

// About how large the parts of messages are, in bytes.
const (
	headerBytes  = 200
	taskBytes    = 110
	segmentBytes = 80
	inputBytes   = 50
	keyBytes     = 45
	hintBytes    = 4
	pathBytes    = 30_000 // the lowest top nodes that one query reads
	topBytes     = 60     // of a delta of a top node, for each child that changes, and as much again for the node
)

func micros(us float64) time.Duration { return time.Duration(us * float64(time.Microsecond)) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
