# `verify` called a sound root wrong when its own disk failed

**Found by** the tests of the operator's tools.

**How it showed.** Under a limit on the size of files, it listed 100 sound segments as wrong. A station would have held the same against a root's sender.

**Cause.** Every error counted as a finding, but for five that were listed.

**Fix.** `chunk.IsFault` knows all errors of the operating system, and the store's own. None of them is a finding.

**Test.** `TestVerify_GivesNoVerdictIfItsOwnDiskFails`.
