# One author that a harbour didn't know kept all of a boat's commits aboard

**How it showed.** Two of five stations were cut off from before a boat joined. An older boat handed over there as usual, until it swapped with the new one. After that none of its commits was taken.

**Cause.** A station can't tell without the witnesses whether [a new author is a member](a-used-token-still-admits.md#a-station-that-is-cut-off), and failed the whole call.

**Fix.** Only that author's runs stay aboard, unless a member's commit builds on them, in which case even a revoked author's are taken. The others settle. If the runs that stay are in the boat's head, `sync` exits 3 and names them.

**Test.** `TestAnAuthorThatAHarbourDoesNotKnowKeepsNoOtherCommitAboard` in `internal/attack`.

**Cost.** None.

## Attempts to break it
A real boat carried such a commit to a harbour with two of four stations down. Three things broke.

| What broke | Fix |
|---|---|
| The commit built on a revoked member's. That was refused, the boat dropped it, and the honest commit never settled. The fix had caused that | Runs that an unknown author builds on stay aboard with its own |
| `sync` counted the commits that stayed aboard as handed over, and `--no-wait` had no way to know of them | Refused and deferred commits are not counted. If an author is unknown, `--no-wait` waits for the root |
| The witnesses were asked about one author after another, for 2 s each if they were silent. With twelve, a `sync` with a timeout of 15 s exited 3 | They are asked about 32 at once. That call took 6.5 s |

**Tests.** `TestACarriedCommitOfAnUnknownAuthorStaysAboardWithItsPast` in `internal/attack`, and `TestTheWitnessesAreAskedAboutAllAuthorsAtOnce` in `internal/station/inbox`.

**Cost.** In that state, `--no-wait` takes as long as a `sync`.

With real processes, a boat carried the commits of 40 others to stations that had just restarted. With one of three up, `sync --no-wait` exited 3. With two up and one paused,
it said `handed_over` in 0.1 s. The boat's folder was deleted at once, and all 41 records settled.
