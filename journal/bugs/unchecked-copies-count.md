# `all_copies` counted copies that were wrong and not yet checked

**Found by** reading the code, and listed as an exception to promise 48.

**How it showed.** A delta that went wrong on its builder, and that the samples missed, waited for a read or the daily scrub. `all_copies` was true meanwhile.

**Cause.** An idle station read only one delta in 32 and the last 512, forgot the rest when it restarted, and counted as whole before it had read any.

**Fix.** It reads every frame, when it is idle or is asked for `all_copies`, and fails a [roll call](../proofs-of-safety.md#all_copies) until it has. A note on disk has the time
of the first unchecked copy. After a restart, or beyond 524,288 frames, it reads all segments whose marks are younger.
Checking the overflow as it arrives would have slowed the copies of a station that is never idle, and a whole scrub after each crash takes far longer.

The checkpoint still moves on unchecked copies. Large calls wait for it, and all that it lets go of is an older root, which the commits can replace.

**Cost.** Each delta is read once, which takes about as much processor time as building it did. With calls to serve, a station that is asked gives that a fifth of one core.
`TestIdleCheck_Frames` allowed a third of the frames to be read, and now allows each once.

**Tests.** `TestCheckShare_WaitsForUncheckedCopies`, `TestIdleCheck_Frames/a_lone_early_delta`.
