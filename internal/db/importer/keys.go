package importer

// The package's keys in the store's metadata.
const (
	// ledgerKey holds the ledgerState.
	ledgerKey = "ledger/state"
	// commitPrefix, and a number in hex, holds a commitNote.
	commitPrefix = "ledger/commit/"
	// fieldsPrefix, and that number, holds the fields of the note.
	fieldsPrefix = "ledger/fields/"
	// extentPrefix, and that number, holds the extent of an import that this folder made.
	extentPrefix = "ledger/extent/"
	// writerPrefix holds, for each writer of those commits, the greatest number among its own.
	writerPrefix = "ledger/writer/"
	// strangerPrefix lists the writers that have this member's mark by chance, so that each is asked about once.
	strangerPrefix = "ledger/stranger/"
	// placeKey holds the placeNote.
	placeKey = "ledger/place"
	// folder0Key is set in a folder that was upgraded from version 0.
	folder0Key = "ledger/folder-0"
	// oldLogKey holds the oldLog.
	oldLogKey = "ledger/old-log"
	// uncheckedKey holds the uncheckedNote.
	uncheckedKey = "ledger/unchecked"
	// madePrefix holds, for each writer, the number of the last commit that the old log knows of. Older builds wrote it.
	madePrefix = "made/"
)

// The keys of folder versions 1 to 5, which Migrate reads and deletes.
const (
	formerLogKey   = "imported"
	formerUntilKey = "imported-until"
	// formerUncheckedKey was set while rows that were corrected at sea waited for a sync to check them.
	formerUncheckedKey = "unchecked-rows"
)

var formerKeys = []string{
	formerLogKey, formerUntilKey, "imported-since", "imported-on", "spare-copies", formerUncheckedKey, "unchecked-rows-root",
}
