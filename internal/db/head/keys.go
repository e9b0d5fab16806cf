package head

// The store's metadata that this package owns.
const (
	// StateKey holds the state: the head, and what goes with it.
	StateKey = "head"
	// headLostKey is set from the loss of a boat's head until a station has given it a root.
	headLostKey = "head-lost"
	// lostBaseKey says that the shore has lost part of the head's base.
	lostBaseKey = "lost-base"
	// unsentPrefix, a writer and the number of a run's first commit hold that run's hash, until it leaves this peer.
	unsentPrefix = "unsent/"
	// unsentPlaceKey holds the Config.Place of the folder that wrote those notes.
	unsentPlaceKey = "unsent-place"
	// LeftBehindPrefix, a writer and a commit's number hold a part that has settled, until a sync has taken it up.
	LeftBehindPrefix = "left-behind/"
	// outgrownPrefix lists settled roots that the head's base is known to hold. As a head
	// only grows, that stays true, and a commit on one of them needs no link to prove it.
	outgrownPrefix = "outgrown/"
	// PinsKey holds the hashes of chunks that list pinned index keys: where the
	// records under pending edits lie, once their area is no longer kept.
	PinsKey = "pins"
)
