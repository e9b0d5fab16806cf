package roots

// The store's metadata that this package owns.
const (
	// parentPrefix lists the roots that a boat has committed on, and whose records it can't vouch for.
	parentPrefix = "parent/"
	// untoldUnionPrefix and the name of a union hold its alias, until the stations have heard of it.
	untoldUnionPrefix = "untold-union/"
	// underForkPrefix and the hash of a root that joins two branches of a writer hold the roots that it was merged
	// from, and shares its other segments with.
	underForkPrefix = "under-fork/"
	// TagPrefix lists this peer's own tags, by name.
	TagPrefix = "tag/"
	// withdrawnPrefix lists the ids of removed tags, until the shore has heard.
	withdrawnPrefix = "untagged/"
)
