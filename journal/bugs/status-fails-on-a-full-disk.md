# `status` exited 1 on a full disk

**Found by** the second reader of the promise check's judge, in one recording of real processes. Four scripts did not repeat it.

**How it showed.** On a station with no byte free, `status` said that the disk was full, and nothing else.

**Cause.** A head that joins concurrent commits gets a name, which is noted when it is first given out. Reads keep that note in memory if the disk refuses it, but `status` didn't count as a read.

**Fix.** It does now.

**Test.** `TestStatusNamesAHeadThatAFullDiskCannotList`, which fails without it, with the recording's error.

**Cost.** None.
