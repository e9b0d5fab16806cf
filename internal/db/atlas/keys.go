package atlas

// The store's metadata that this package owns.
const (
	// unreadablePrefix and a key hold a value that could not be decoded and was replaced, for a build that can.
	unreadablePrefix = "unreadable/"
	// authorPrefix lists the credential of each writer's member, once it has been seen, to have it at sea.
	authorPrefix = "author/"
	// wantedAuthorPrefix and a writer hold one of its dots in a kept record, until its member is known.
	wantedAuthorPrefix = "wanted-author/"
)
