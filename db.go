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

import (
	"context"
	"errors"
	"io"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
)

// DB is what can be asked of a peer. A [Peer] implements it directly, and the
// command line reaches a running peer through another implementation. It gains methods, so a program's own
// implementation should embed one.
//
// Wherever a root is a string, it may be a full hash, a unique prefix of at
// least four digits, a tag, or empty for the head. A name that is both this peer's
// tag and a shared one, for different roots, is bad input.
//
// With no station in reach, Log, History, Diff, Members and the two kinds of Conflicts answer at once
// from what is aboard. If that may not be all, they return the answer and an error that matches
// [ErrPartial]. A call that names its root and has a timeout waits for the whole answer instead.
type DB interface {
	// Commit makes one atomic commit of NDJSON edits.
	Commit(ctx context.Context, edits io.Reader, o CommitOptions) (CommitResult, error)
	// Import adds NDJSON records, as a chain of commits that joins the head only when whole.
	// It leaves out those that this member has imported before, and makes a commit even if that is all of them.
	// What other members wrote is never just overwritten: the import is refused, or the differences become conflicts.
	Import(ctx context.Context, records io.Reader, o ImportOptions) (ImportResult, error)
	// ImportTaxa commits a classification in place of the head's. It takes NDJSON with taxonID, parentNameUsageID,
	// acceptedNameUsageID, scientificName and taxonRank. Filter.Taxon then also finds all that lies under a name.
	ImportTaxa(ctx context.Context, taxa io.Reader, o TaxaOptions) (TaxaResult, error)
	// Update patches all the records that match, in one commit on the root that it read. With one coordinate it writes
	// the other too, as it is. The only station of an atlas also settles the commit.
	Update(ctx context.Context, u Update) (CorrectionResult, error)
	// Delete is Update, but deletes the records.
	Delete(ctx context.Context, s Selection) (CorrectionResult, error)
	// Resolve ends a conflict by committing one value for the field.
	Resolve(ctx context.Context, r Resolution) (CommitResult, error)
	// Revert commits the undoing of the commit, import or revert that returned a root. It makes a commit even if nothing is left to undo.
	Revert(ctx context.Context, o RevertOptions) (RevertResult, error)

	// Query writes matching records to w as NDJSON while it finds them. What
	// was written is the whole answer only if the error is nil. See Query.Packed for a smaller form.
	Query(ctx context.Context, q Query, w io.Writer) (QueryResult, error)
	// Get returns one record, or an error that matches ErrNotFound.
	Get(ctx context.Context, id, root string) (Record, error)
	// Summary writes a line of NDJSON for each group of matching records, in order: each key's value, "records", and any sums.
	Summary(ctx context.Context, q SummaryQuery, w io.Writer) (QueryResult, error)
	// Overview returns what a map needs of the matching records. Like a count, a summary and FieldTypes, it fetches only
	// its answer, on the signed word of two stations.
	Overview(ctx context.Context, q OverviewQuery) (Overview, error)
	// FieldTypes returns the fields that a root's matching records have.
	FieldTypes(ctx context.Context, f Filter, root string) (FieldTypes, error)
	// Conflicts writes one NDJSON [Conflict] for each field in conflict.
	Conflicts(ctx context.Context, root string, w io.Writer) error
	// ExplainConflicts is Conflicts with the member behind each value, and the values before.
	ExplainConflicts(ctx context.Context, q ConflictQuery, w io.Writer) error
	// Pending writes one NDJSON [PendingRecord] for each matching record that the head's unsettled commits touch.
	Pending(ctx context.Context, f Filter, w io.Writer) error
	// PendingEdits writes the unsettled commits themselves, with the edits of the matching records, as NDJSON that
	// Commit replays on any member. That rescues the work of a peer that can't hand it over.
	PendingEdits(ctx context.Context, f Filter, w io.Writer) error
	// PendingUnjudged says what Pending and PendingEdits can't judge with a filter.
	PendingUnjudged(ctx context.Context, f Filter) ([]Unjudged, error)

	// Log lists up to limit of a root's commits, newest first.
	Log(ctx context.Context, root string, limit int) ([]CommitInfo, error)
	// LogWith is Log of one member's commits, or of those that an earlier root lacks.
	LogWith(ctx context.Context, q LogQuery) ([]CommitInfo, error)
	// Writers lists each writer's latest commit at a root. Unlike Log, it fetches no commits.
	Writers(ctx context.Context, root string) ([]WriterTip, error)
	// History lists the edits that a root holds for one record, newest first.
	History(ctx context.Context, id, root string) (History, error)
	// WriteHistory is History in little memory. It writes one NDJSON [Change] for each edit.
	WriteHistory(ctx context.Context, id, root string, w io.Writer) (truncated bool, err error)
	// Review says what each member has committed that the head has and a root lacks. If since is empty, that is the root
	// which this peer last published, or else the beginning.
	Review(ctx context.Context, since string) (Review, error)
	// Diff writes {"id","before","after"} for each record that differs.
	Diff(ctx context.Context, a, b string, w io.Writer) error
	// DiffWith is Diff with a filter. With Stat it returns counts, and writes nothing.
	DiffWith(ctx context.Context, q DiffQuery, w io.Writer) (DiffStat, error)
	// Changes writes lines as Diff does, up to the newest settled root, which it returns for the next call to go on from.
	// They are all the changes only if the error is nil. It hands nothing over, and leaves the head where it is.
	Changes(ctx context.Context, q ChangesQuery, w io.Writer) (ChangesResult, error)

	// Merge computes the settled root of all that the roots hold. The head stays.
	Merge(ctx context.Context, roots []string) (string, error)
	// Verify checks a root's hashes, shape and indexes, or that its commits lead to it.
	Verify(ctx context.Context, root string, o VerifyOptions) (VerifyResult, error)
	// Tag names a root on this peer and keeps its tree. It returns the root's hash.
	Tag(ctx context.Context, name, root string) (string, error)
	// Untag removes a tag.
	Untag(ctx context.Context, name string) error
	// ShareTag is Tag of a settled root, for every member. It needs a station. If this peer has a tag of that name,
	// an empty root means that tag's, and any other is refused.
	ShareTag(ctx context.Context, name, root string) (string, error)
	// UnshareTag removes a shared tag, for every member.
	UnshareTag(ctx context.Context, name string) error

	// Measure says how large a filter's data is, without fetching the records.
	Measure(ctx context.Context, f Filter) (Size, error)
	// Keep fetches a filter's data and holds it for offline use.
	Keep(ctx context.Context, f Filter) (KeepResult, error)
	// Release stops keeping a filter, or all of them if f is nil. It returns how many.
	// With no station in reach nil is refused, as nothing could be fetched again: release each of Status.Kept.
	Release(ctx context.Context, f *Filter) (int, error)
	// Sync hands over pending commits, and moves to the newest root.
	Sync(ctx context.Context, o SyncOptions) (SyncResult, error)
	// SyncToFile writes the pending and carried commits, signed as they are. It needs no link, and they stay aboard.
	SyncToFile(ctx context.Context, w io.Writer) (FileSyncResult, error)
	// SyncFromFile takes those in on a boat or station, as a swap does. A cut or damaged file is bad input.
	SyncFromFile(ctx context.Context, r io.Reader) (FileSyncResult, error)

	// SetRules commits the atlas's rules, from YAML, in place of those in force. It needs the atlas key.
	SetRules(ctx context.Context, yaml string) (RuleSet, error)
	// ReplaceRules is SetRules for the edited Text of a result of Rules. It refuses if its Root is no longer that of those in force.
	ReplaceRules(ctx context.Context, edited RuleSet) (RuleSet, error)
	// Rules returns the rules in force: the newest that this peer has met, whichever root is read. No revert takes them back.
	Rules(ctx context.Context) (RuleSet, error)
	// Publications lists the public atlases that this peer has published to, the latest first. See [Peer.Publish].
	Publications(ctx context.Context) ([]Publication, error)
	// ShowPublication and TakePublication are the public atlas's ends of [Peer.Publish], which alone calls them.
	ShowPublication(ctx context.Context, o ShowOptions, w io.Writer) error
	// TakePublication returns the head after that.
	TakePublication(ctx context.Context, frames io.Reader, o TakeOptions) (root string, err error)

	// Invite makes a token for one new "station", "boat" or "reader".
	Invite(ctx context.Context, role string) (string, error)
	// Name names a member, given by its id, its name so far, or its token.
	Name(ctx context.Context, member, name string) error
	// Members lists everyone who has joined. If too few witnesses answer, it returns those that this peer knows of, and ErrPartial.
	Members(ctx context.Context) ([]MemberInfo, error)
	// Revoke shuts a member, given by its id or name, out of the atlas. It returns ErrUnreachable
	// if two or more stations have yet to hear of that, which they will when they are back, or if the id could not be checked.
	Revoke(ctx context.Context, peer string) error
	// Retire takes a station off the roster: this one, once it has handed its
	// data on, if peer is empty; otherwise one that is lost.
	Retire(ctx context.Context, peer string) error
	// Missing says what no station in reach has of the newest root and its commits: what a lost station may have taken with it.
	// It goes by the stations' notes, where Verify has their copies read.
	Missing(ctx context.Context) ([]string, error)
	// SetCopies sets how many stations keep each part of the atlas: 3, 4 or [CopiesBySize]. It needs the atlas key.
	// The stations then fetch their new shares in the background, and drop nothing until those are complete.
	SetCopies(ctx context.Context, copies int) error

	// Status describes the peer.
	Status(ctx context.Context) (Status, error)
	// OwnStatus is Status without a question to the other stations, so AllCopies is false.
	OwnStatus(ctx context.Context) (Status, error)
	// AwaitCaughtUp returns once this peer may answer from its disk. One that is old or empty waits for the stations,
	// and until then its Status may lack shared tags.
	AwaitCaughtUp(ctx context.Context) error
	// Collect frees the disk of trees that no retention rule keeps.
	Collect(ctx context.Context) (CollectResult, error)
	// Repair checks every stored chunk, and fetches whatever this peer should hold and lacks.
	// It returns ErrUnreachable, and gives nothing up, if a pending commit is lost that another peer may have.
	Repair(ctx context.Context) (RepairResult, error)
	// RepairWith is Repair with options.
	RepairWith(ctx context.Context, o RepairOptions) (RepairResult, error)

	Close() error
}

