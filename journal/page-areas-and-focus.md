# The page's last fourteen faults

## The problem
A trial of the page as a new user, in Chromium at `d3ab02e9`, left fourteen faults that gave no wrong answer. A second trial, at the sizes
of a laptop and a phone, went through the cost of a sync, rules, review, changes and sums. Rejected options fail by argument; only one was built.

## The rules
| Fault | Rule | Rejected |
|---|---|---|
| No way to type an area; a polygon was not drawn; a bad box broke the page | One field. Text that starts with a letter is a polygon, and any other a box. The peer judges it, and the page reads only what it can draw | A second judge in the page, which would come to differ from the first |
| Focus was lost by sorting, closing and saving | The page remembers what has had it, and gives it to the latest that can still take it. Only after a key, or a phone's keyboard would come up | A place to return to in each handler |
| An arrow key started a download | Any key that would choose from a list of actions opens it | A menu of our own, without a phone's picker |
| Undo was out of sight on a phone | A row that ends in an action becomes a card | A fixed last column, which covers the others |
| A title found no records | Records are grouped by the five fields that say whose they are, and each group's credits are read. A group is found by its first name, and as few more conditions as tell it apart | A filter by title. A title is in a commit, so no index has it, and `--dataset` would change its meaning |
| Two tabs sent one correction twice | The check that a preview still holds, and its write, take one lock of the browser | Undoing such twins at sea, which needs a partial restore of a row whose record is unseen |
| An undo changed nothing to see | The page compares the roots before and after, and says in how many records another commit stands | Counting in `revert`, which would apply each edit a second time |
| A row that was corrected at sea was "not aboard" to the undo of its import | It is listed with the fields that were written since, and still counts as out of reach | Listing it as in port, with exit 0. That was built, and said more than is known: see below |
| A row that was deleted at sea took the whole timeout to be "not aboard" | If a record is late, the page asks whether its row's delete is pending | "No such record" from the peer, which it may say only when it knows |

## What the second trial found
Each feature was there. But changes since a snapshot were only counted, and its name had to be remembered. Sums needed the exact name of a measurement.
What is aboard could be searched only after a search had failed, and the rules had a button that always failed without a token.
Now the changes are listed, and go on from the root at which they ended. Names of snapshots, fields and measurements are offered.

## A wrong fix
A corrected row was first listed at sea just as in port, since its own edits showed that nothing would be written. Sixteen cases were then undone at sea, and again in port: an import or a patch, four later edits, and an id
that the shore has or lacks. In three, all imports over a record ashore, the revert in port wrote an edit that the answer at sea had ruled out. So the row still waits, and the page says when a second Undo can matter.

## What the third trial found
A haul went from an import at sea to the manager's review, on a laptop and a phone, with the North Sea Benthos Survey ashore.

| Fault | Now |
|---|---|
| A sync dropped `import_again` and `revoked_commits`, which the peer tells only once | They are warnings, after a hand-over too |
| A sync didn't say what the link carried, and a quick one could have no limit | Both |
| Back in port, the cost of a sync was still that of the sea, as a peer adrift dials nobody without a timeout | A button looks for a station. Doing so unasked would cost each answer at sea that timeout |
| Word of a breach went after six seconds | It stays, as other warnings do |
| On a phone, one long id pushed every flaw's problem out of sight | Any list with a link or an action becomes cards |
| One bad commit of a hand-in could be seen in the review, but not undone there | It has the table of “Changes” |
| A sum's unit was three columns away, and the group with no key was blank | Each field's figures stand together |

## What is left
- A browser has locks only for `localhost` and HTTPS, and none between devices. Two equal corrections that are sent in the same instant there can be undone only in port.
- Two data sets that agree in all five fields are listed together, under both titles.
- A review counts a record that one member added and another corrected as added by both. The page says so.
- An import's preview doesn't check the rules: the import itself does.

## Tests that changed
`TestRevertAtSeaWithdrawsNoRowThatIsEditedMeanwhile` and `TestRevertAtSea/new_row_that_was_edited_since` expect the patched field after `_out_of_reach`. What they demand to be written, counted and refused is the same.
