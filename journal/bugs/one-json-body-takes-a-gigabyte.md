# One JSON body took a serving peer to a gigabyte

**Found by** the testing of the guards.

**How it showed.** 32 MB of `[0,0,0,…]` took 950 MiB to refuse, and `/api/check` took it for edits.

**Cause.** Only the bytes were bounded, and each item was decoded before the first was looked at.

**Fix.** Edits go straight into lines of text, and the first that is no object ends that. All other names and items are counted first, and over 250,000 are refused. A reader discards the body of a commit: to leave it unread gave clients a reset in place of the refusal. It still decodes a correction, which may be a dry run.

**Test.** `TestBodyOfTinyItems`.
