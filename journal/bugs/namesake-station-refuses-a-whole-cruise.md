# Another table's station of the same name had a search by event refused

**Found by** the tests of the fixes.

The check of every search by event caused it, and was undone. [Its account](event-misses-older-imports.md) has the figures. No test remains, as that code is gone.
