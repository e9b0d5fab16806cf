# A long message that was not UTF-8 made a rescue's file unusable

**Found by** the testing of edits.

**How it showed.** After a commit with 1,500 such bytes in its message, the file of `pending --edits` was refused as changed.

**Cause.** JSON has a replacement character of three bytes for each, which took the message past its limit.

**Fix.** A message that is too long is read with a question mark for each. Refusing it in the commit would not save those already made.

**Test.** `TestRescue_OfALongMessageThatIsNotUTF8`
