// Package quorum decides whether a root is fresh: whether it holds every root
// that was called fresh before its vote began.
//
// Roots merge, so the stations never have to agree on an order. They only must
// not forget. Up to six stations are witnesses, and together they are a quorum
// register whose read and write take one round trip. What makes this hard is that
// a disk may be wiped or restored from a backup, and can't tell that it was.
// journal/freshness.md has the rules that were rejected, and why.
//
// There are two state machines. Every station runs one [Witness], whether or not
// it has a vote at present, and a station that wants a root to be fresh runs a
// [Tally] for that one vote. Neither has a clock, a goroutine, a lock, a disk or a
// socket, and neither depends on the order of a map, so the same events always
// give the same actions. Their caller, the driver, does the I/O. That includes
// saving roots, and finding out whether one root holds another. A station's heads
// are the roots that it has saved and that no other of them holds.
//
// # A vote
//
//  1. The driver makes a Tally, and sends the root to its [Tally.Audience], with
//     the list of witnesses and the [Witness.Lives] that its own station knows.
//  2. Each receiver saves the root durably, and only then calls [Witness.Vote].
//  3. A witness that has not caught up holds the vote back for up to [VoteWait].
//     Then it saves its restart marker and casts a ballot, which counts only if it has caught
//     up under the same list of witnesses.
//  4. The receiver's driver reads its heads after that, lists in [Ballot.Beyond]
//     those that the root doesn't hold, and replies. If there are none, it signs that for the callers.
//  5. The first driver saves those heads, so that its next root can hold them. It
//     gives the ballot to [Tally.Count] and its lives to [Witness.Meet], or calls
//     [Tally.Fail] if any of this failed or took longer than [VoteTimeout].
//
// The root is fresh once a majority have cast ballots that count and list nothing
// beyond it. Any two majorities share a witness, which saved the earlier root
// before it was asked about the later, and so would have objected.
//
// # Catching up
//
// That argument needs a witness that has forgotten nothing. So a witness catches
// up after every start and whenever the list of witnesses changes, in attempts
// that are called hearings.
//
//  1. It sends a [Recall] to the witnesses, past and present, and to some others.
//  2. Each receiver calls [Witness.Recollect], reads its heads after that, and
//     replies with both.
//  3. The driver merges the other station's roster, saves its heads and records durably, and
//     calls [Witness.Recalled]. It does so also when the call fails or times out.
//  4. The hearing ends when every call has, or a second after the answers became
//     enough. If they are not enough, another hearing follows shortly.
//
// The answers cover a set of witnesses if so many of the set answered and have
// forgotten nothing that one of them was in any majority: three of five. Of six
// it takes four, so that two were, and one of those may be wrong about itself. They
// also cover it if every station answered, since a root that none of them has is
// beyond saving. Fewer answers prove nothing, however long the witness waits. A
// retired station counts as having answered, or a lost majority could never be replaced.
//
// A witness that may have forgotten must cover the present witnesses, to get back
// what it voted for. Every witness must also get what was fresh under earlier
// witnesses, either from one that has done so or by covering those earlier sets.
// Only answers that name the same present witnesses count, because their senders
// have stopped voting under any earlier list. A set that was in force is replaced only
// once a strict majority of it has answered so, or its other half could replace it too.
// Every station keeps those lists on its disk, as its [Past].
// One without a vote covers the present witnesses if it may have forgotten.
//
// A roster may be old too. So a station that needed every station's answer, or caught up from such
// stations, must also hear any witness that it comes to know of later, unless it saw that one join: see [Standing.Heard].
//
// # Losses
//
// Hearing all that can be heard doesn't show that nothing is missing. A witness then catches up, so that work goes on,
// but has a [Loss], and its word counts for nothing. There are two kinds, and each ends only by the word of those that
// had the facts, or by [Witness.AcceptLoss].
//
//   - An earlier set's word is owed: half of it or more have left unheard, or too few have kept their disks, or one that
//     has left may alone have had a root. The present witnesses then don't come into force, and no term begins. Each
//     hearing asks again. A station that has lost its disk meanwhile has no word to give.
//   - The station has lost its own disk, and too few witnesses have kept theirs. It stays so until it is covered by witnesses
//     that have. That is a fact about one station, so no other's past can end it. An operator's word names its [Past.Lapse].
//
// journal/limits-of-freshness.md has the cases that no rule can find.
//
// # The restart marker
//
// If every restart counted as forgetting, a witness could not restart while two
// others are down. So before each ballot it writes its heads to a [Memo] in volatile
// storage, which no backup reaches. If its disk holds those heads after a restart,
// and all else that the driver has acknowledged, the restart was only a pause.
// A reboot loses the restart marker, and with it the proof.
//
// # Lives
//
// A life is a period in which a station has forgotten nothing. Each start without
// proof begins a life with a greater number, and every message carries the
// greatest numbers that its sender knows. This is the crash vector of Michael,
// Ports, Sharma and Szekeres, and it closes two holes.
//
// A witness may vote, lose its disk, and catch up from others that the same vote
// has yet to reach. One of those is in the vote's majority, and its ballot names
// the new life, so the tally strikes out the old ballot. And a station may come
// back to an old disk with a restart marker that fits it. Those who helped it to catch up
// in between know of a later life, so its claim to remember is not believed, and
// it begins a new life as soon as it hears of that one.
//
// A machine may also be resumed from a snapshot, with its memory. So a witness that
// votes counts its life's number up now and then. Whoever has heard of a later number
// than the snapshot's shows it up in the same way. Six witnesses withstand one snapshot
// that nobody shows up, as any two majorities share another witness beside it.
//
// # Invariants
//
//   - While a witness's [Standing.Served] is not nil, its heads hold every root that
//     was fresh before it last caught up, and every root that it has voted for since.
//   - A root is saved before the ballot on it is cast, and heads are read after the
//     standing that is claimed for them. So a station that catches up from a voter
//     either gets the root, or has its new life and witnesses known to that ballot.
//   - The restart marker lists a root before any ballot that counts for it leaves the station,
//     and is erased when a life begins. The driver keeps this true by carrying out
//     actions in order, and all of one event's before the next event.
//   - The number of a life, as any running station knows it, never goes down.
//   - Time decides only when to stop waiting. No timeout makes a root fresh.
package quorum
