# Trying to break the fixes of sheets, hauls, folders and rescues

The reader wrote none of those fixes. The real program was driven from outside, most cases beside a build of `d3ab02e9`.
Times are single runs on a busy machine.

## What broke
| Input | It gave | Now |
|---|---|---|
| Measurements that share a `measurementID` | The weight became a length, and each repeat of the file added rows | Such rows go by type, and then by order |
| Ages and lengths that each number their rows from 1 | `age 4 cm`, and no length | A row of another type and value is added. A mended type keeps its value, so it still matches |
| A table with `occurrenceID` and `eventID`, beside a file of ids | A second length, which passed for the haul's | The record's own event is left out, as in an import |
| `measurements` that is one object, or has a text in its list | It was dropped | It stays |
| `4.75` over `3.20`, in a column of text that has lost its last zeros | A refusal | A number with as many decimals as the old one has lost none |
| Any sheet with no root, at sea | 33 s for 20,000 records, of which 6 s were two waits | It asks once whether it is at sea, and remembers a run that it can't find. 10,000 take 0.7 s, and took 0.5 before the fix that was tested |
| A station on a synced drive, where one copy had collected | The other's 300 settled records were missing. `sync` and `repair` exited 0, and warned of a backup | Both packs had their own names. One on which the two receipts disagree is now read as a stray too |
| A station that keeps one copy's journal and the other's pack | `sync` exited 1 in 5 runs of 14, as its head had commits that only the stray listed | Those are listed too. None of 14 fails |

## A sheet at sea
A put leaves no trace of what it replaced, and at sea its parent is out of reach.

| Option | Verdict |
|---|---|
| Keep both whenever it is unknown | Every cell of a typed table conflicts at sea, even in a new column, as a row that omits it may have removed it |
| Check at the next sync, and add the conflict then | Right in the end, but takes a stored note and a second commit. Not built |
| **Read the record at this peer's earlier roots** | Chosen. A sheet that `query` made here was read from one of them |

A first draft told which root was earlier by clocks, and a second by the row's absence from the record, which could go round in a circle. The root's log decides.
It works in a kept area, and by id. It doesn't if the sheet came from another peer, if the earlier root is collected, or if that was read only through an index and not kept.
There the warning stays, and so does a known bug.

## An archive of a split haul
It fell back to a core of occurrences, with the catch once for each fish, and said nothing.

| Option | Verdict |
|---|---|
| That core, with each row once | The other fish lack the catch when it is read back |
| Events as the core, under the first parent | The other part inherits the wrong station |
| Events as the core, and the split one has no parent | Built. The untouched archive then took the station's rows from those records under `--update` |
| **The same, but refused if an event above has rows** | Chosen. If no two records share a row, the core of occurrences repeats nothing, and stays |

Hauls that only share a name leave as one event then. Their differing rows have labels, so each record gets its own back.

## What held
| Tried | Outcome |
|---|---|
| 36 columns as Excel, pandas and R save them, with and without a root | 32 give what they gave. One is above. Three are refused by the rule: `6` among `3` and `4` that were `03` and `04`, `15` among texts that have lost `.0`, and a typed `""` beside a quote |
| Boats and only stations, mixed with Syncthing's and OneDrive's names, after puts, imports, tags, collections and killed servers | Every commit settled, but for the two rows above. Also with five kills during the opening, and with strays that arrive while the folder is served |
| Both copies have collected | It doesn't open, and names both packs. The renaming that it advises loses nothing. |
| `cp -n` | The other copy's journal never reaches the folder, so nothing can tell of it |
| `cp -al` with nothing serving, five kinds of work, either way round; `cp -as` | No byte of the linked folder changes. With links the original station takes itself for a copy, as before |
| A rescue of imports, a delete and its revert, by either build; reverted, repeated with more, and redone | The revert is named, and the cod keeps its own credit throughout |
| A boat of folder 10, upgraded at sea | Its kept polygon, its logbook and `--event` work as before. No older build was run |
| A split, by `query`, `export`, `summary`, `checklist` and `update` | Each warns, and `flaws` lists it |

## What stays open
None of these has a proof, and none was fixed. All four are among the known bugs, each with a test.

| Case | Why it is no limit |
|---|---|
| An earlier build's later classification | Its table is its parent's with its edits, and commits are never collected |
| An old import whose link breaks after the hand-over | The stations could make the boat's check |
| A tag that lapses for a copy | The stations must collect the root, but the copy's `sync` could have it made again, as after a restore |
| A disk image | New ids after every call, and not only after a boot, would need no `/dev/shm`. They cost a claim in each call of a member that has tags |
