# Faster calls: a trial that was not taken

[faster-calls.patch](faster-calls.patch) applies to `d98252e2`. It has [early epochs](../early-epochs.md), [striping](../striping.md), [cheaper steps](../cheaper-steps.md) and other work on speed.
On one machine, a burst took 17.4 s where `5e6d719c` took 23.9. Its folder 8 and protocol 9 were never released, and are not the product's.

It was not taken, as it had stalls that nobody could explain:
- `TestTopNodes/follow_the_vote` failed, as the checkpoint never reached the head. [An older bug](../bugs/lag-never-ends.md) would cause that.
- [Among 250 stations](faster-calls-250-stations.txt) a paused sequencer cost 48 s, and under steady load no large call got its root for a minute ([K70 and K71](../rehearsal.md#what-went-badly-and-is-not-explained)).

## Its fixes
| Fix | In the product |
|---|---|
| [Limits on the waits among copies, passes and replays](../bugs/copies-that-stood-still.md#the-fix) (K72) | Yes |
| [The page's atlas](../bugs/page-saves-to-another-atlas.md) (K9) | Yes |
| [Later sheets](../bugs/later-sheet-passes-for-notes.md) (K25), and [lines of statistics](../bugs/statistics-become-records.md) (K27) | Yes |
| A sheet of a few columns (K2), cells that a format has cut (K4), a restored folder's imports (K7), and old ids (K41) | Yes, or a wider rule in its place: see [the list of bugs](../bug-list.md) |
| [Areas by shifted positions](../short-answers.md#areas-and-datums) (K23) | Not yet. It caused two of the bugs below |
| [An archive's outline](../archives-to-publish.md#outlines) (K43) | Not yet. It changes a commit's header |
| [A note on every answer for an unclassified taxon](../short-answers.md#a-taxon-in-no-classification) (K22) | No. A note doesn't make the answer whole |
| [Another layout of `pending --edits`](../replay.md#every-line-is-an-edit) | No. The manual of `d98252e2` promises the present one |

## What its testers found
Only these summaries are left. The scripts, and the fixes of the first four, were on branches that are lost.

| Find | In the product |
|---|---|
| A later sheet with unknown headings is left out | Yes, and open |
| Some plain tables are refused as statistics | Perhaps. One such case is mended |
| A boat that is upgraded at sea exits 3 for its kept polygon | No: it came with the shifted positions |
| `sync` fetches no margin unless the root has moved | No, likewise |
| `--event` misses older imports by their [higher events](../short-answers.md#events-of-older-imports) | Yes, and open |
| In 7 of 11 recordings exits came late. The worst was `query --taxon`, after 16 s for a timeout of 3 | Probably (K97) |
| [A boat left its station early](../bugs/a-boat-that-left-early.md), in one run of one test | Not known |
| After a split heals under load, calls can wait for two large epochs in turn: 53 s in the simulator | Not known (K120) |
| Half a million notes of tests' peers had piled up in `/dev/shm`, and probably slowed a long voyage | Yes: nothing removes them before a reboot |
| A manual boat stopped pinging after `sync --no-wait`, and `TestStriping` had been loosened twice | No |
