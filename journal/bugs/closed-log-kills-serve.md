# A station died with the reader of its log

**Found by** a review of the code.

**How it showed.** With stderr on a pipe whose reader had ended, `serve` was killed at its next log line.

**Cause.** Go ends a program on a broken pipe at descriptor 1 or 2, unless the program itself ignores or handles SIGPIPE.

**Fix.** `serve` ignores it. Other commands still end so, as `| head` needs.

**Test.** `TestServeOutlivesTheReaderOfItsLog`.
