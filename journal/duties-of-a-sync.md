# The duties of a sync

**The problem.** After its call, a sync claimed tags and fetched the directory, rules, credits and its filters' data. Each
step had a limit of its own, from 2 to 10 s, and none could fail the sync. On a thin link they never ended, and a tagged
root was collected after a sync that had exited 0.

| Option | Outcome |
|---|---|
| Longer limits, by the link's lag | Not built. Any limit is too short for some number of tags, and a cut still passes in silence |
| Count a request's bytes as progress | Not built. A claim that is refused and sent again would renew the timeout for ever, and a limit of bytes would still lose all of it |
| A list of duties, in small pieces that are each noted | Chosen. `internal/peer/duties.go` has the list, and `Exchange.Insist` the waiting |

A sync that a user has asked for owes every duty, and its error names those that are left. Tags come first. An automatic
sync, or one inside another command, makes a brief try of each, since nobody relies on its exit status.

**What is not owed.**
- Repeating tags that the stations have accepted, or telling them of merges, if a station answers that most witnesses are
  down. Otherwise no boat with a tag could sync while the shore is split.
- The lists of members and the proof of a join, which go on by pages at each call.
- Authors beyond 64 a sync.
- After `--no-wait` has handed over, anything but what the stations must hear. Leaving the rest out altogether was a wrong
  guess: the names of pending records then had no classification at sea.

**The cost.** A sync now exits 3 where it left something undone before, although its commits have settled. The error says
that they have. Its conflicts are then reported by the next sync.
