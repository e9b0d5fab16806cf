# A check of edits that knows only the promises

## The problem
[The oracle](edit-oracle.md) passed while testers found 23 bugs of edits by hand. Its model restates the merge rule, so a fault of the rule is in both.

## What was built
`test/editcheck` plays seeded histories of 30 steps on a station and two or three boats, through the public API. Before and after each command it notes what the author's own reads
say of the record, at sea without a link. Each root that a sync returns is then judged by the commands that it holds:

| Breach | Is |
|---|---|
| `lost` | A confirmed value, removal or delete is not shown, in no conflict, not undone, and not replaced by someone who could see it or asked to replace the whole record |
| `undone` | Something shows that was undone, or that nobody wrote |
| `position` | Nobody reported the position that shows |
| `stump` | An edited record lacks a field that nobody removed |
| `read` | A read hides a conflict, and doesn't say that it can't know |
| `refused` | A put, or a plain patch or delete of a record that the peer shows, was refused. Refusing everything must not pass |

## Choices
| Choice | Instead of | Why |
|---|---|---|
| What an author could see is asked of its peer | A model of what is aboard | That would copy the product. The reads are judged too, against the same root in port |
| A command stands, is undone, or is in doubt | One right outcome | A revert may leave what was written since, if it lists it. In doubt both outcomes pass |
| A listing needs a reason | Believing it | Two like commits each listed the other, and neither could be undone |
| Each value is written once, unless a step or row is repeated on purpose | A few values | An equal value would cover for a lost one |
| Each seed has only some verbs, ids and boats | All in each | Three particular steps on one record then meet more often |
| A history is made before it is played | Choosing steps by the state | It can be printed, replayed and shrunk. A step that makes no sense is refused |
| Reads are judged last | At once | At first they ended 34 of 100 histories, and hid the losses in them |

## What it finds at `d98252e2`
Of seeds 1 to 500, 356 fail, at about 0.4 s of CPU each. A history ends at its first breach, so common bugs hide rare ones.
The last column is from shrinking the failures of the first 100 seeds; the rarest kinds were not shrunk.

| First breach | Seeds | Bugs |
|---|---|---|
| `read`, a record without word of its conflict | 107 | `record-hides-its-conflict` |
| `read`, a whole answer at sea that is a part | 71 | `conflicts-of-a-record-at-sea-is-partial` |
| `lost`, a put's removal | 67 | `put-removal-vanishes`, `revert-brings-back-removed-field` |
| `undone` | 52 | `undone-rows-show-in-anothers-records` |
| `lost`, a value | 30 | `update-ends-unshown-conflict`, `correction-at-sea-destroys-hidden-record` |
| `lost`, a delete | 16 | `bulk-update-drops-open-deletes` |
| `position` | 9 | `lone-coordinates-are-mixed`, `patch-makes-position-of-placeless-record` |
| `lost`, another removal | 4 | |

`testdata/histories.txt` has 21 histories written from the reports of those ten bugs and six more, and the same judge fails every one: `a-revert-vanishes-beside-a-concurrent-edit`,
`resolve-replaces-unlisted-values`, `revert-takes-anothers-import`, `same-correction-twice-cannot-be-undone`, `undone-import-leaves-a-stump`, and `revert-ends-conflict-with-null`, though that one fails earlier, for a put's removal.

## What it found in the new format
Seeds 10000 to 11999 were played on the fixes before they were merged, and 24 failed. In 21 the check was too strict, and it now allows these:

| Seeds | Outcome that is right |
|---|---|
| 16 | A delete at sea takes only its own row, and the record under that stays, with no conflict |
| 2 | A corrected import conflicts with another member's revert of the earlier one |
| 2 | A revert that is given again does nothing, so undoing the first one redoes |
| 1 | `--replace` with the member's own last row, which the record shows, writes nothing |

An earlier run had shown a fifth: a revert conflicts with a put or an import that had seen the row.
The other three were bugs: a stump after a revert, a redo and a second revert (seed 10285), half a position after a resolve at sea (10412), and the null of one of two like reverts, lost beside a patch (11831).
Of seeds 20000 to 21999, one then failed: an undone import's field showed, after a revert of the put before it (20425).

## What it can't find
It has no credits, collected roots, restored folders, counts of a dry run or thousands of records, and it takes any file for a correction of its member's last one.
Seven of the 23 bugs are of those kinds. The sea is a context, as in the oracle, and a swap goes by file.
