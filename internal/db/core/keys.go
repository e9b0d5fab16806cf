package core

// The store's metadata that this package owns.
const (
	// OwnWriterPrefix lists this member's writers of which a station has dropped a run.
	OwnWriterPrefix = "own-writer/"
	// OnCollectedPrefix lists the runs that reached this station after it had collected their base.
	OnCollectedPrefix = "on-collected/"
)
