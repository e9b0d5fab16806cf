# `retire` forgets which roots were built on

**Found by** a trial of [the fix for young commits' roots](young-commit-root-is-collected.md).

**How it shows.** An only station hands on to a new one and retires. With a retention of 20 s, a commit of 9 s can then be neither read at its root nor reverted.

**Cause.** The notes of `custody/builton.go` are told only to a collection. `HandOn` doesn't pass them on.

**Still open.** No fix has been tried, for lack of time. `handOnRoots` should send the notes' ages to the remaining record keepers once they have the roots, and wait for their answers. That changes a message.

**Test.** `TestKnownBugRetireForgetsWhichRootsWereBuiltOn`.
