# Revoking shuts a member out, and loses nobody's work

## Problem
Testers showed that revocation failed both ways, with nobody hostile. A revoked peer that was left running went on writing, as all it ever saw was a TLS alert,
which proves nothing. And a lost boat's commits were thrown away by those who carried them. Only a station looked at a commit's author; a swap or a file went by the sender.

## A peer learns that it is revoked
| Option | Why not, or why |
|---|---|
| Stop at the alert | Any one station, or a version mismatch, could then stop any member for good |
| A method that revoked members may call | They would reach HTTP/2 and all its limits, and each denial would take another round trip |
| Merge the revocation into the peer's own roster | A station that its roster doesn't list is a new state for custody, the sequencer and the witnesses, and `serve` would fail to start, so the page could not save the edits |
| **Finish the handshake, send the signed revocation in place of HTTP/2, and keep it beside the roster** | About 80 bytes. The link then refuses every call in both directions, even the peer's own, so no caller needs a check |

A stopped peer answers callers with the same proof, so a boat that dials it learns too. Only a revocation of the member or its token counts. A bar is unsigned, and gets the alert as before.
A request that slipped in on an old connection was at first refused without the proof, which a test met once. It now ends that connection.

## What is shut out is set aside
`atlas/aside.go` sorts all that is aboard after each swap, file, rescue and refusal. So it makes no difference whether a refusal comes before or after the commit that builds on what was refused.

| Option | Why not, or why |
|---|---|
| Let commits from before the revocation settle | Their times are their writer's word |
| Leave them carried | Each call would upload them again, and the boat would never idle |
| **A third list in the head's note** | Nothing that sends or reads sees it. It has spares, as pending commits do |

They are let go when the base holds them, or copies of all their edits. That is checked by the replay's own plan. An adoption that leaves edits out therefore keeps them aside for good: I chose a lasting
line in `status` over a guess that the rest is unwanted, as a rescue in parts looks the same.

A peer that hears of a revocation in a swap at sea sets that member's pending commits aside at once, even those that have settled meanwhile, which it can't know. They are back at its next sync.

A boat asks a station before each swap. It gives up after 0.8 s of silence, plus two round trips of an open link. At first a file did the same. But `--from-file` is for where there is no link,
so now only a station dials for it, and a boat uses a link that it has.

## The way back from a revoked station's root
Two revoked stations that reach only each other are a split shore, for all they know. Boats never drop a run, so nothing is lost, but the root may hold commits that can never settle.
A boat notes which station gave it its last root. If the current stations say that this base is lost, and that station is revoked, it rescues itself in place (`rescue/wayback.go`).
It waits for the second notice, as the first starts the settling of the originals whose past is whole, which then need no copy. A base that is lost by a restore is still left to a person,
as another boat may yet bring the rest. [The boat's last fresh root](bugs/way-back-after-a-restore.md) tells the two apart.

My first version asked for the newest root, and that call's success erased the note of what was lost, so the copies built on the lost root.

## A rescue's root
| Option | Why not, or why |
|---|---|
| Refuse to revert a rescue | A thousand commits would be undone one by one |
| A kind of commit that lists the copies' writers | A change of format, and the header's two bits of kind are used up |
| **Two empty commits of one command, on the head before and after the copies** | What lies between their parents is the rescue. No format changes, and the states before and after are those that a revert needs |

They also build on whatever was skipped, which makes it sure to settle. A rescue that copies nothing has only the last. One that copies a single command has neither, as that command's root is its own,
and the ledger of imports can follow its revert. A revert names one command, so the ledger could not follow that of several of a member's own imports, and that is refused.

## Tests that were changed
A rescue now always has a new root. `TestRescue_GivesWhatASyncWould`, `TestRescue_Twice`, `TestRescue_TwiceAtOnce` and `TestRescue_ByAMemberThatHasNotSynced` wanted no commit from a repeated one, and now want exactly one, with no edit.
`TestRescue_KeepsTimesAndMessages` finds the copies beside the root. The oracle knows the two empty commits, and checks that the root is new and holds every copy.
`TestSpares_AreMendedAndDropped` wanted a refused run's spare dropped, and now wants it kept until the run settles.

## What is left
- A station takes a run whole. If a member builds on its start, the later commits of that run settle too. `sync` names them all.
- A boat that hands over to two such stations, and then sinks, has its commits only on their disks.
- A correction that takes the way back before what it corrects is [a listed conflict](bugs/way-back-forgets-order-of-edits.md) until its boat calls again.
- A rescue still moves a manual boat's head.
- The checker doesn't yet revoke while commits are under way.
