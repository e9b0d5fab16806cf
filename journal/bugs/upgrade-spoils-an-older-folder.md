# An early folder was upgraded, and then no build could read it

Covers `upgrade-spoils-an-older-folder`.

**How it showed.** A folder of `568afe5` was marked as upgraded, its leaves were called damaged, and its own build then refused it.

**Cause.** Every folder without a version line was taken for one of `f704318`. Before that, codec 3 meant another packing of leaves.

**Fix.** Before such a folder is marked, each frame in codec 3 is decoded and hashed, and the head and the list of runs are read.
If any fails, the folder is refused, and stays as it was.

**Test.** `TestAFolderWithAnUnknownCodecIsNotUpgraded`.

**Cost.** The one upgrade of a folder of version 0 reads all its packs.

## Attempts to break it
Boats of three earlier builds, with sealed and unsealed commits, a tag and a kept area, were first opened on a full disk, and with each fsync, rename and write failing or killing the process.
All 104 then had their records and their tag, and synced. With no block free the opening [failed until there was one](an-older-folder-on-a-full-disk.md).
