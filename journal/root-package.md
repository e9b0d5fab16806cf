# What stays in the root package

The root package had 22 source files and 76 test files, so the first page of the repository was a list of tests. They
could not simply move, as they use about forty of `Peer`'s unexported parts.

## The split
`internal/peer` has the state of an open folder, and all that runs without a caller: opening, upgrading, syncing,
collecting, scrubbing and claiming tags. The root package has the public types, and the calls that fill them in. Its
`Peer` holds one pointer. `go doc -all .` printed the same bytes before and after, and `go test -list` the same 403 names.

Two shorter ways were rejected without being built:

- **Aliases of internal types, or an embedded `*peer.Peer`.** `go doc` would show neither fields nor methods, and
  embedding would make every exported part of the inside public.
- **Moving every method, behind a wrapper.** `internal/peer` can't import the root, so some forty public types would
  exist twice. Only the types of `Sync`, `Serve` and `Collect` do, as the background loops make those calls. Where the
  fields are the same, a conversion joins the two, so the compiler notices if they drift apart.

## How tests reach the inside
The root package sets two hooks, `peer.Of` and `peer.SetDisk`, which `test/harness` calls. They add nothing to the
public API, and need no `unsafe`. A helper is in the harness only if several of the seven packages in `test/e2e` use it,
or it is a basic step of a fleet. A first sorting put the tests of conflicts that a sync reports under `sync`, which drew
the helpers of `undo` into the harness, so they are under `undo`.

## Raced tests at once
`-parallel` limits one package, so seven packages at 18 would run 126 tests of several peers each. `make test` runs
three of them at a time, with six tests each, or one at a time on a machine with at most 18 cores. Whether that changes
the time of `make test` was not measured.
