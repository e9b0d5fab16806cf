package tidewater

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/importer"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/splits"
	"tidewater/internal/model/unjudged"
)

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

// A Filter picks records. All parts that are set must hold. Numbers and dates
// are text, so that they are compared exactly as written.
type Filter struct {
	Species  []string `json:"species,omitempty"` // any of these
	BBox     string   `json:"bbox,omitempty"`    // "W,S,E,N"
	From     string   `json:"from,omitempty"`    // inclusive
	To       string   `json:"to,omitempty"`      // exclusive
	IDFrom   string   `json:"id_from,omitempty"` // inclusive
	IDTo     string   `json:"id_to,omitempty"`   // exclusive
	WKT      string   `json:"wkt,omitempty"`     // a polygon or multipolygon
	MinDepth string   `json:"min_depth,omitempty"`
	MaxDepth string   `json:"max_depth,omitempty"`
	Where    []string `json:"where,omitempty"`   // such as "sex=female" or "individualCount>=10"
	Taxon    []string `json:"taxon,omitempty"`   // any of these, of any rank, whatever the case and authorship
	Dataset  []string `json:"dataset,omitempty"` // datasetID, datasetKey or datasetName is any of these
	Event    string   `json:"event,omitempty"`   // of this event, or of one under it
	// StatedOnly has Taxon match only the records that name it, with no classification. Without it, a taxon above a genus
	// that no classification has is ErrBadInput if other records may lie in it. So is any taxon if records show that others do.
	StatedOnly bool `json:"stated_only,omitempty"`
	// Aboard leaves out the records that this peer doesn't hold, so that a search or a correction needs no link. It takes
	// those with pending edits, and those that are kept or cached. The answer's Unjudged says that others may match too.
	// Keep, Sync and Diff refuse it.
	Aboard bool `json:"aboard,omitempty"`
}

// A Query asks for the records of one root that match a filter.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/query.go.
type Query struct {
	Filter
	Root   string   `json:"root,omitempty"`
	Scan   bool     `json:"scan,omitempty"`   // read the documents, and no index
	Count  bool     `json:"count,omitempty"`  // count matches, and write nothing
	Limit  int64    `json:"limit,omitempty"`  // 0 for no limit
	Fields []string `json:"fields,omitempty"` // only these
	After  string   `json:"after,omitempty"`  // the Next of the same query at the same root
	// Total saves a second query. Off, as it may read more than the page needs. Turn it on to show "so many of so many". The gain was
	// not measured, and there is no journal entry.
	Total bool `json:"total,omitempty"` // also count the matches beyond Limit, if that is cheap
	// Packed writes whole records in a smaller form, for a caller that holds
	// them before it uses them. [Unpack] makes NDJSON of it. It can't be combined with Fields.
	// It is about three fifths of NDJSON's size (journal/query-cpu.md). It is off as nothing else reads it.
	Packed bool `json:"packed,omitempty"`
	// Credits also looks up the data sets that the records were imported with, which can take two round trips.
	// So it is off. Turn it on to publish the records with their licences. The gain was not measured. See journal/bugs/licences-are-lost.md.
	Credits bool `json:"credits,omitempty"`
	// Outlines adds to the Credits what it takes to give an archive the shape that it came in. It is off, as only the
	// export of an archive reads that. See journal/archives-to-publish.md.
	Outlines bool `json:"outlines,omitempty"`
	// Splits also lists the split events that the records are under, which takes two more counts. So it is off. Turn it on to
	// look for flaws. The cost was not measured. See journal/splits-are-found-by-reading.md.
	Splits bool `json:"splits,omitempty"`
}

// A Credit is a data set's title, licence and citation. Pass Credit.Message as the message of an import.
type Credit = credit.Credit

// Credits lists the data sets of an answer's records.
type Credits = credit.Credits

