# A change of the witnesses made a stale root fresh

Covers `third-site-false-fresh`.

**How it showed.** A third site replaced four of five witnesses while they were out of reach, and the fifth had rebooted. The new ones called a stale root fresh.

**Cause.** Earlier sets of witnesses were known only from memos, and only to those who had been in them.

**Fix.** Every station keeps on its disk the last set that it knew to be in force, and all that its roster has named since (`quorum.Past`). It saves a set before it answers under it.
A witness covers all such sets that it is told of, unless one that has done so leads it. That also holds if the witnesses change twice, or change and change back.

**Tests.** Three scenarios in `internal/station/quorum/testdata/fleet/witnesses-change`, from "The new witnesses have one station in common".

**Cost.** A note, and an fsync at each change of the witnesses. No root is fresh until enough of every earlier set have answered.

## Attempts to break it

Thousands of random scripts for the quorum's scenarios, which shuffled the witnesses of up to nine stations among reboots and old disks, made no stale root fresh.
The scenarios fail if a hearing ignores `Past.Since`.
