# One `-9` made numbers of all rectangles

**Found by** a tester of the fixes to files.

**How it showed.** `37E9` was 37,000,000,000 again.

**Cause.** Any number showed its series to be of numbers.

**Fix.** A number that may mark a missing value shows nothing: zero, a negative one, or all nines.

**Test.** `TestRespellNumbers`.