// QueryResult describes a complete answer.
type QueryResult struct {
	Root    string `json:"root"`
	Records int64  `json:"records"`
	Next    string `json:"next,omitempty"` // set if Limit cut the answer short
	// Total counts the matches as if there were no Limit. It is set if the query asked for it, and
	// this peer could count them without fetching anything, or reading more than 250,000 entries.
	Total   *int64   `json:"total,omitempty"`
	Plan    Plan     `json:"plan"`
	Credits *Credits `json:"credits,omitempty"` // if the query asked for them
	Stale   *Stale   `json:"stale,omitempty"`
	// OtherDatums counts the records whose geodeticDatum is not known to agree with WGS 84, if the query has an area or
	// asked for Credits. BBox is compared with their coordinates as they are, which may be hundreds of metres off.
	OtherDatums int64 `json:"other_datums,omitempty"`
	// Unclassified says that one of the filter's taxa is in no classification, so that it finds only the records that name
	// it. At sea, a boat can't tell that if the root has a classification, and the place of that name in it is not aboard.
	Unclassified bool `json:"unclassified,omitempty"`
	// Unjudged tells of what may belong in the answer, though nothing shows whether it does. Show each Message to the user.
	Unjudged []Unjudged `json:"unjudged,omitempty"`
	Splits   []Split    `json:"splits,omitempty"` // if the query asked for them
}

// A Split is an event that the records of one data set put under different parents.
type Split = splits.Split

// An Unjudged counts the things of one kind that an answer could not judge. docs/filters.md lists the kinds.
type Unjudged = unjudged.Note

// Stale comes with an answer from the head of a peer that isn't following the stations,
// as it isn't serving, syncs manually, is at sea, is a station that can't reach most witnesses, or
// is the only one and has been restored from a backup. The stations may have a newer root.
type Stale struct {
	Synced time.Time `json:"synced,omitzero"` // when a boat or reader last synced with a station, if that is known
	// Restored says that the only station's folder is a copy. A sync doesn't end that, but RepairOptions.AcceptLoss does.
	Restored bool `json:"restored,omitempty"`
}

// Plan says how a query was answered.
type Plan struct {
	Index        string `json:"index"`
	Nodes        int64  `json:"nodes"` // read, leaves included
	Leaves       int64  `json:"leaves"`
	Entries      int64  `json:"entries"` // in those leaves
	PendingEdits int64  `json:"pending_edits"`
	Fetched      int64  `json:"fetched_nodes"`
	FetchedBytes int64  `json:"fetched_bytes"`
}

// An UnconfirmedError is an ErrUnconfirmed. If it has a Parent, give that with the write that was agreed to, which then
// takes only the records that were counted.
type UnconfirmedError = atlas.UnconfirmedError

// Record is one record at one root.
type Record struct {
	Root  string          `json:"root"`
	Doc   json.RawMessage `json:"doc"`
	Stale *Stale          `json:"stale,omitempty"` // set beside ErrNotFound too
	// Conflicted says that the record has values which Doc doesn't show. An edit of their field replaces them too.
	Conflicted bool `json:"conflicted,omitempty"`
	// ConflictsUnknown says that Doc is a pending import's row, and any other record with its id is out of reach.
	// An edit replaces none of that record's values.
	ConflictsUnknown bool `json:"conflicts_unknown,omitempty"`
}

// CommitOptions are the optional parts of a commit.
type CommitOptions struct {
	Parent  string `json:"parent,omitempty"`
	Message string `json:"message,omitempty"`
	// Ask refuses, with ErrUnconfirmed, to delete or replace ten or more records that other members have written to.
	// It is off as a script has nobody to ask. Turn it on where a person can confirm. The gain was not measured, and there is no journal
	// entry.
	Ask bool `json:"ask,omitempty"`
	// Add says that the edits are one put, of a record that is new. An id that is known to be taken is refused. If it is
	// taken by a record out of reach, the differences become conflicts, and unlike a put's the commit can be reverted at sea.
	// It is off as a put is meant to replace. Turn it on where a person enters a record. See journal/import-ledger.md.
	Add bool `json:"add,omitempty"`
}

// CommitResult names a saved commit.
type CommitResult struct {
	Root  string `json:"root"`
	Edits int64  `json:"edits"`
	// Skipped counts the commits of a rescue that the head had already, as originals or from an earlier rescue.
	Skipped int64 `json:"skipped,omitempty"`
	// UndoneBy has the roots of the reverts that keep some of a rescue's commits undone. To bring those back, revert each in turn.
	UndoneBy []string `json:"undone_by,omitempty"`
	// UndoneUnknown says that there may be such reverts, as later commits were out of reach.
	UndoneUnknown bool `json:"undone_unknown,omitempty"`
	// Breaches is set if the edits break the atlas's rules. They are saved all the same.
	Breaches *Breaches `json:"breaches,omitempty"`
}

