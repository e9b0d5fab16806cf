# A model as the oracle of imports, reverts and repairs

## The problem
The new import, revert and repair were designed on a model of a few hundred lines, and then written as several thousand, over real trees, journals and caches.
Each package had tests of its own, by its author. Nothing showed that whole peers do what the model does, least of all at sea, where a boat has only some records.
The one random test of whole peers (`TestNoCommandMakesAValueVanish`) knows only that a value must not vanish. It can't tell a false conflict, a wrong value shown, or a skipped row.
It stays, as it also covers lists of measurements and resolving at an earlier root.

## What was built
`test/editmodel` is the model, and imports nothing of the product. `test/oracle` plays a history on a station and up to three boats, and on the model. After each step it compares:

- the commits in the head, the edit that the command chose for each record, its counts, refusals and listed records;
- whatever the peer can read without fetching, which may be nothing but must not be wrong;
- after each sync, and now and then on a boat, all records, conflicts and the species index.

At the end, `verify` and `verify --commits` must pass, and four random lots of the commits must give one root, by diff and by commits: the station's.
`promises.go` judges each import and revert again, and each root, by who had seen which commit. It uses no writers or stamps, so it doesn't share the model's mistakes.

A history is text, such as `a put r:x=1; a sync b; b patch r:x=2 +sea`. So a failure can be shrunk by dropping steps, and pasted into `testdata/sequences.txt`.

    go test ./test/oracle -run Random -seed 1000 -seeds 500 -v

## Choices
**What the model takes from the product.** Writers, numbers and hashes, as they are random. The parents of a copy, which are then checked. And at sea, which of the allowed edits
was written, as that depends on what is aboard. In port there is one right edit. *Not tried:* to model the cache, which would copy the product.

**Looking changes the state.** A read in port fetches the record, and then nothing is ever out of reach. So the comparison after each step is offline, and only some histories read in port.
In the first 100 histories a revert withdrew only 11 rows. So a quarter of the seeds have boats that drop their caches and command only at sea; 200 histories then had 96.

**The sea is a context,** under which no peer is asked. A shut gate would cost a timeout for each command. So this test doesn't cover how a boat finds out that it is at sea,
and boats that swap can reach the station.

**The clock is the test's,** so a seed gives the same order of values each time, and half the seeds have clocks that jump about. Writers stay random.

**Old commits** are written with the zero header. A member with old imports makes no new ones, as the model has no frozen import log.

**Forks.** A restored folder starts a new writer. To fork one, the test also puts back the notes that lie outside the folder. The model turned out to be exact under forks too.

**Beyond the model.** Crowded records follow it, but a revert may list them. After a collection a revert may be refused, and `merge` is not compared. Like rows and imports in parts
have tests that count records.

## What it found
| Bug | Sequence |
|---|---|
| At sea, undoing a patch or `--replace` of an imported row brought back only what showed. Another member's value that the row had hidden was lost, and nothing was listed | `undo_at_sea_of_a_patch_that_removed…`, `…of_a_replace_that_removed…` |
| A rescuer's revert of a copied import was not pinned, so the author's next import replaced it with no conflict | `a_rescuers_revert_holds…` |
| A rescue file with an original and its copy was copied again each time, and replaced values came back | the sequences of rescues |
| A rescue on a boat that was behind took a settled parent for lost, which made false conflicts | the same |
| The rescue of a rescue missed the author's own copy of an import | `rescue_of_a_rescue…` |
| An import in port waited in vain for the author of a copy's original, and then skipped the refusal of another member's id | `import_in_port_beside_a_copy…` |
| An import took the member's own crowded record for another's, and refused the file | `import_over_a_crowded_record…` |
| Every read at a named root compiled a pattern: a quarter of this test's time | |

No history gave two roots for the same commits.

**What remained of the first.** A record that was added by hand could still be corrected at sea, and that undone from what showed. If the shore had the same id, its value of that field
didn't come back. We first kept that as a known bug, as to refuse makes Add, correct, Undo fail at sea for every new record. It is closed: [such an undo waits for
port](revert-by-states.md#the-second-way-of-undoing-at-sea-was-taken-out), and the random histories make it at sea too.

## Where the model gave way
Each of these differs from the design's first model, loses no edit, and is now in `editmodel` or in what the test allows:

- A revert that brings nothing back writes nothing, and it lists a field only if its values are not back.
- Without stamps, a revert leaves a field that an old put may have removed.
- A rescue on a folder whose writer has forked may be refused until it has synced.
- A settled import may be withdrawn too.
- A row that meets another member's *deleted* record, or a rescued copy, may become a conflict in place of a refusal.
- A sync reports a conflict only if one of its commits is party to it. The test demands it only where those commits gave a record its first.

The checks of a revert's promises were too strict in six cases, in which product and model agreed: a concurrent delete that a later patch had ended, a field that an old import left out, a value that an old put had since removed,
a second copy of a commit that the target had seen, a value that shows again when the import that hid it is undone, and a revert that leaves only a conflict with null. The last means that such a conflict may end without being listed.

One of the first model's 30 sequences is not played: orphans that forget a row after the stations have lost a settled commit. No station is restored here.

## Does it have teeth?
Each fault was put in alone. The columns count the failures among about 40 sequences, 24 random histories and 6 of like rows.

| Fault | Sequences | Random | Like rows |
|---|---|---|---|
| An import removes pinned values | 2 | 0 | 0 |
| A revert never pins | 2 | 0 | 0 |
| A revert overlooks later stamps | 1 | 7 | 0 |
| A revert lists no fields | 2 | 2 | 0 |
| An import that listed writers is withdrawn | 1, added for it | 0 | 0 |
| Any row is undone at sea from what shows | 2 | 0 | 0 |
| The ledger counts commits that the head lacks | 1 | 2 | 0 |
| A revert of a revert leaves the import off | 1 | 4 | 0 |
| A row that a pending edit shows is only noted as seen | 1 | 8 | 0 |
| Surplus copies of like rows stay | 0 | 0 | 5 |
| A copy of a copy loses its origin | 1 | 0 | 0 |
| Repair gives up a commit that has left, unasked | 0 | 2 | 0 |
| A view skips the base under a pending import that is undone | **0** | **0** | **0** |

The last was not caught, and no history was found in which it changes an answer. So few random histories miss about half of these faults: run hundreds after a change to these packages.
The package takes 31 s on two cores, and a random history about 2 s of one.
