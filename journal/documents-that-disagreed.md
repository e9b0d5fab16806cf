# Twenty places where the documents disagreed

A reading of every document and help text at `d98252e2` gave 170 promises. docs/promises.md had 110 of them, and about 20 of those had been
weakened since `5e6d719c`, mostly by folding an exception into the promise. A checker that is written from such a list can't find the exception.
The list now has all 170 at their strongest wording. What doesn't hold is in its exceptions or the known issues, as a bug or a limit.

Six wordings differ from that reading, as a fix has changed the behaviour, and CHANGELOG.md announces each: 99, 112, 146, 148, 149 and 158.

The same reading found twenty contradictions. The rule was to keep the safer word. In some, one text was merely loose, and the code was already safe.

| | Subject | The word that stands | What was done |
|---|---|---|---|
| 1 | A tag's time | No second timeout | `Claim` is bounded by the caller's clock. A comment on `WithTimeout` was out of date |
| 2 | All custodians down | What can be recomputed is not waited for | See K76 to K79 in [the list](bug-list.md) |
| 3 | Hash-verified | Every record in an answer is | One station's count is no longer believed (K51). Two that lie alike are an exception to promise 3 |
| 4 | A part with exit 0 | No part of an *answer* exits 0 | Not changed: see below |
| 5 | Does a revert always commit? | Whenever it exits 0 | The texts |
| 6 | "At once" at sea | After two seconds at most, and exit 3 if anything may be missing | The texts. A boat that doesn't wait at all takes a slow link for none |
| 7 | A manual boat's head | Only `sync` brings in others' commits | Fixed as K123. A rescue takes only what its file builds on |
| 8 | No filter | `update` and `delete` need one, and `sync` fetches no query | The texts |
| 9 | Stdin | Any format | The texts |
| 10 | A record's size | 1 MiB, and 16 MiB in an import, so that every export can come back | Promise 95's exception |
| 11 | `put` offline | Always, on the head | Promise 76's exception. With `--root` on an older root, the user has asked for a merge, which must read |
| 12 | A revoked member's commits | Shut out, unless a current member's commit builds on them | One gate, and `sync` names them: [revocation](revocation.md) |
| 13 | Hostile members | No member can make another answer wrongly | See K50 and K54 to K57 |
| 14 | A lost sector | Pending commits survive it | Promise 38's exception. To refuse a commit that fits, for want of room for its spare, would lose more than it saves |
| 15 | Old roots | Until collected | The texts |
| 16 | Who sees a pending write | Any member may | The text |
| 17 | Memory | Under 700 MiB | The text. See K62, K114 and K115 |
| 18 | Silent stations | Within seconds | See K120 |
| 19 | 404 for a ticket | 404 only for what doesn't exist | See `ticket-is-forgotten` |
| 20 | A damaged ledger | Rebuilt, and not waited for | Not changed. It is rebuilt from the member's commits, and at sea the settled ones are ashore. An import without it could undo corrections |

## Why a partial revert at sea still exits 0
We weighed exit 3, as for a `sync` that hands over and doesn't settle. But such a revert has saved a commit and printed its root, and a script takes
any other status of a write to mean that nothing has changed (promise 108). It would then not sync, or not undo, what was written. To refuse the whole
would keep a crew from undoing a wrong import at sea. The report has `out_of_reach`, and the manual has always told scripts to read it.
Likewise a `sync` that can't count its conflicts has settled its commits, says `null` and never 0, and the next one counts them.