// ImportOptions are the optional parts of an import.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/import.go.
type ImportOptions struct {
	Message string `json:"message,omitempty"`
	// Replace makes every record exactly as it is given, whoever wrote what it holds.
	Replace bool `json:"replace,omitempty"`
	// DryRun returns the counts or the refusal that an import would, and writes nothing.
	DryRun bool `json:"dry_run,omitempty"`
	Ask    bool `json:"ask,omitempty"` // as in CommitOptions
	// NamedAfter tells apart the tables whose made ids start alike, and the data sets that use the same ids.
	NamedAfter FileName `json:"named_after,omitzero"`
	// Corrects says that the records are corrections, whichever table or data set had their ids before.
	Corrects bool `json:"corrects,omitempty"`
	// Update sets only the fields that each line has, in the record with its id, which must exist. It makes an ordinary
	// commit of the values that differ, as DB.Update does. A line whose first member is "_root" is compared with that
	// root, so that only what was changed since its export is written. The rest go only with Update.
	Update bool   `json:"update,omitempty"`
	Parent string `json:"parent,omitempty"` // as in Selection
	// Untyped says that the values were a table's cells, so that "5" stands for the number where the record has one.
	Untyped bool `json:"untyped,omitempty"`
	// Edited and Untouched settle the columns whose cells a program or a person may have changed, as a refusal names them.
	// Such cells are written in the first, and not in the second. Each lists fields as a line of CSV does.
	// In a column that is in both, only the edited cells are written, though a program may have changed those too.
	Edited    string `json:"edited,omitempty"`
	Untouched string `json:"untouched,omitempty"`
}

// A FileName is the version, sheet and data set of a table. Without Replace or Corrects, an import is refused if
// it would replace a record of another data set, or if a line with MadePrefix would replace one from another table.
type FileName struct {
	// Version and Sheet are what made ids leave out of the file's name. A version may be a voyage's number.
	Version string `json:"version,omitempty"`
	Sheet   string `json:"sheet,omitempty"`
	// Dataset is the archive's own name for the data set, or the one that the user gave.
	Dataset string `json:"dataset,omitempty"`
	// Title is the archive's own title. It counts for less than that name, as two data sets may share one.
	Title string `json:"title,omitempty"`
	// File is the file's name, without its version and extension. Under another name, less passes for a correction.
	File string `json:"file,omitempty"`
	// IDPrefix starts all of its ids, and so tells it from other tables of that name.
	IDPrefix string `json:"id_prefix,omitempty"`
}

func (f FileName) table() importer.Table {
	return importer.Table{Version: f.Version, Sheet: f.Sheet, Dataset: f.Dataset, Title: f.Title, File: importer.FileHash(f.File)}
}

// A line to import may start with these, in this order. The first takes the place of its opening brace, and the
// others lose theirs.
const (
	// RepeatPrefix says that an id such as "a#2" only numbers the rows that share the id "a". Each of those rows then
	// keeps the id that it had in this member's last import, wherever it now stands.
	RepeatPrefix = importer.RepeatPrefix
	// MadePrefix says that the line's id was made.
	MadePrefix = importer.MadePrefix
	// WasPrefix, an object and a comma give the fields that an older build read otherwise from the same row, with null
	// for one that it didn't have. A row that it imported so counts as unchanged.
	WasPrefix = importer.WasPrefix
)