// FullDB is another name for [DB].
//
// Deprecated: use DB.
type FullDB = DB

var (
	// ErrBadInput matches a request that was refused before it changed anything.
	ErrBadInput = op.ErrBadInput
	// ErrUnreachable matches data or peers that could not be reached in time.
	ErrUnreachable = op.ErrUnreachable
	// ErrNotFound matches a record that does not exist at the root asked.
	ErrNotFound = errors.New("no such record")
	// ErrCollected matches a read at a root whose trees are no longer kept.
	ErrCollected = core.ErrCollected
	// ErrPartial comes beside an answer that has only what is in reach, and says what is missing. Such an error matches ErrUnreachable too.
	ErrPartial = core.ErrPartial
	// ErrUnconfirmed matches the refusal of a write with Ask, and says what it would do. Such an error matches ErrBadInput too.
	ErrUnconfirmed = atlas.ErrUnconfirmed
	// ErrBusy matches a folder that another process has open.
	ErrBusy = errors.New("another process has this folder open")
)

// Progress says how far one stage of a long operation has come.
type Progress = op.Progress

// WithProgress returns a context whose operations report to f, possibly from
// several goroutines at once.
func WithProgress(ctx context.Context, f func(Progress)) context.Context {
	return op.WithProgress(ctx, f)
}

// WithTimeout sets how long operations wait for peers without getting anywhere
// before they fail with ErrUnreachable. All the waits of one operation share that time, and
// those that follow a vain one may take it over by 1.25 s in all. Work that advances may take longer.
func WithTimeout(ctx context.Context, d time.Duration) context.Context {
	return op.WithTimeout(ctx, d)
}
