# The command line and the peer's socket

A port call passes about 130 MB through the command line each way: the edits into `commit`, the answer out of
`query`. Both must be cheap, and neither may ever pass a part for the whole. Figures are from a shared 32-core
machine under load.

## The socket

One HTTP POST a call, on its own connection, with frames for data, progress and the outcome
(`internal/control/protocol.go`). `go test ./internal/control -run - -bench Socket`:

| | |
|---|---|
| An empty call | 0.23 ms |
| Download, written as 670-byte lines | 3.5 GB/s |
| Upload | 1.8 GB/s |

That is about 0.1 s of a port call, so nothing cleverer (passing file descriptors, say) was tried.

- **An outcome frame, not an HTTP trailer.** Progress needs frames anyway, and a result can outgrow a header.
- **CBOR, not JSON.** JSON replaces bytes that aren't UTF-8, which would silently move a bound such as
  `--id-to $'a\xff'`.
- **No `http.Transport`.** It closes the connection when a write fails, which races with reading the answer of a
  peer that refused line 3 of a long upload.
- **A cut upload is not `io.ErrUnexpectedEOF`.** That is what net/http reports, but also what `io.ReadFull` says of
  a short last block, so a block reader would commit half a file. The server replaces the error.

## Holding an answer

A failed query prints nothing, so the answer is held first. Holding 130 MiB in a fresh process and printing it to a
file, four runs of `GOGC=400 go test ./cmd/tidewater -run - -bench Spool/memory -benchtime 1x` (and `Spool/file`):

| Held in | Time |
|---|---|
| Memory, in 4 MiB blocks | 164-188 ms |
| A temporary file in the folder | 119-145 ms |

The guess that memory is faster was wrong; first touching fresh pages is the likely cost. Memory is used all the
same, up to 160 MiB: the difference is 45 ms, and a boat with a full or slow disk can then still answer a usual query.

## Start-up

200 runs of `tidewater version` in a shell loop took 14-16 ms each, against 4-5 ms for an empty Go program.
`GODEBUG=inittrace=1 tidewater version` shows 6.4 ms in the initialisers of 205 packages, the largest (Prometheus
and protobuf, which Pebble also imports) under 1 ms each. Only a second binary without the store would avoid that.

## Two commands on one folder

A command waits for a folder that another has open, trying the socket and the lock in turn, since a peer that is
starting has the lock before it has a socket. So that `tidewater query | ... | tidewater commit -` doesn't deadlock,
a command takes the folder only once its input has begun, and lets go of it before it prints.

## Cross-compiling

One more platform costs about 180 CPU-seconds with a cold cache (`time make linux-arm64`), so the five builds of
`make dist` run in `.ci/run`, and not in `make test`.

## Memory

Every command runs with a soft limit of 550 MiB and `GOGC=400`, unless the environment sets either; 400 is a choice,
not a measured best. `serve` hands garbage back to the system once it has allocated little for three seconds. Resident
memory of a serving boat, from `/proc/PID/status`: 21 MiB after start; a peak of 552 MiB after a query, a commit and a
sync of 200,000 records each (`go run ./tools/gen records --records 200000`); 31 MiB twelve seconds later.
