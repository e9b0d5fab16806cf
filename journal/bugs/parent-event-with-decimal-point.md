# A parent named as `1.0` was not found

**Found by** the tester of files.

**How it showed.** Records lacked all that their event's parent had, and `--event 1` found none.

**Cause.** Links were compared as text, and nothing counted one that led nowhere.

**Fix.** A link that matches no id matches the only one that is the same whole number, and is stored as that is spelled. That holds for events, parents, a measurement's occurrence, core ids and a package's keys. `1.1` and `1.10` stay apart, as they may be two hauls. It costs one more reading of the events. The summary counts unknown parents.

**Test.** `TestLinks`.
