# Late exits that are left

**How it showed.** In [the check of the promises](promise-checker.md), some commands exited 3 long after their `--timeout` (promise 14). That is allowed after real progress.

| Command | Seed | Took | Verdict |
|---|---|---|---|
| `revert`, `log --root` | 736, 741, 744 | 7.0 s for 2 s | [Fixed](searches-renew-a-timeout.md) |
| `verify --all-copies` | 741, 811 to 818 | 11.8 s for 3 s | [Fixed, or progress](a-check-ashore-ends-late.md) |
| `query` and `diff` at a neighbour's root | A story | 8.6 s for 5 s | Progress |

## A neighbour's root
The story allows 7 s, whatever the progress. In its trace, a boat at sea looks for a station for 2 s, and listens for neighbours for one more. At 3.0 s a neighbour says what the root is, and until 3.6 s it sends new commits and nodes.
The next fetch gets nothing, and the command exits 3 at 8.6 s. That is 5.0 s after its last progress, as the contract says. A `get` beside it, which needs nothing more, exits 0 at 3.6 s.
