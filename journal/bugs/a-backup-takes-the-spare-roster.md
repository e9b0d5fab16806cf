# Looking at a backup cost the founder its spare roster

**How it showed.** A copy of the oldest station's folder was opened beside it, as by `verify`, and left there. The station was later restored in place, to before the others had joined, and rebooted.
It took itself for the only one, and called its old root `fresh`.

**Cause.** There is one [spare roster](restored-founder-believes-it-is-alone.md#the-spare-roster) for each station, and any copy that listed others wrote it, with its own path. The original then passed it over as another folder's.

**Fix.** A folder that replaces the spare of another sets that aside, under a name of its own. A station that lists only itself takes the stations from that too. A serving station also takes its spare back each day.
Not to replace it would leave a founder that was moved by copying without one.

**Test.** `TestLookingAtABackupDoesNotCostTheOriginalItsSpareRoster` in `internal/member`.

**Cost.** One more small file outside the folder, for each copy that has been opened.

## Attempts to break it
The spare was set aside only if its folder was still there. But a backup is mostly looked at when that is lost. Unpacked elsewhere and opened, and then restored in the lost folder's place, it took itself for alone.
Now any other folder's spare is set aside (`TestLookingAtABackupWhileTheFolderIsLostLeavesItItsSpareRoster`).
