# Fresh roots without consensus

`sync` must return a root that holds every earlier fresh sync. Roots merge, so the stations never have to agree on an order,
only not to forget. A root goes to five witnesses, who save it and answer with any head of theirs that it doesn't contain. If a
majority have none, it is fresh. That is the read and the write of a quorum register in one round trip. Raft would give the
same in as many, but would stop the minority side of a split from settling at all.

The hard part is a witness that has forgotten, since it can't tell a restored disk from its own.

| Rule for a witness that has just started | Trouble |
|---|---|
| Vote at once | One old disk and one witness down can make a stale root fresh |
| First hear from enough others that have caught up themselves, as in Viewstamped Replication | After a power cut of all, nobody ever has |
| That, or after 4 s from enough others in any state | Our first choice, and wrong: two old disks vouch for each other. And with two down, a third that merely restarts can't vote |
| That, or from all the others | Three restart while one is down: not fresh until it returns |
| **That, unless a memo outside the folder proves the disk** | Chosen. The same trouble, but only after reboots |

"Enough" is so many that one of them was in every majority with it: three of the other four.

**The memo.** Before each vote a witness writes its heads to a file in volatile storage, as a writer does its last commit. A
folder that holds those heads has forgotten nothing, so the restart was only a pause. Nothing on the disk itself could prove
that, as a snapshot would bring it back too. So after a reboot, and on systems with no such storage, there is no proof.

**Lives.** Two holes remained, both found by reasoning. A witness can vote, lose its disk, and catch up from others that the same
vote has yet to reach. And a station that is moved to another machine, and then switched back, finds an old folder with a memo that
fits it. So each start without proof begins a numbered life, which those who help it to catch up remember. A ballot or an answer
from an earlier life than another station knows of doesn't count. This is the crash vector of Michael, Ports, Sharma and Szekeres.

**When the witnesses change**, all of them catch up again. Before, only a newcomer did, so five could shrink to three of whom two had
never seen a root. Now each hears from one that has caught up with the change, or else from enough, or all, of the earlier witnesses.
A retired one counts as heard, or a lost majority could never be replaced.

| Of five witnesses | `fresh` | Test, in `freshness_test.go` |
|---|---|---|
| Two are down, and the others restart | true | `TestWitnessesThatOnlyRestarted…` |
| One is down and one reboots, or two reboot | true | `TestTwoWitnessesOnOldDisks…`, its start |
| All reboot, and all return | true | `TestAfterAPowerCut…`, with three |
| All reboot, and one is lost | false until it is retired | The same |
| One is down, and two have old disks or reboot together; or two are down and a third reboots | false until one returns | `TestTwoWitnessesOnOldDisks…` |
| One returns to a folder and a memo that it had left | false until it has caught up | `TestAMemoThatWasLeftBehind…`, with three |
| Two are retired while a third is down | false until it returns | `TestFewerWitnesses…` |

`status` names the stations that are waited for. Calls are held back for up to 10 s while a witness's doubt is new, and after that for 2 s.

That was the first design. A fleet of six [has six witnesses](limits-of-freshness.md#six-witnesses). [Catching up](bugs/station-answers-before-catching-up.md), [earlier witnesses](bugs/third-site-false-fresh.md) and [old disks](bugs/admitted-false-fresh.md) have since been made stricter.

What remained: if **every** witness that saved a root loses it, it is found only if another station that has it answers then; in a fleet
of over 24, only three are asked. And a witness that misses two changes of the witnesses may not learn of the set in between, so
change one at a time. Commits are not lost either way, as they are in two inboxes.

Handing over takes two stations, even if only one is up. We considered going on with one, as the boat keeps its commits. But
the boat's head would then stand on a root that a single lost disk could take away.

## As state machines
These rules were first written among goroutines, timers and calls. They could be tested only by stopping and starting whole stations,
which can't put messages in a chosen order, so the races that lives close had only been reasoned about. They are now two state machines
in `internal/station/quorum`, and the station only does their I/O. Messages and the memo are as they were.

The scenarios in its `testdata` cover each row of the table above, and those races too. They run in under 0.1 s. To see what they are worth,
we broke the machines in 30 ways, one condition at a time. The first scenarios missed six, among them counting an answer whose heads were
never saved, and reusing a life's number after the clock went back. With more scenarios all 30 are caught. None of this found a fault in the rules.

The timeouts of single calls stay with the I/O, because saving another station's heads may rightly take long, and only the fetch knows
whether it is moving. The price is in lines: the machines and their driver are longer than the code that they replace.

## Why a reboot counts as down
In the rows with "false" most stations may be running, so we looked for a rule that says "true" there. There is none. Take two histories:

1. Witnesses D and E are cut off. A, B and C call a root fresh, as they must with two down. Then A and B go down, C comes back on yesterday's disk, and D and E return.
2. No root was settled. The same stations go down and return, and C merely lost power.

C, D and E hold the same bytes in both, and hear the same. "Fresh" is wrong in the first, so it can't be said in the second. Each such row is this
one: the witnesses that are down and those that can't prove their disks make a majority, which may have been a root's only one. The rule says "false" in no other case.

More witnesses only move the line, as all those that are up may reboot together. Leases would let D and E vouch for a time in which they
were not cut off, but a root's safety would then rest on clocks, and a paused machine could make a stale root fresh. A counter in tamper-proof hardware would do, where there is one.
