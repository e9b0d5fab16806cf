package view

// The store's metadata that this package owns.
const (
	// KeepPrefix lists the kept queries.
	KeepPrefix = "keep/"
	// FetchedKey holds the selections that syncs have fetched, newest first.
	FetchedKey = "fetched"
	// FindingPrefix lists the findings, and foundLeavesPrefix their leaves. Both go on with a root's top, and then
	// the hash of a selection and the revision of its filter.
	FindingPrefix     = "finding/"
	foundLeavesPrefix = "found-leaves/"
)
