# Other accounts of the machine could use the API, and read join tokens

Covers K68. **Found by** a reading of the threat model, which admitted both.

**How it showed.** With `--api 127.0.0.1:8080`, as the crew's guide has it, `curl` under the account `nobody` read every record and
committed in the member's name, though the folder has mode 0700. `ps` showed the token of a waiting `join`. `revoke` and `name`
quoted a damaged token in their errors, and printed a whole one in their reports.

**Cause.** Loopback was taken for the user. Tokens were arguments like any other.

## The API

| Option | Why not, or why |
|---|---|
| Always need a token, kept in the folder | Every script, GDAL address and bookmark would break |
| A Unix socket | Browsers and GIS programs can't use one |
| Read `/proc/net/tcp` | It lists every socket for each connection, and gives a closed one to root: send and close, and the write would pass |
| Ask `sock_diag` for the one socket | Chosen on Linux. A closed socket has no inode, and is refused |
| Search the processes' sockets, with gopsutil | Chosen elsewhere, and on a kernel without `sock_diag` |

Root is admitted on Linux, as it can read the folder. The page's own files are still served to anyone: they hold no data.
The first draft called `ConnectionsWithoutUids`, which compiles on macOS and there only returns "not implemented". Reading its source showed that.
**The search has been run only on Linux.** For macOS, where it starts `lsof` for each connection, and Windows, it is only compiled. If it fails there, the request is refused, and the error names the token.

The HTTP servers now take 1,024 connections at once, so that a stranger can't use up the peer's files. Answers stay unbounded, as
only the peer's user can ask for one. TLS would be a feature, and is left to a proxy.

## Tokens
A command overwrites any token in its arguments as `main` begins, and takes such arguments out of its error. `revoke` and `name` quote nothing that
is too long for a name, over HTTP and in Go too. No program can hide its arguments before it has started, or those of `sudo`,
so `join -` reads the token from stdin, and the guides use that.

**Tests.** `TestAPI_ServesOnlyItsOwnAccountWithoutAToken`, `TestIsOwn`, `TestToken_IsNotInTheProcessList`, `TestToken_IsNotRepeated`, `TestJoin_ReadsItsTokenFromStdin`.

**Cost.** A peer that runs as a service, or behind a proxy of another account, needs a token. One more library.
