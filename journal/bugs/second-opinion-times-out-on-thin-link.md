# A second opinion was given up while a thin link was busy

**Found by** the tests of [second opinions](../second-opinions.md), which had caused it.

**How it showed.** Between two stations on 256 kbit/s, `sync --timeout 10s` of 5,000 edits exited 3 in five fleets of nine.

**Cause.** Each owner sent the other its rows, so a question or its answer could queue for over 5 s. The job then failed, and all was sent again.

**Fix.** Once there is nobody else to ask, a station waits a minute for progress. One that has gone is still found out in seconds, by its link.

**Cost.** Ten fleets of ten exited 0, in 36 to 69 s. Without second opinions they took 11 to 45. On such a link the sequencer often still takes a job for stuck, and has it done again.

**Test.** `TestAgreed/the_only_other_is_queued`.
