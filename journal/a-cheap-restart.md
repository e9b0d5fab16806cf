# A restart that audits nothing

**The problem.** At [the real share](the-real-share.md), a restart took 76 to 89 s of CPU and read 2.3 GB before `all_copies`. Every start began with
the audit of the marks, which reads each inner node of each marked segment and looks up each leaf. It did so in case the station had stopped between
finding damage and repairing it. The cause was found by reading, and shown by removing it.

| `bench portcall --case share --records 3000000 --edits 2500 --results 1000 --page-cache 0` | Before | After |
|---|---|---|
| A restart, until `all_copies`: CPU s | 2.06 | 0.02 |
| Its peak, MiB | 249 | 45 |
| A restart and `gc`: CPU s | 4.01 | 2.29 |

These are single runs on one folder, all in the page cache, on a busy machine. The real share was not measured again.

## The choice
The audit goes by the store's index. Its answer changes only when the store loses something, or a copy leaves a node out.

| Option | Verdict |
|---|---|
| Audit after `all_copies`, in the background | The same CPU, and the word would be untrue for that time |
| A quicker audit, by one scan of the index | It still reads every inner node, and needs memory for millions of keys |
| Skip it after a clean stop | A power cut would still cost it, at all the stations of a site. And a command may find damage while the station is stopped |
| A note that damage is unrepaired | It must be written on a full disk, and during a replay, when the store takes no batches |
| **A file that says that nothing has been lost since the last audit** | Chosen. To lose it is safe, and to remove it needs no room |

The store removes `audited`, durably, before it counts any damage or loss, and before it rebuilds its index. It does so too if the index or the receipt is missing,
as either may be the only sign of a pack that is gone. Custody removes it for a copy that is incomplete, and the peer for a folder that was restored.
An audit during which any of that happened doesn't write it. The file has the audit's time, so restarts don't put off the daily one.

## What it gives up
The audit also read the inner nodes, and so found a bad sector under one at each start. That now waits for a read or the daily scrub, as it always did for leaves.

## Left
The daily audit, and the one after any damage, still cost those 80 s. A station that stops with copies unchecked still reads those segments.
