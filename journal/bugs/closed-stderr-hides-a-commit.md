# A write died of SIGPIPE after its commit was saved

**Found by** the testing of these fixes, before they were released.

**How it showed.** With `2>&1` into a pipe that had closed, it ended with status 141.

**Cause.** [The signal was ignored](unwritable-stdout-hides-a-commit.md) only once the root was to be printed, and notes come before that.

**Fix.** A command that writes ignores it from its start.

**Test.** `TestAWriteOutlivesTheReaderOfItsNotes`.
