// Package tidewater is a peer-to-peer database of observation records.
//
// A [Peer] owns one folder. By itself it is an embedded database with history:
// every write is a commit, and every root that it ever returned can be queried
// until it is collected, which a tag prevents. As a member of a larger atlas it holds only what it has asked for, fetches the
// rest when it must, and merges with everyone else in [Peer.Sync].
//
// Things to know:
//
//   - A write is saved when it returns. It is pending until a sync has settled it.
//     Meanwhile other members can get it by a swap, or read its root from this peer.
//   - A query writes its answer while it finds it. If it returns an error,
//     whatever it wrote is incomplete and must be thrown away.
//   - Only one process can have a folder open; see [ErrBusy].
//   - Large merges work in the folder's scratch space, but leave much garbage to
//     the Go runtime. Set a memory limit, as the command does, to bound the process.
package tidewater
