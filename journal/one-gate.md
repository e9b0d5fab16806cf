# One gate, and who may end a doubt

**Problem.** Kills, pauses and splits lost nothing. Retiring, revoking, restoring and moving stations did: a dozen cases, in
which a stale root was fresh, a tag moved or was collected, or a revoked member got in. Each kind of fact had its own idea
of who must be heard, and a doubt could be ended by stations that knew nothing.

## The rules
1. **One gate.** `Station.inDoubt` decides for roots, claims, shared names, tokens and the list of members alike. A claim is
   still saved in doubt: that can do no harm, and it is how a boat's tagged root is made again after a restore.
2. **A set of witnesses that was in force is replaced only with a strict majority of itself.** One that was only named, as between
   two retirements, needs half, which is enough to show that it never voted. Without that difference, the two retirements
   of two lost stations of three would have to be undone by both, where one is enough.
3. **Witnesses that owe a set's word don't come into force.** They work, and each hearing asks again.
4. **To have lost one's disk is a fact about one station.** It ends when witnesses that have kept theirs cover that station.

## How a doubt ends
| Option | Outcome |
|---|---|
| A flag that holds while all answers of the latest term have it | The earlier rule. Terms are counted on from a backup, so a station that came later has the same term and no flag |
| Doubts with ids, merged by union, and tombstones | Not built. A restored founder must be cleared by its real fleet, which has never heard of the id. That took two more lists in each doubt |
| `--accept-loss` calls every witness | Not built. It is one more method, and misses the witness that is still catching up |
| **Rules 3 and 4** | Chosen. No term begins in doubt, so a later term always has all that was fresh, or an operator's word. That word names each lost station's lapse, so it can't be taken for one about a later loss |

Stored pasts read as they are. One that was in doubt stays so, and a healthy fleet needs no step. The exception is as before: a store from before folder
version 8 can't be told from its backup, and counts as restored. Its `repair --accept-loss` must now come before anyone joins.

That breaks the set-up of the reproduction of [an early boat's misreading](bugs/early-protocol-1-boat-misreads-records.md), which upgrades a founder of
version 1 and adds two stations at once. With that command between, it passes. `TestWhichVersionsWorkTogether` and `TestTheCalleeChecksVersionsToo` have the
refusal that it checks, though with no earlier binary. To let such a founder take joins was not built: the second join needs the first newcomer's word too, so every
witness would have to store that this doubt is of a milder kind.

## The model
`TestEveryHistory` runs the real `quorum.Witness`, and not a copy of its rules, through every history of a few joins, retirements,
changes of site, reboots, wipes and restores, with any meetings of any stations between them. A meeting is one step. It has no
`--accept-loss`, revocation or unnoticed rollback, which the scenarios and the simulator have.

On the earlier code it found both halves fresh, after retirements and after changes of site. It also found what nobody had reported:

- A station that has joined, and retires its founder before it has caught up, took itself for the whole atlas.
- One of two witnesses may hold the only vote for a while, and then be wiped. The other called its own old root fresh.

**Wrong guesses,** each found by the model or the simulator:
- That a wiped station which catches up among debtors can speak for the set that is owed. It had only what they had.
- That it should then count as restored. Wipes in turn, each harmless, added up to a majority: 9 seeds of 500 had a false loss.
  It is now only `Blank`, until the witnesses come into force.
- That a past without a term marks a newcomer. A fleet whose first hearing has yet to end has none either.
- That a witness which has heard just half should go into doubt at once. Every join would then ask for `--accept-loss` for
  a moment. It waits, until the others answer or are retired, or the operator gives that command.

## Hand-overs
| Station | First disk | Second disk |
|---|---|---|
| Has rebooted, and can't catch up as one is down | Yes, once it has heard half of the witnesses. It gives no root | Yes |
| Knows its disk to be old or empty, and has not caught up | No | No |
| Knows that it has retired | No | No |

A station that has not caught up may still lead or be a partner. What it settles has been handed over, and it has no vote.

A station that was retired out of reach doesn't know it, and two such take commits. To refuse their root afterwards would lose the honest
commits in it, and to stop them beforehand would stop each side of a split. So `revoke` counts them until they have signed their own leave, or are revoked.

## Warrants
A revocation voids a warrant, and a boat that knows few stations may have needed it. To let a revoked station's old warrant count would leave a hostile
one half a proof for ever. But `revoke` has the atlas key, so that vouches for the stations that remain. A station with the key does the same while
a witness has no warrant at all. If the key is kept offline, a missed station must still be upgraded or retired, and the boat's error says so.

## Two shared witnesses
Any two quorums of q among n share two if 2q ≥ n + 2. To outlast f witnesses takes q ≤ n − f, so n ≥ 2f + 2, with at most f in a site. Two stations make f ≥ 2.
So the sites must have Σ min(size, f) ≥ 2f + 2 for some f ≥ 2. No two sites reach that. Three need two stations in the smallest, four need two sites of two, and
five need one. Each of those has Σ min(size, 2) ≥ 6, and for just those layouts of three sites or more, six witnesses are chosen already.
In any other, as 2+1+1, 3+2+1 or 9+9+1, both can't be had. `status` now says which a fleet has.

## Cost
- To give up half of the witnesses, as one of two, takes `repair --accept-loss`. So does a station that first serves while half are down.
- After a restore nobody joins, and no disk is freed, until that command. A restored only station is no exception.
- After two stations were retired out of reach, `revoke` exits 3 until they are revoked too.
- A call at a retired station takes a second call, at another.
- The past has three more fields, and the roster a ninth kind of statement.
- In doubt, a carried commit stays aboard if the stations don't know its author, as that shows no proof of joining. The `sync` exits 3, though
  the boat's own commits settle, and the next one after `repair --accept-loss` brings it in. To take it would be to let a token in.

## What is left
- The model has been run to two faults among three stations, three from one, and one among six. Seven stations and deeper histories were not finished.
- Answers on claims and tokens count even if their witness goes by another list of witnesses than the asker. The directory compares those. No case is known.
- Machines and disks that go back without a trace, and one hostile member, are [as they were](limits-of-freshness.md#what-no-rule-can-close).
