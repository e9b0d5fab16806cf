# A station found chunks damaged, never fetched them again, and said `all_copies`

**How it showed.** A third of a station's chunks were spoilt, half of them under good checksums. It found all 423, and mended all but two. Once the other two disks were emptied, retained roots lacked those (promises 48 and 58).

**Cause.** A chunk that is marked as damaged is read again, as a read error may pass. If a delta on it read right, the marks of its whole chain were cleared.
But a delta need not copy the bytes that are wrong. The base then counted as held, and a put didn't mend it.

**Fix.** Each marked chunk of the chain must match its own hash.

**Test.** `TestASoundDeltaDoesNotReviveAWrongBase` in `internal/chunk`.

**Cost.** One more read for each marked base. Such a delta counts as damaged until its base is mended.

## Why nothing was rebuilt
The audit found the segment sound, so it kept its mark, and the station told the others that it had it. Nothing is replayed or rebuilt while a station says so.
There is no second cause. Twelve chunks were spoilt on one of three stations, half of them under good checksums, and the other two disks were emptied.
If only old roots had those chunks, they were rebuilt, and `all_copies` came after 35 and 41 s. If the head had them, they were replayed, and it came after 28 s. Every root then read right, and passed `verify --all-copies`.

## Attempts to break it
**Broken, and [fixed](damage-that-was-found-passes-for-held.md):** a damaged delta on a damaged base, a crash, and a rebuild of the index.
The story that first showed it failed once more without the fixes, and held in six runs with them, on five seeds.
By reading only: a collection's move keeps the mark, and a put of a marked chunk writes it again.
