# What a boat must hold of the log of writers

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

## The problem
A join fetches 47 bytes for each writer that there has been, and its target is 100 kB for a million. A call fetches as much for each
that has written since the last. [An earlier entry](aged-boat.md#the-log-of-writers-stays-aboard) gave three reasons to keep that.
We looked for a design that answers all three. Two have answers that rest on a station's word. The third has none, so **the log stays aboard.**

## Why 100 kB can't be enough
1. The stations are backed up. Some writers then hand over with `--no-wait`, and so learn of no root. Others stay at sea.
2. A boat joins, sails, and puts a record that one of those writers has put too.
3. The stations are restored. All writers bring their commits, and then the boat calls.

Its put must replace that writer's values if its root held the writer's commit, and conflict with them if not.
`TestABoatsLogDecidesItsConflictsAfterARestore` shows that it does. Only the boat can still say which. The root's hash is no help, short of trying every set of writers.

At the join, nobody knew which record the boat would put, or which writers were at sea. So what it fetched must tell the root's n writers from any other.
Their names are hashes. A summary of b bits that accepts n random names also accepts at least about 2^(−b/n) of all others, which is the usual bound on a Bloom filter.
For 100 kB and a million writers that is **57%**, and each such mistake overwrites a value in silence. One mistake in a billion takes 3.7 MB, before any numbers of commits.
The same holds for a call, with the writers that are new since the last.

This assumes that a backup may be of any age, and that a boat's commits settle again if all that they build on does. The manual promises both.

## Options
None was built. The sizes are reasoned.

| Option | A join, for a million writers | What it gives up |
|---|---|---|
| Only the paths to the writers of kept and edited records | Follows those records | Settling after a restore. The check that a new root holds the old one, and reading a swapped put of an unkept record, would rest on a station's word |
| Only the writers of the last weeks | About 180 kB a week | Settling after a restore from any older backup. Writers would also have to end, and a boat that is away for a year brings old ones |
| Names and numbers, without the hashes of commits | About 11 MB | The check of the log against the root's hash, and the telling of forks |
| Keys without their shared prefixes, in a call's patches | No less; a call takes about 44 bytes a writer | Nothing, for a gain of 6% |
| The log at the first commit or sync, and not at the join | A few kB | It only moves the cost, and a boat may commit first at sea |
| No log for readers, which write nothing | A few kB, for them alone | Nothing at the join. Each sync would fetch both versions of every changed leaf for its check, where it now fetches entries |

The way that gives up nothing is to have fewer writers. A boat draws a new one after each reboot.

## The round trips after a call
Lookups followed the refresh of the kept areas, one after another. Each figure is from two runs at a round trip of 0.5 s, with a kept area and ten edits. Such a sync takes at least four.

| Change | Sync | Before | After |
|---|---|---|---|
| Authors that were wanted before a call are looked up during it | After a query that met 50 writers | 3.1 s, 6 round trips | 2.1 s, 4 |
| Authors are looked up in the runs that the search for credits has found | With 50 new writers in the kept area | 4.1 s, 8 round trips, 71 kB | 3.6 s, 7, 53 kB |
| Writers that have the member's mark by chance are asked about beside the refresh | One that brings such a writer: about one in five after a real week | 2 round trips after the refresh | None after it, by `TestStrangersAreNotedBesideTheRefresh`; not timed |

The early lookups run outside the command's clock, or their progress would renew the timeout of a call that gets nowhere. Any that fail are tried again after the call.
We had guessed that 64 lookups took eight round trips, as a station serves eight at a time. A small request is sent even while it queues, so they take one.

## What is left of a small call's excess
    bench aged --sizes 1 --stations 4 --names 500 --writers 8000 --roots 300 --commits 10000 --segments 90000

We logged each request, in one run of each build. The sync after a year fell from 1.84 s to 1.47, of which 0.3 s is the two lookups. The young fleet's took 1.02 and 0.89, as the load had fallen.
The whole call still takes **1.25 times** the young one's after a week, and **1.7 times** after a year.

| Added | Seconds | Why it stays |
|---|---|---|
| The query takes 300 kB, and not 26 | 0.25 to 0.4 | Its edge shares cells with a dense area. A leaf that spans two seasons of such a cell may hold a match, and only its bytes prove that it doesn't. The keys decide roots |
| After a year, the log's 377 kB | 0.3 | See above |
| After a year, a walk for a segment whose old version is collected | 0.15 | A recipe without the old segment would save that. But it would send all the segment's kept rows, which is cheap only with the benchmark's tiny segments |

## A manual boat's pings
A boat that only dials out can be reached only over a connection that it has made. If that breaks without a reset, the boat sees just what it sees on a sound, idle link.
So a boat that never sends on the one never redials on the other, and the only copy of a pending commit is not found. `TestAManualBoatOutlivesASilentBreak` requires that it is.

- Pinging only for some minutes after a commit would pass that test, and still break the promise. A carrier's NAT forgets an idle connection as a rule.
- TCP's keep-alives would take under half the bytes, but a proxy that ends TCP answers them itself.
- After `sync --no-wait`, the pending commits are on two stations. So the boat stops pinging until it has another, or is restarted. That is the only case that we changed.
