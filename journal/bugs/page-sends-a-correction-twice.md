# The page sent a correction twice, or hid that it had

**Found by** the tests of the page.

**How it showed.** After a lost answer, or in two tabs, Correct all made two commits. Cancel closed the dialog while the write went on. A value of spaces blanked the field everywhere.
A second Save after a lost answer closed the form without a word.

**Cause.** The preview stayed valid after it had been sent, and nothing remembered a write without an answer.

**Fix.** A lost answer drops the preview, and says that the change may be saved. Before it writes, the page counts again at the head, and writes nothing if nothing is left to change, which costs one more query.
Cancel is disabled once the write is sent, as a correction has no ticket by which to stop it.

Two devices that pressed in the same instant still made two commits. So the write now carries its preview's count as `at_least`, and the peer counts again under a lock,
which costs a third query. To demand that the head has not moved would cost none, but could fail for ever on a busy station.

**Test.** `web/test/unshown.test.js`, `TestCorrectionsThatAreSentAtOnceMakeOneCommit`.
