# `FuzzDecodeEdit` failed within a second

Reproduction: `fuzz-decode-edit-fails`.

**How it showed.** Fuzzing found `"\x04\x010\x00"`, an import edit, at once. `make test` runs only the seeds, which had no import.

**Cause.** The test was wrong. It wanted every edit back from its JSON, but an import prints as a put on purpose.

**Fix.** An import must still survive its binary form, and must come back from its JSON as a put of the same fields. That input is now a seed. 300,000 inputs pass.
Give `-fuzztime` a count, such as `300000x`: at the end of a duration, Go's fuzzer can fail by itself with `context deadline exceeded`.

**Test.** `FuzzDecodeEdit`. **Cost.** None.
