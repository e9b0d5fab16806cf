# An edit of a record that the root has wrong waits for `recompute`

**It is open.** It takes a root that is already wrong, by a fault that [the sums](../sums.md) did not catch.

**How it shows.** The sums of every epoch that edits the record disagree, so its `sync` exits 3, and says to run `verify`. The commit is safe ashore, and other commits settle.
After `recompute` it does too.

**What was tried.** Building on the fault would give wrong answers, so the only cure is to recompute. In a trial of 13 lines, a station whose commits waited for that reason ran `verify --ashore`,
and `recompute` if that found a fault. The test below then passed, three times of three. It was taken out, as it is less safe than the wait:

- A station that spoils the sums gives the same reason, and so would have the fleet verify the whole atlas, at 10 s of CPU for a million records.
- Recomputing sorts every edit on one station, and large calls wait behind it. One boat's edit would start that at any hour, where today only that boat waits.
- The request is a commit, and can't be taken back. If the sequencer has no room for it, the asking station's own later commits would wait too.

Letting the epoch through was tried too, as an edit writes all of its record's index entries anew. Without the comparison of the index sums, the test below passes. But so does an epoch that has lost or altered
a derived row (`TestSumsShowWhatWentWrong`), which makes a wrong root from a right one. The sums can't tell the two apart, nor whether it is the index or the document that is wrong. Only the commits can.

**Test.** `TestKnownBugAnEditOfARecordThatTheRootHasWrongWaitsForRecompute`.

## Since second opinions
One faulty station among several [no longer makes such a root](../second-opinions.md). That leaves those of earlier builds, of an only station, and of a liar.
One more sum, of the derived rows as sent and as taken, could now show that the fault is in the base. It still couldn't say whether the index or the document is wrong. Letting the edit through would copy
a wrong document over its right index entries, and `verify --ashore` would then pass. So the wait stays, and that was not built.

## Why it needs a new protocol
The one safe cure that is cheaper than `recompute` is to make that record again from its commits, within the epoch. That was weighed, and not built. The sums cover a whole stage, so they don't name the record.
Its owner would have to be ordered to start from another state than the base has, and so would the station that confirms the job. The owners of the indexes would have to remove entries that no document implies.
No order says either, and a job's name would have to tell such work from the usual. A station of an earlier build would also make other segments from the same base and commits.
