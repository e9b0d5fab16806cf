# A hostile witness could use up every new token

**How it showed.** Asked about a token, it named a member that it had made up, and told the other stations of that one. Most witnesses noted it, and `join` exited 2: "this token has been used".

**Cause.** Stations took each other's word on the member that a token had made, although its credential comes with that word.

**Fix.** A station neither notes nor heeds one whose credential the token has not signed (`Redemption.Genuine`). Notes that it has already stay.

**Test.** `TestAHostileWitnessCannotUseUpAToken` in `internal/attack`. Two tests planted members without credentials, and [now plant true ones](../changed-tests.md).
With real processes, founders of `d609c87` and of the two builds after it were upgraded, and retired to a new station. That still refused their used tokens.

**Cost.** Two signatures are checked for each new note, and for each answer that names a member.

## Attempts to break it
Fleets of `d609c87` and `56b416f`, with boats, a reader and a revoked boat, were upgraded, and then all their stations were replaced. The new ones took every old token's note.
Each member could sync, the revoked boat could not, and `verify --all-copies` passed.
