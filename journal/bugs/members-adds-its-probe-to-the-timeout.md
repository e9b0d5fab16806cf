# Waits that came before a command's work were added to its timeout

**Reproductions:** `members-adds-its-probe-to-the-timeout` and `planning-is-not-charged-to-the-timeout`.

**How it showed.** `members --timeout 4s` took 7 s on a boat that found one station after 3 s. A query with two filters and `--timeout 2s` took 4 s on a station that was cut off.

**Cause.** The search for a station, and a plan's wait for the custodians' counts, are no progress. But the wait after each had a whole timeout.

**Fix.** `op.Charge` takes that time, less 0.5 s, off the timeout until a wait gets somewhere. It serves `members`, `log`, `history`, `diff`, `conflicts`, `revert` and queries.
A plan waits for counts a quarter of the timeout, from 0.5 s to 2 s (`op.Share`), which leaves the fetch time to pass over a silent custodian.

`op.Wait` does not charge all time since the last advance. That would count local work, and a busy machine's pauses, against commands that are getting somewhere.

**Tests.** `TestTheSearchForAStationComesOffTheTimeout`, `TestAPlanWaitsOnlyAShareOfTheTimeoutForCounts` in `internal/exchange`, and `TestAChargeLastsUntilAWaitGetsSomewhere` in `internal/op`.

**Cost.** With a timeout under 8 s, a slow custodian's segments count whole sooner, so a query may read more. After a slow search or plan, the first wait is shorter.
An `estimate` request has a new field, `Patience`, which is not sent to a station of protocol 2.

## Attempts to break it
A boat ran `members`, `log`, `history`, `conflicts` and a query with two filters over a link with a round trip of 0.6 s, with timeouts of 1.5 s, 2 s and 3 s, and so did `d609c87`.
One of the fifteen differed: `members --timeout 1500ms` now lists what is known aboard and exits 3, and blames the witnesses. It needed 2 s there, as the search takes two round trips and so did what followed.

**That is mended.** One of those was a second search. `members` now asks the station that it has just found (`directory.Reached`), and tells it to leave a round trip's time for the answer.
The wait after a slow search also has [at least 0.75 s](history-waits-add-up.md). Test: `TestMembersAreListedByTheStationThatWasJustFound`.