// ImportResult describes a finished import.
type ImportResult struct {
	Root    string `json:"root"`
	Records int64  `json:"records"` // read
	// ImportCounts has all but the unchecked records. It is never nil.
	*ImportCounts
	Unchecked int64 `json:"unchecked,omitempty"` // written although what was there could not be reached
	Removed   int64 `json:"removed,omitempty"`   // records of repeated rows, of which there are now fewer copies
	// NotRemoved counts such records that were out of reach. The next import of the file with a station in reach removes them.
	NotRemoved int64 `json:"not_removed,omitempty"`
	// NotMended counts the unchanged rows that keep an earlier build's reading, as their records have been edited or are
	// out of reach. Corrects writes them too.
	NotMended int64 `json:"not_mended,omitempty"`
	// Preview comes with the dry run of an update.
	Preview *CorrectionResult `json:"preview,omitempty"`
	// Unjudged counts the records in which an update with no root may have replaced another member's correction.
	Unjudged []Unjudged `json:"unjudged,omitempty"`
	// Unwritten comes with an update that has left such cells.
	Unwritten *Unwritten `json:"unwritten,omitempty"`
	// Dropped has the lines that are in no record, as a later line has their id.
	Dropped *RowList `json:"dropped,omitempty"`
	// Replaced has the rows that take the place of other ones which this member has imported.
	Replaced *RowList `json:"replaced,omitempty"`
	// TakenAsCorrected counts those, unless an option asked for it. If the input is another table, revert it, and give
	// it other ids.
	TakenAsCorrected int64 `json:"taken_as_corrected,omitempty"`
	// Gone has the rows of this member's earlier imports of the table that the input lacks. Their records stay.
	Gone     *RowList  `json:"gone,omitempty"`
	Breaches *Breaches `json:"breaches,omitempty"` // as in CommitResult
}

// A RowList counts the rows of an import that met one fate.
type RowList struct {
	Count int64    `json:"count"`
	IDs   []string `json:"ids"` // the first 500
}

// Unwritten lists the cells of an update that differ from their records, and were not taken for changes.
type Unwritten struct {
	Cells []UnwrittenCells `json:"cells"`
}

// UnwrittenCells counts the cells of one column that were not written for one reason, and shows the first.
type UnwrittenCells struct {
	Field  string `json:"field"`
	Reason string `json:"reason"`
	Count  int64  `json:"count"`
	ID     string `json:"id"`
	Cell   string `json:"cell"`  // the start of its text
	Value  string `json:"value"` // and of the record's
}

// ImportCounts say what an import did with its records.
type ImportCounts struct {
	New       int64 `json:"new"`
	Changed   int64 `json:"changed"`
	Unchanged int64 `json:"unchanged"` // shown already, or as this peer last imported them
	Contested int64 `json:"contested"` // changed where another member has written, or this one has edited: any differences are conflicts
}

// Conflict is one field of one record with differing concurrent values. A
// delete against an edit has the field "_deleted".
type Conflict struct {
	ID    string `json:"id"`
	Field string `json:"field"`
	// Root is where it was read, for Resolution.Root. Only ExplainConflicts gives it.
	Root   string          `json:"root,omitempty"`
	Values []ConflictValue `json:"values"` // the one that queries show comes first
	// Before is the value that they were all made from, if ExplainConflicts was asked for it, there is one, and it could be reached.
	Before json.RawMessage `json:"before,omitempty"`
	// Combined comes with Before if the field is a list, such as of measurements, whose edits don't contradict each other. It holds them all.
	Combined json.RawMessage `json:"combined,omitempty"`
}

// ConflictValue is one side of a conflict. Unset is null.
type ConflictValue struct {
	Value  json.RawMessage `json:"value"`
	Writer string          `json:"writer"`
	Time   time.Time       `json:"time"`
	Author                 // Conflicts gives only members that have names, and never says Yours
	// Position is the one that a latitude or longitude was reported in.
	// It is given where Before is asked for, if it can be told.
	Position *Position `json:"position,omitempty"`
}

// Resolution picks the value that ends a conflict. Null unsets the field. For
// "_deleted", true deletes the record and false keeps it.
//
// A position is chosen whole. To pick a latitude or a longitude picks the one that was
// reported with it too, and is refused unless that is known, and is only one.
type Resolution struct {
	ID    string          `json:"id"`
	Field string          `json:"field"`
	Value json.RawMessage `json:"value,omitempty"`
	// Position, in place of Field and Value, ends the conflicts of both coordinates.
	Position *Position `json:"position,omitempty"`
	// Root is where the conflict was read. Values that came later stay, and conflict with this one. Without it
	// the head's values are replaced, unless one of them has come since this peer last listed the conflict to its caller. See ConflictQuery.Shared.
	Root string `json:"root,omitempty"`
}

