# Undoing a rescue erased a current member's work

**Found by** the recorder of clients' requests.

**How it showed.** Tern swapped with Skua, which was revoked and rescued. The rescue was reverted. Tern's next `sync` exited 0, and its 51 records were gone, with no conflict.

**Cause.** The file had Tern's commits, so the revert undid their copies, and an original loses whatever its copy has lost.

**Fix.** The file's first line names the members who can still hand their commits over, and the rescue's first commit names their writers in its message. A revert counts those copies as coming before the rescue,
so it undoes the revoked member's edits of Tern's records, and leaves Tern's own, which it lists as `_carried`. A current boat's own pending commits count too, if the file is for what it has set aside.

**Not chosen.** Leaving those commits out of the file loses them if their boat sinks. Putting their copies before the rescue's first commit fails for those that build on a rescued one. A change of the merge rule would change roots.

**Cost.** At first, a carried commit that built on a rescued one [kept its records from being undone](undone-rescue-keeps-revoked-boats-deletes.md). [Earlier builds' rescues](earlier-rescue-is-undone-with-carried-commits.md) name no members.

**Test.** `TestRescue_ThatIsUndoneLeavesACurrentMembersWork`, `TestStartOfRescue_NamesAnyNumberOfWriters`.
