# `tag --share` exited 1 on a full boat, and had shared the name

**Found by** a tester of the [fix for the reserve](small-commits-use-up-the-reserve.md), which had caused it. No release had it.

**How it showed.** With under 8 MiB free, it said that the disk was full. But the name was agreed ashore, for good.

**Cause.** Tags had begun to ask for room. A shared one asked only when it made the peer's own tag, which comes last.

**Fix.** It asks first. Should the own tag fail all the same, the error says that the name is shared.

**Test.** `TestATagThatAFullBoatRefusesIsNotShared`, which fails without it. The tester's script passes.

**Cost.** A peer with under 8 MiB free shares no tag.
