package recovery

// This package's metadata.
const (
	// probeKey is never set. Deleting it is a write that shows whether the disk takes one.
	probeKey = "recovery/probe"
	// givenUpPrefix and the hash of a root that GoBack took from under pending commits hold the root that it went back to.
	givenUpPrefix = "given-up/"
	// gapPrefix, a writer and the number of a run's first commit hold a journalGap.
	gapPrefix = "journal-gap/"
	// unsentNotedKey says that Migrate has read the old notes of what was sent. Without those, all would seem unsent.
	unsentNotedKey = "recovery/unsent-noted"
)

// What folders 2 to 5 kept, and only Migrate reads.
const (
	oldSparePrefix  = "spare/"  // and a run's hash: that of a chunk which has the run and its one block
	oldSentPrefix   = "sent/"   // and a writer: the number of its last commit that a boat has sent
	oldCopiedPrefix = "copied/" // an oldCopy
)
