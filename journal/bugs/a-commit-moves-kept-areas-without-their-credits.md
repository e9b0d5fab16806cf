# A commit on a newer root moved the kept areas, but not their credits

**How it showed.** In a recording, a boat in port committed with `--root` on a root newer than its own, and then sailed. Its kept area could be queried, but `export` to a file exited 3, as a credit might be missing (promise 75).

**Cause.** Such a commit moves the head's base, and the kept areas with it. Only `keep` and `sync` fetched the credits of kept records.

**Fix.** A commit or `resolve` that has moved the base fetches them as a sync does, and warns as that does if they are out of reach. A swap never moves the base.

**Test.** `TestACommitOnANewerRootBringsTheCreditsOfWhatIsKept` and `TestAResolveOnANewerRootBringsTheCreditsOfWhatIsKept`. Each fails without its fix. The recording was not repeated.

**Cost.** Such a commit reads the kept areas once more. If the link fails just then, it returns up to 10 s after it is saved.

## Attempts to break it
With one station and boats as processes. A data set was imported into each boat's kept area, the boat wrote on the newer root, the station was paused, and the boat exported that area to a file.

- **`resolve --root` broke it:** the export exited 3, as that command commits by another path. It now fetches the credits too, and the same run exports all records.
- `put --root`, serving or not, and `commit --root` of another boat's `pending --edits` held. Those edits had no `"rescue"` lines, and their root was not collected.
- `revert` of a commit that only the newer root holds exits 2, and moves nothing.
- The station was paused 20 to 100 ms into 30 runs of `put --root --timeout 1s`. Five were cut between the save and the credits: each exited 0 with its root and the warning, within 1.05 s. Nine exited 3 with nothing pending, and the rest were done before the pause.
- At sea, `put --root` took 0.04 s on a root that was aboard, and exited 3 at its timeout on one that was not.
