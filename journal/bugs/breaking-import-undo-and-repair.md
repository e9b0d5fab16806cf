# An attempt to break import, undo and repair

Someone who wrote none of that code drove real processes, mostly by the command line, at what the model of edits leaves out. No committed value was lost.
Two things came back with no conflict, and `repair` could take the unsafe side.

## Found and fixed
| Steps | Got | Now | Test |
|---|---|---|---|
| Import at sea, swap, undo. Another member rescues both commits, and the other boat then calls | The row was back, **with no conflict** | A `_deleted` conflict | `a_withdrawn_import_that_comes_back_beside_its_copy_is_a_conflict` |
| One member rescues a file, corrects its records and syncs. A second, who has not synced, rescues it too | A deleted record was back as a conflict, and a removed field **with none** | The second skips it all | `TestRescue_ByAMemberThatHasNotSynced` |
| Copy a folder, let the original send a commit, damage it in the copy, and `repair` at sea | By its code, the commit was given up though it could settle | Exit 3, until a peer has it or `--give-up` is given | `TestRepair_ACopyOfAFolderKnowsOnlyWhatItHasWritten` |
| An original and its copy both stand in a conflict | The value was listed twice | Once | `TestConflicts_ListAnOriginalAndItsCopyOnce` |
| Undo at sea an import that hid another's record, and again in port | "Left alone, as written since", though it was undone | Not listed | `the_same_revert_in_port_lists_nothing_that_it_withdrew_at_sea` |
| Undo a put over a crowded record | "As written since", and "There was nothing to undo" | It is listed with `_crowded`, and the message says why | `TestRevertOfACrowdedRecord` |

**The withdrawn row.** A withdraw removes only the import that it saw, and any stamp kept its mark from counting, so that a record which the import had hidden shows
with no conflict. The mark could not tell that stamp from one of the very import that it took back. It now has its target's origin, as a revert's delete mark has, and counts beside a stamp
of that origin. Two other ways were weighed. Turning a replayed withdraw into a delete would delete the hidden record too. Giving the origin only to copies misses the mirror case,
where the import alone was rescued and the boat then settles its own undo. A withdrawn mark grows by a stored origin, about 20 bytes. No release has written one, so the frozen bytes in
`TestSourcesAreFrozen` and the root in `TestGoldenRootsWithHeaders` were replaced. Roots of old commits are the same.

**The second rescue.** A sync first would do, but it hands over the rescuer's own commits, which nobody asked for. So the rescue makes a call that brings nothing, and takes that root
in as a parent, as it already does the file's bases. At sea it exits 3: the file loses nothing by waiting. A serving station, and an only one, ask nobody. Two members who both rescue before
either has synced still make two copies, as neither can know of the other.

**The copied folder.** The notes of unsent runs are believed only in the place that wrote them. Putting the place in each note needs no new key, but misses the journal, whose commits
get their note only when the copy seals them. So one key has the place, and a copy seals its journal and drops all notes as it first opens. A disk image, or files that are copied back into the same
directories, can't be told from the original.

## What held
- **Reading at sea.** Over 150 random voyages of two boats, one serving, with 27 steps each: imports, `--replace`, puts, patches, deletes, reverts, swaps and `gc`. Each answer of `query`, `get`, `conflicts`, `pending`
  and `diff` was compared in port with a scan of that head's `merge`. None differed, and the kept area stayed readable. Twice, an undo at sea did not bring back a conflict, as
  [the revert's limits](../revert-by-states.md) then allowed; such an undo now waits for port. About 30 more voyages ended early, as my script asked one boat for the other's `merge`, or once picked a port that was taken.
- **400,000 rows:** an import killed once, a revert killed twice, and a revert whose station was killed left no commit. Repeated, each was whole. The peak was 567 MiB, and 604 MiB with records of 1 MB.
- **Damage.** Each file of a boat's store was deleted, cut in half, or had a sector zeroed, 69 cases in all. After `repair` and the same import again, every pending edit settled, and no correction or delete was undone.
- **A full disk,** at 14 sizes of what was free: an import or a revert was whole or absent, and the next import counted its rows rightly.
- Six clients importing, reverting and collecting at once beside automatic syncs; four reverts of one commit at once; like rows through reverts; credits through reverts and a rescue; copied folders that
  import and undo apart; a revert partly out of reach, repeated in port; a collected parent, which is refused.
- 70 folders of one member importing one row in turn leave no conflict. If all 70 do so at once, the next import replaces 64, and the rest stay listed as conflicts.

*A wrong guess:* a sync seemed to take 1,928 MiB. The figure was my script's own, which a child process inherits. Measured on a serving peer, with 300 such records, it was 571 MiB.

Not tried: wrong clocks, and a ledger that is damaged apart from its store. The package tests and the random histories have both.

## What is left
- **Each import and sync reads the ledger's note of every earlier import.** On a serving boat, an import of two rows took 12 ms at first and 39 ms after 3,000, and a sync 54 and 89 ms. At `5e6d719c` they stayed
  at 8 to 10 ms and 45 to 57 ms. That is one run each, on a busy machine. It grows with one member's imports, and not with the atlas.
- `history` of a record that 1,500 commits of one voyage edited took 25 s. With 500 it took 4 s, and 2 s at `5e6d719c`.
- `history` shows a withdraw as a delete, even where the record that the import had hidden shows again.
- A revert lists 1,000 of the records that it left, and counts the rest. No command lists just those. `diff` from the target's root to the head before the revert has them, among all else that has changed.
- A copy whose *journal* is damaged replays it as it opens, though the original may have sent those commits.

## Two judgements
**A revert beside a concurrent put** brings back a field that the put removed, with no conflict unless an import wrote it. That is the chosen rule, by which a put's removal loses to a concurrent write of the field:
undoing a put writes the earlier row again. No value is lost, and puts stay free of conflicts about fields that they never saw. Counting restored fields as an import's would list it, but would also give a conflict to every restored record
that two puts had shared without one, so that an undo no longer gave back what was there.

**The tests that replaced those of `Reconcile`** are as strict as the contract allows, with one gap, now closed. By default `repair` changes nothing and later has the same commits by hash, which implies all that four of the six
asserted of the records. A fifth checked a commit that only reconciling wrote. None had two lost runs of which only the first has left: `TestRepair_TwoLostRunsOfWhichTheFirstHasLeft` does, and passed at once.
With `--give-up` they are weaker, as [the proof](../limits-of-recovery.md) says they must be. No test pins the field that comes back unlisted there, which a rescue showed on real processes.
