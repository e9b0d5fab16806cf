# Fresh roots without consensus

`sync` must return a root that holds every earlier fresh sync. Roots merge, so the stations never have to agree on an order,
only not to forget. A root goes to five witnesses, who save it and answer with any head of theirs that it doesn't contain. If a
majority have none, it is fresh. That is the read and the write of a quorum register in one round trip. Raft would give the
same in as many, but would stop the minority side of a split from settling at all.

The hard part is a witness that has forgotten, since it can't tell a restored disk from its own.

| Rule for a witness that has just started | Trouble |
|---|---|
| Vote at once | One old disk and one witness down can make a stale root fresh |
| First hear from enough others that have caught up themselves | After a power cut of all, nobody ever has |
| That, or from all the others | Three restart and one stays dead: never fresh again, though only one is down |
| **That, or after 4 s from enough others in any state** | Chosen |

"Enough" is so many that one of them was in every majority with it: three of the other four. What remains: if **two** of the
three witnesses that saved a root come back with old disks, the third is unreachable, and no other station that they can reach
has heard of the root, it can be missed. Its commits are not lost, as they are in two inboxes. In an atlas of three stations, a
restart while another is down means answers that are not fresh until that one returns.

Handing over takes two stations, even if only one is up. We considered going on with one, as the boat keeps its commits. But
the boat's head would then stand on a root that a single lost disk could take away.
