# A commit on a newer root moved the kept areas, but not their credits

**How it showed.** In a recording, a boat in port committed with `--root` on a root newer than its own, and then sailed. Its kept area could be queried, but `export` to a file exited 3, as a credit might be missing (promise 75).

**Cause.** Such a commit moves the head's base, and the kept areas with it. Only `keep` and `sync` fetched the credits of kept records.

**Fix.** A commit that has moved the base fetches them as a sync does, and warns as that does if they are out of reach. A swap never moves the base.

**Test.** `TestACommitOnANewerRootBringsTheCreditsOfWhatIsKept`, which fails without the fix. The recording was not repeated, and nobody else has tried to break this yet.

**Cost.** Such a commit reads the kept areas once more. If the link fails just then, it returns up to 10 s after it is saved.
