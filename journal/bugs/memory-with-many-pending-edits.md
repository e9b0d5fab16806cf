# A peer with tens of millions of pending edits was said to pass 700 MiB (K115)

**Not reproduced.** It was an exception to promise 31, with no account.

A boat imported 5 million rows of three fields at sea, and then 25 million more. Each command was a process of its own, on two cores of a busy machine.

| Peak, MiB | `import` | `get` | `patch` | `query` | `query --count` | `pending` | `pending --edits` | `sync` | Its station |
|---|---|---|---|---|---|---|---|---|---|
| 5 million pending | 574 | 456 | 459 | 541 | 555 | 550 | 321 | | |
| 30 million | 577 | 565 | 574 | 574 | 574 | 573 | 319 | 40 | 575 |

Pending edits are sorted on disk, so they cost time: a `get` took 13 s. Not tried: a serving boat with many reads at once, and as many patches.
