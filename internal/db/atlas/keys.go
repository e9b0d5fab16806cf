package atlas

// The store's metadata that this package owns. Package history owns the names of roots, and the index of runs.
const (
	// stateKey holds the state: the head, and what goes with it.
	stateKey = "head"
	// headLostKey is set from the loss of a boat's head until a station has given it a root.
	headLostKey = "head-lost"
	// unreadablePrefix and a key hold a value that could not be decoded and was replaced, for a build that can.
	unreadablePrefix = "unreadable/"
	// lostBaseKey says that the shore has lost part of the head's base.
	lostBaseKey = "lost-base"
	// unsentPrefix, a writer and the number of a run's first commit hold that run's hash, until it leaves this peer.
	unsentPrefix = "unsent/"
	// unsentPlaceKey holds the Config.Place of the folder that wrote those notes.
	unsentPlaceKey = "unsent-place"
	// leftBehindPrefix, a writer and a commit's number hold a part that has settled, until a sync has taken it up.
	leftBehindPrefix = "left-behind/"
	// ownWriterPrefix lists this member's writers of which a station has dropped a run.
	ownWriterPrefix = "own-writer/"
	// authorPrefix lists the credential of each writer's member, once it has been seen, to have it at sea.
	authorPrefix = "author/"
	// wantedAuthorPrefix and a writer hold one of its dots in a kept record, until its member is known.
	wantedAuthorPrefix = "wanted-author/"

	// outgrownPrefix lists settled roots that the head's base is known to hold. As a head
	// only grows, that stays true, and a commit on one of them needs no link to prove it.
	outgrownPrefix = "outgrown/"
	// parentPrefix lists the roots that a boat has committed on, and whose records it can't vouch for.
	parentPrefix = "parent/"
	// onCollectedPrefix lists the runs that reached this station after it had collected their base.
	onCollectedPrefix = "on-collected/"
	// untoldUnionPrefix and the name of a union hold its alias, until the stations have heard of it.
	untoldUnionPrefix = "untold-union/"
	// underForkPrefix and the hash of a root that joins two branches of a writer hold the roots that it was merged
	// from, and shares its other segments with.
	underForkPrefix = "under-fork/"

	// keepPrefix lists the kept queries.
	keepPrefix = "keep/"
	// fetchedKey holds the selections that syncs have fetched, newest first.
	fetchedKey = "fetched"
	// findingPrefix lists the findings, and foundLeavesPrefix their leaves. Both go on with a root's top, and then
	// the hash of a selection.
	findingPrefix     = "finding/"
	foundLeavesPrefix = "found-leaves/"
	// pinsKey holds the hashes of chunks that list pinned index keys: where the
	// records under pending edits lie, once their area is no longer kept.
	pinsKey = "pins"

	// tagPrefix lists this peer's own tags, by name.
	tagPrefix = "tag/"
	// withdrawnPrefix lists the ids of removed tags, until the shore has heard.
	withdrawnPrefix = "untagged/"
)
