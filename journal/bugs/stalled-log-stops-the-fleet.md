# A stalled reader of the sequencer's log stopped the whole fleet

**Found by** the testing of the operator's tools.

**How it showed.** With its `cat` paused, nothing settled once the pipe was full, and `sync --timeout 30s` was still running after 163 s.

**Cause.** The log was written by whoever logged. The sequencer takes any step of its own for progress, however long, so it kept its lead and renewed all timeouts.

**Fix.** `serve` waits a tenth of a second for its log. After that it keeps up to 4 MiB of lines for the reader, and drops the rest. That a step of the sequencer's own has no deadline is left: a Go program's own handler could still block it.

**Test.** `TestServeLog_DoesNotWaitForItsReader`.
