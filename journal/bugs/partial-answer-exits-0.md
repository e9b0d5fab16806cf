# A part of an answer exited 0

Covers `partial-answer-exits-0` and `no-conflicts-at-sea`.

**How it showed.** At sea, `conflicts`, `log`, `diff`, `history` and `members` printed what was aboard and exited 0, and HTTP gave 200. The page hid its button
for conflicts, as when there are none, and `resolve --combine` said that a record had no conflict. Going through the other commands found two more:
`credits` that were incomplete, and a `history` that was truncated.

**Cause.** The library returned `ErrPartial`, and the one function through which every command asks turned that into success. So did the HTTP handlers.

**Fix.** A command now has to take a part on purpose (`orPart`), and then exits 3 after printing it. HTTP gives 503 unless the request has `partial=true`, as the page's do.
The page says "Conflicts unknown" or "At least 2 conflicts", and asks again when the link comes or goes. The conflicts of one record that is aboard are a whole answer, and exit 0.
In port, credits are waited for as long as any other data, and no longer for only 3 s.

**Tests.** `part.txtar` and `season.txtar` in `cmd/tidewater`; `TestAPartOfAnAnswerIs503UnlessItIsAskedFor` in `internal/api`; and, in a browser,
"conflicts that are not aboard are unknown" in `web/test/season.test.js`. The checker wants exit 3 of a truncated history, and judges its list as before.

**Cost.** Scripts that read these answers at sea must accept exit 3, or add `partial=true`.

## Attempts to break it
Two parts still passed for the whole.

- A truncated history came without an error in the Go API. It now comes with `ErrPartial` (`TestAHistoryThatEndsAtCollectedRootsIsAPart`).
- `export` exited 0 without some licences, which happened at sea after any sync that brought new records. A sync that moves the head now brings the credits of what is kept
  (`TestASyncBringsTheCreditsOfWhatIsKept`), and an export that may still lack one exits 3 (`credits.txtar`). At first it still saved its file, which the check of the promises found; now it leaves the file alone. That costs such a sync a local read of the kept areas, and
  two round trips if they have new commits. `query`, on every path, promises only records; its result and its files say if their credits are incomplete.

In Chromium, with the station paused, the page showed its conflicts, changes and members as parts. The days at sea of `web/test/season.test.js` also passed with every packet to and from the station dropped by a firewall.

Leaving the file alone made two exports fail that `d609c87` saved, without some credits.

- A boat that had missed the credits of kept records, as after a sync by `d609c87` or one that was cut short, didn't get them from a sync that found nothing new. At sea its export was refused.
  Every sync that a user asks for now brings them (`TestASyncThatFindsNothingNewBringsCreditsThatWereMissed`). That costs an idle one a local read of the kept areas, and no traffic if no credit is missing.
- A `revert` that restored values of more than about 190 data sets had no room to name their commits, so its records' credits were incomplete for good. [It now names them all](licences-are-lost.md#very-many-data-sets).

Ten kinds of read were cancelled at random moments through the Go API. None returned a part without an error. Uploads that were cut at the end of a line, over HTTP, in gzip or by a failing reader, wrote nothing.
Some 350 ordinary commands, in port, at sea and with stations down, were compared with `d609c87`. The only new failures were the exits 3 of the contract.
