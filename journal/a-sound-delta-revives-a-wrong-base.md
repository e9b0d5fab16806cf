# A station found chunks damaged, never fetched them again, and said `all_copies`

**How it showed.** A third of a station's chunks were spoilt, half of them under good checksums. It found all 423, and mended all but two. Once the other two disks were emptied, retained roots lacked those (promises 48 and 58).

**Cause.** A chunk that is marked as damaged is read again, as a read error may pass. If a delta on it read right, the marks of its whole chain were cleared.
But a delta need not copy the bytes that are wrong. The base then counted as held, and a put didn't mend it.

**Fix.** Each marked chunk of the chain must match its own hash.

**Test.** `TestASoundDeltaDoesNotReviveAWrongBase` in `internal/chunk`.

**Cost.** One more read for each marked base. Such a delta counts as damaged until its base is mended.
