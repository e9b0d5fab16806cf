# Small patches of large records took gigabytes

**Reproduction:** `patching-large-records-takes-gigabytes`.

**How it showed.** A commit of 71 KiB took a serving peer to 1.5 GB.

**Cause.** Lookups are batched by the size of their edits, and held the whole state of each record. So did every read of pending edits.

**Fix.** A commit checks each state as it is read, and keeps none. A read of pending edits holds 32 MiB of states, and sorts the rest on disk.
Imports, diffs, reverts and the check before a commit that asks first read a batch again in pieces if its states pass that size.

**Tests.** `TestPatchesOfLargeRecordsAreReadInBoundedMemory` in `internal/atlas`.

**Cost.** Scratch space for such reads, or reading such a batch twice. The shore still chooses a call's lane by the size of its edits.
