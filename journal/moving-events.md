# Moving a record to another event

## The problem
A record names its event, that event's parent and all above, and no event has a record of its own. [The first fix](bugs/moved-event-is-deleted-with-old-cruise.md)
let the events above follow a patch of one field. Tests of the clients then found five ways in which a record ended in the wrong cruise, or a plain correction was refused.

## The rule
1. **An event and those above it are one value,** as a position is. A move writes all of them, changed or not. A sheet contests them together, and a choice in a conflict takes its side's.
2. **An event is where its records are once the command is done.** Only those that are in it both before and after speak for it.
3. **What is given is kept.** NDJSON and a table with no root give all that they have. An export's untouched cells only say where the record was, so they count where no record does.

## Options that were rejected
| Option | Why not |
|---|---|
| An export's untouched `parentEventID` is given | To move one record by its `eventID` would leave its haul in two cruises. The cells that follow are listed, and `--edited` keeps them |
| Let the commit complete a sheet's moves | It knows only the head's parent, so a renamed haul would take the station of a later move |
| At sea, refuse every event that isn't aboard | No haul could be renamed with one field. It is refused only if the record's own event is neither kept nor pending |
| A patch of the parent writes the event too | The parent's conflict already shows that two moves have met |

## Costs
- A renamed haul conflicts with a concurrent change of its station, and [the revert of an earlier one needs a query](bugs/rename-blocks-revert-of-move.md).
- At sea, [a move to a haul outside every kept area needs its parent](bugs/move-to-a-haul-ashore-keeps-its-parent.md).
- The records of the new events are sorted on disk, to meet the command's edits. A sheet reads its moved records twice more.
