# Whole places, and the owners of measurements

## The problem
An import copies events into their records, and an export finds them again. Each had its own idea of which fields go
together, and neither knew whose a measurement was. Five bugs came of that.

## Places, dates and depths
`groups.go` says which fields state a group, which restate it (a footprint, a year), and which only qualify it (a datum, a time).
A row takes its event's group if it states none, repeats the event's, or the event only qualifies.

| Case | Options | Chosen |
|---|---|---|
| A row has a datum, and its event the coordinates | Refuse; keep the row's; take the event's | The event's. Templates fill that column in every row |
| Likewise an uncertainty | The row's; the event's; the greater | The greater. A sighting far from the ship is less certain, and none is more |
| A row has other coordinates, and no datum | Hand the datum down, as before; don't | Only if it agrees with WGS 84, which is assumed anyway. So most published records stay as they were |

Ids are made of the literal reading, which keeps the old rule as `inheritLiterally`. Every joined row is now joined twice.
In single runs on a busy machine, the benthos survey took 1.1 s for 0.9, and the seagrass tables 0.42 s for 0.32. The four published
data sets of the tests give the very same records.

**A wrong guess.** I first let an event's datum overrule the row's where that event gave the coordinates. But a haul may repeat
its station's position and leave the datum to the station. So the row's is set aside until all events have been gone through.

A record that `--event-records` made left as an event without its id, so the benthos survey came back with 508 other ids. The event now has that id.

## Owners
| Option | |
|---|---|
| Mark the rows of events | Changes every record of every archive with such rows |
| Keep the `occurrenceID` in a record's own rows | It would have to follow `--id-prefix` and the numbers of like rows |
| **Drop the `eventID` from a record's own rows** | Chosen. The manual already described lists so, and the record names that event itself |

An event's row that only some of its records have, as after an edit, used to leave once for each, with that record's id. It now
leaves once, as the event's, with a label that those records list. Other readers ignore the label, and an import gives the row back to just those records.

Lists that earlier builds stored may still have own rows that name the event. There a row is the event's if all its records have it, and rows of that type never differ within an event.
