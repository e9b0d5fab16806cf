# On a thin link, a count by event exited 3

**Found by** the tests of the fixes.

The check of every search by event caused it, and was undone. [Its account](event-misses-older-imports.md) has the figures. No test remains, as that code is gone.