// CommitInfo describes one commit.
type CommitInfo struct {
	Root string `json:"root,omitempty"` // empty, like Message and Edits, for a change whose commit is not aboard
	Author
	Writer  string    `json:"writer"`
	Seq     uint64    `json:"seq"`
	Time    time.Time `json:"time"`
	Message string    `json:"message,omitempty"`
	Edits   int64     `json:"edits"` // without the rows that an import found unchanged
	// Kind is "edit", "import" or "revert". It is empty for a commit that a version before protocol 7 made.
	Kind string `json:"kind,omitempty"`
	// Part counts from 1 to Parts if the command took several commits. The last has the root that Revert takes.
	Part  int `json:"part,omitempty"`
	Parts int `json:"parts,omitempty"`
	// Copy says that a repair or a rescue made it again. It has its original's time, and another root.
	Copy bool `json:"copy,omitempty"`
}

// WriterTip is a writer's latest commit. One that has forked has a tip for each branch.
type WriterTip struct {
	Root   string `json:"root"`
	Writer string `json:"writer"`
	Seq    uint64 `json:"seq"`
}

// Change is one commit's edit of one record, in the form that Commit takes.
// An import's is given as a put, and a revert's as the patch or delete that shows the same.
type Change struct {
	CommitInfo
	Edit json.RawMessage `json:"edit"`
	// Withdrawn marks a delete that only takes back the row of its member's import. Any record that the row hid shows again.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// History is the edits of one record, newest first.
type History struct {
	Changes []Change `json:"changes"`
	// Truncated says that older edits may be left out: the roots that lead to them
	// are collected, and the atlas has too many edits to search them all. It comes with ErrPartial.
	Truncated bool `json:"truncated"`
}

// VerifyOptions choose how a root is checked. Without any, this peer fetches and reads all of it.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/verify.go.
type VerifyOptions struct {
	Ashore    bool   `json:"ashore,omitempty"`     // the custodians read it instead, where it lies
	AllCopies bool   `json:"all_copies,omitempty"` // implies Ashore: each custodian checks the hashes of its copy
	Commits   bool   `json:"commits,omitempty"`    // this peer settles the root's commits instead, and compares
	Since     string `json:"since,omitempty"`      // implies Commits: only those beyond this trusted, settled root
}

// VerifyResult lists what is wrong with a root, if anything.
type VerifyResult struct {
	OK       bool     `json:"ok"`
	Root     string   `json:"root"`
	Records  int64    `json:"records"`
	Segments int64    `json:"segments"`
	Commits  int64    `json:"commits,omitempty"` // settled again
	Problems []string `json:"problems,omitempty"`
}

// Size bounds what it takes to search for a filter, or to keep it.
type Size struct {
	Records int64  `json:"records"` // at most
	Bytes   int64  `json:"bytes"`
	Aboard  bool   `json:"aboard,omitempty"` // this peer holds it all, so a query downloads nothing
	Stale   *Stale `json:"stale,omitempty"`
	// TaxaBytes is the download of the whole classification, if Keep would fetch that too.
	TaxaBytes int64 `json:"taxa_bytes,omitempty"`
}

// KeepResult describes a kept query.
type KeepResult struct {
	Root    string `json:"root"`
	Records int64  `json:"records"`
	Stale   *Stale `json:"stale,omitempty"`

	Unjudged []Unjudged `json:"unjudged,omitempty"` // as in QueryResult
}

// SyncOptions are the optional parts of a sync.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/sync.go.
type SyncOptions struct {
	Peer string `json:"peer,omitempty"` // HOST:PORT of a station or a boat
	// Filter names the query that comes next. Its data is fetched during the sync, and is cached, not kept.
	// The sync succeeds even if that fails; see SyncResult.PrefetchError.
	Filter *Filter `json:"filter,omitempty"`
	// NoWait ends the sync once the commits are handed over. The head stays where it is, and pending.
	// With no commits to hand over, it changes nothing.
	NoWait bool `json:"no_wait,omitempty"`
	// Quick ends the sync once the commits are handed over too, but lays them over the newest settled root, and refreshes
	// what is kept. The head stays pending, and the next sync reports its conflicts. It doesn't go with NoWait.
	Quick bool `json:"quick,omitempty"`
	// DryRun only says what the sync would carry, in SyncResult.UpBytes and DownBytes. It hands nothing over, and leaves the head alone.
	DryRun bool `json:"dry_run,omitempty"`
	// MaxBytes, unless it is 0, ends the sync with ErrUnreachable once the link has carried about so many bytes, both ways
	// together. The commits go first, and the next sync goes on from there. A station can't have it.
	MaxBytes int64 `json:"max_bytes,omitempty"`
	// Recompute first adds a commit that has the stations settle all commits again, from
	// nothing. That replaces a root that was settled wrongly. Only a station may ask for it, and the other options are then not used.
	// It is off as it costs as much as loading the atlas. Turn it on once verify has found a wrong root. The gain was not measured. See
	// journal/recomputing.md.
	Recompute bool `json:"recompute,omitempty"`
}

// SyncResult describes a sync.
type SyncResult struct {
	Root          string `json:"root"`
	Settled       bool   `json:"settled"`              // Root is a settled root
	Fresh         bool   `json:"fresh"`                // it holds every earlier fresh sync
	Recomputed    bool   `json:"recomputed,omitempty"` // as SyncOptions asked
	Carried       int64  `json:"carried"`              // commits aboard that the head doesn't hold yet
	HandedOver    bool   `json:"handed_over"`          // the commits are safe ashore, and settle without this peer
	Peer          string `json:"peer"`
	Commits       int64  `json:"commits"` // handed over, or given to a boat
	Edits         int64  `json:"edits"`
	SentBytes     int64  `json:"sent_bytes"` // all that the link carried: headers, handshakes and repeats too
	ReceivedBytes int64  `json:"received_bytes"`
	// Conflicts counts those at Root, in the records of commits that no sync has reported on.
	// It is known only if Root is Settled. Otherwise it is 0, and null in JSON.
	Conflicts   int64    `json:"conflicts"`
	ConflictIDs []string `json:"conflict_ids,omitempty"` // the first hundred
	// ConflictsError says why the conflicts could not be counted. Conflicts is then 0, and null in JSON. The next sync counts them.
	ConflictsError string   `json:"conflicts_error,omitempty"`
	LateTags       []string `json:"late_tags,omitempty"` // whose roots the stations had collected before they heard of them
	Lost           []string `json:"lost,omitempty"`      // what this peer's disk has lost for good, as Status says it
	// PrefetchError says why the data of SyncOptions.Filter is not all aboard. The query will fetch the rest.
	PrefetchError string `json:"prefetch_error,omitempty"`
	SetAside      int64  `json:"set_aside,omitempty"` // as in Status
	// RevokedCommits has the roots of revoked members' commits that this peer has brought ashore since a sync last named
	// any, because a current member's commit builds on them. Each can be reverted. It has the first thousand.
	RevokedCommits []string `json:"revoked_commits,omitempty"`
	// ImportAgain has the roots of imports that may have left out rows as unchanged, without knowing what this member had
	// imported or reverted in another copy of its folder. Each is named once. Import their files again.
	ImportAgain []string `json:"import_again,omitempty"`
	// DryRun says that nothing was done. Root is the head, and Commits and Edits are those that would be handed over.
	DryRun bool `json:"dry_run,omitempty"`
	// UpBytes and DownBytes are a dry run's estimates of SentBytes and ReceivedBytes. DownBytes is nil unless a station has answered.
	UpBytes   *int64 `json:"up_bytes,omitempty"`
	DownBytes *int64 `json:"down_bytes,omitempty"`
}

// Status describes a peer.
type Status struct {
	Peer         string             `json:"peer"`
	Name         string             `json:"name,omitempty"`
	Role         string             `json:"role"`
	Atlas        string             `json:"atlas"`
	Version      Version            `json:"version"`
	Root         string             `json:"root"`    // the head
	Settled      bool               `json:"settled"` // the head is a settled root
	Base         string             `json:"base"`    // the settled root under the head
	Pending      int64              `json:"pending"` // commits
	PendingEdits int64              `json:"pending_edits"`
	Carried      int64              `json:"carried"`
	BaseLost     bool               `json:"base_lost,omitempty"` // the last sync found that no station has some commits of Base
	Kept         []Filter           `json:"kept"`
	Tags         map[string]string  `json:"tags"`
	SharedTags   map[string]string  `json:"shared_tags,omitempty"`
	DiskBytes    int64              `json:"disk_bytes"`
	Serving      bool               `json:"serving"`
	Online       bool               `json:"online"`               // in touch with a station
	Connecting   bool               `json:"connecting,omitempty"` // not online, but no try for a link has failed yet
	Synced       time.Time          `json:"synced,omitzero"`      // as in Stale
	Stale        *Stale             `json:"stale,omitempty"`      // as in an answer from the head
	Syncing      *Progress          `json:"syncing,omitempty"`
	Stations     []StationStatus    `json:"peers"`
	Boats        map[string]Version `json:"boats,omitempty"`   // and readers, by peer: those met since this peer started
	Waiting      []string           `json:"waiting,omitempty"` // what is waiting on what
	// SetAside counts the commits of shut-out members that this peer keeps, and won't hand over. PendingEdits has them.
	SetAside int64 `json:"set_aside,omitempty"`
	// Refused says that the last station to answer has shut this member out: it is revoked, or its token was used twice.
	Refused bool `json:"refused,omitempty"`

	// The rest is known on stations only.
	Sequencer   string `json:"sequencer,omitempty"`   // that it follows
	Coordinator string `json:"coordinator,omitempty"` // the same, under its older name
	Segments    int64  `json:"segments,omitempty"`    // in this station's custody
	Copies      int    `json:"copies,omitempty"`      // how many stations keep each segment and run
	Replicated  bool   `json:"replicated"`            // this station holds all that it should
	AllCopies   bool   `json:"all_copies"`            // so does every other, and all are up
	Unsettled   int64  `json:"unsettled,omitempty"`   // handed-over runs
	// CheckpointLag is the age in seconds of the oldest root whose new segments are still being copied to their custodians.
	CheckpointLag float64 `json:"checkpoint_lag_seconds"`
}

// StationStatus is one station of the roster, as this peer sees it.
type StationStatus struct {
	Peer    string `json:"peer"`
	Addr    string `json:"addr"`
	Site    string `json:"site,omitempty"`
	Witness bool   `json:"witness"`
	Up      bool   `json:"up"`
	State   string `json:"state"` // "up", "slow" or "down", for people to read. It may gain other words
	Name    string `json:"name,omitempty"`
	// Slow says that others do its work, as it is silent or far slower than they are. Only stations know that.
	Slow bool `json:"slow,omitempty"`
	// The next four are known on stations only, and are as that station last told them.
	Calls         int64 `json:"calls,omitempty"` // port calls under way
	DiskBytes     int64 `json:"disk_bytes,omitempty"`
	DiskFreeBytes int64 `json:"disk_free_bytes,omitempty"`
	DiskFull      bool  `json:"disk_full,omitempty"`
	// Version is what it ran when this peer last met it, or nil if they have not met.
	Version *Version `json:"version,omitempty"`
}

// CollectResult describes a collection.
type CollectResult struct {
	FreedBytes int64 `json:"freed_bytes"`
	DiskBytes  int64 `json:"disk_bytes"`
}

// RepairOptions say what a repair may do.
type RepairOptions struct {
	// GiveUp gives up a lost pending commit although another peer may have it, so that the later ones can settle.
	// If it settles after all, values that those had replaced come back as conflicts.
	GiveUp bool
	// AcceptLoss, on a witness, lets syncs be fresh again after most witnesses were restored, or after some were given up that
	// may alone have had the newest root. What only they had is given up, until a boat brings it again. The other stations hear
	// of it while this one serves. Nothing else is done, and no other option may be set.
	AcceptLoss bool
}

// RepairResult describes a repair.
type RepairResult struct {
	Damaged int64    `json:"damaged"`        // chunks found damaged
	Whole   bool     `json:"whole"`          // the peer now holds all that it should
	Lost    []string `json:"lost,omitempty"` // what its disk has lost for good, as Status says it
	// AcceptedLoss says that, until RepairOptions.AcceptLoss, no sync was fresh.
	AcceptedLoss bool `json:"accepted_loss,omitempty"`
}

// GoBackResult is what Peer.GoBack did.
type GoBackResult struct {
	Root      string `json:"root"`
	Forgotten int64  `json:"forgotten"` // later roots
	Kept      int64  `json:"kept"`      // this station's own commits, which are pending again
}
