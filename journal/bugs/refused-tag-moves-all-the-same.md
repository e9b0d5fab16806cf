# A `tag` that was refused had moved the tag all the same

**Found by** the tests of operations.

**How it showed.** Moving a tag to a root that the stations had collected exited 1. The tag was on that root nevertheless, and the one that it had held was collected later.

**Cause.** A tag is saved first, as it must work at sea, and only the stations' answer shows that it is late.

**Fix.** The tag is put back. That is safe, as a withdrawn claim holds its root for another retention period. To ask first would cost each move at sea a second wait. A move at sea stands, and `sync` reports it if it was late.

**Test.** `TestTag_is_not_moved/to_a_collected_root` in `test/e2e/tags`.
