package tidewater

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/splits"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/peer"
	"tidewater/internal/store/chunk"
)

// This file reads records.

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
	Fields []string `json:"fields,omitempty"` // only these, of which measurement:TYPE is a list if the record has several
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
	// Origins, with Credits, says which records have which. After the records, each line [COUNT,N] gives the next COUNT of
	// them the result's Nth origin. It is off, as only a backup needs that. See journal/a-backup-of-the-records.md.
	Origins bool `json:"origins,omitempty"`
	// Splits also lists the split events that the records are under, which takes two more counts. So it is off. Turn it on to
	// look for flaws. The cost was not measured. See journal/splits-are-found-by-reading.md.
	Splits bool `json:"splits,omitempty"`
}

// A Credit is a data set's title, licence and citation. Pass Credit.Message as the message of an import.
type Credit = credit.Credit

// Credits lists the data sets of an answer's records.
type Credits = credit.Credits

// An Origin is the credit of some records, and the names of the data sets that they were imported under.
type Origin = credit.Origin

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
	Origins []Origin `json:"origins,omitempty"` // likewise
	Stale   *Stale   `json:"stale,omitempty"`
	// OtherDatums counts the records whose geodeticDatum is not known to agree with WGS 84, if the query has an area or
	// asked for Credits. Those whose shift is not known are taken as they are, and may be hundreds of metres off.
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

// cheapCount is how many entries a query may read to give its Total.
const cheapCount = 250_000

// Query implements DB.
func (p *Peer) Query(ctx context.Context, q Query, w io.Writer) (QueryResult, error) {
	return searching(ctx, p, q.Filter, w, func(ctx context.Context, w io.Writer) (QueryResult, error) {
		return reread(ctx, p, w, func(ctx context.Context, w io.Writer) (QueryResult, error) { return p.query(ctx, q, w) }, q.Root)
	})
}

func (p *Peer) query(ctx context.Context, q Query, w io.Writer) (QueryResult, error) {
	ctx = fetch.ForTrees(ctx)
	query, err := q.compile()
	if err != nil {
		return QueryResult{}, err
	}
	if query.After, err = base64.RawURLEncoding.DecodeString(q.After); err != nil || q.Limit < 0 {
		return QueryResult{}, op.BadInput("the limit, or the place to go on from, is not one that a query can have")
	}
	if q.Packed && len(q.Fields) > 0 {
		return QueryResult{}, op.BadInput("a packed answer has whole records; leave out Packed or Fields")
	}
	project, err := index.Projector(q.Fields)
	if err != nil {
		return QueryResult{}, err
	}
	if q.Count && q.Limit == 0 && q.After == "" && !q.Credits && !q.Splits {
		result, err := p.countOnce(ctx, q, func(count counter) error { _, err := count(tally.Spec{}, nil); return err })
		if err == nil && q.Total {
			result.Total = new(result.Records)
		}
		return result, err
	}
	root, release, err := p.core.DB.Roots.ResolveToRead(ctx, q.Root)
	defer release()
	stale := p.stale(q.Root) // of this head, which the peer may have left by the time that the checks are made
	var notes []Unjudged
	if err == nil && q.After == "" { // or the first page has been checked
		notes, err = p.checkSearch(ctx, view.SearchCheck{Version: root.Version, Filter: query.Filter, AllowSplits: q.Splits})
	}
	if err == nil && q.Credits {
		var rows unjudged.Count
		rows, err = p.core.DB.Views.FetchUnderRows(ctx, searchOf(root.Version, q.Filter))
		notes = append(notes, rows.Notes("credits", "pending row", "may have been imported by another member too, so the credits may be "+
			"incomplete; ask again with a station in reach if that is so")...)
	}
	if err != nil {
		return QueryResult{}, err
	}
	result := QueryResult{Root: root.Hash.String(), Stale: stale}
	var out, last []byte
	tally, rights, datums := credit.Tally{}, credit.Rights{}, datum.Counter{}
	placesMatter := q.Credits || q.hasArea()
	var origins credit.Origins
	var writers atlas.Sample
	writersMatter := !p.core.IsStation() && p.core.Directory.HasNames()
	visit := func(key []byte, state record.State) (err error) {
		if q.Limit > 0 && result.Records == q.Limit {
			result.Next = base64.RawURLEncoding.EncodeToString(last)
			return view.Stop
		}
		if result.Records++; result.Records == q.Limit || q.Root != "" {
			last = append(last[:0], key...)
		}
		if q.Credits {
			tally.Add(state)
			rights.Add(state)
		}
		if q.Credits && q.Origins {
			origins.Add(state)
		}
		if writersMatter {
			writers.Add(state)
		}
		if placesMatter {
			datums.Add(state)
		}
		if q.Count {
			return nil
		}
		switch state, err = p.core.DB.Views.Uncut(ctx, root.Version, index.ID(key), state); {
		case err != nil:
			return err
		case q.Packed:
			out = appendPacked(out, index.ID(key), state)
		case len(q.Fields) > 0:
			out = append(project(out, index.ID(key), state), '\n')
		default:
			out = append(state.AppendJSON(out, index.ID(key)), '\n')
		}
		if len(out) >= peer.OutputBytes {
			_, err = w.Write(out)
			out = out[:0]
		}
		return err
	}
	reading, err := p.core.DB.Views.Query(ctx, root.Version, query, visit)
	if err != nil && result.Records > 0 && q.Root != "" { // what reread does, but as a next page
		if err = p.core.Explain(ctx, err, root.Version); !p.mayReread(ctx, err, q.Root) {
			return result, err
		}
		ctx, query.After = fetch.ForTrees(op.Afresh(ctx)), slices.Clone(last)
		if root, _, err = p.core.DB.Roots.ResolveToRead(ctx, root.Hash.String()); err == nil { // only the head is held
			reading, err = p.core.DB.Views.Query(ctx, root.Version, query, visit)
		}
	}
	if err == nil && len(out) > 0 {
		_, err = w.Write(out)
	}
	if err == nil && q.Total {
		if result.Total = new(result.Records); result.Next != "" {
			query.Range = reading.Range
			result.Total, err = p.core.DB.Views.CountHeld(ctx, root.Version, query, cheapCount)
		}
	}
	if err == nil && q.Credits {
		ctx, finder := p.core.CreditFinder(p.core.BriefAtSea(ctx), root.Version)
		finder.Outlines = q.Outlines
		if result.Credits, err = finder.Find(ctx, tally); err == nil {
			result.Credits.AddRights(rights)
		}
		if err == nil && q.Origins {
			result.Origins, err = p.writeOrigins(ctx, finder, &origins, w)
		}
	}
	if err == nil && q.Splits {
		var more []Unjudged
		if result.Splits, more, err = p.core.DB.Views.SplitsAmong(ctx, searchOf(root.Version, q.Filter)); q.Event == "" {
			notes = append(notes, more...)
		}
	}
	p.core.NoteAuthors(writers)
	result.OtherDatums = datums.Others
	result.Unclassified = err == nil && p.core.DB.Views.LacksTaxa(ctx, root.Version, query.Filter)
	result.Plan, result.Unjudged = planOf(reading), append(notes, reading.Unjudged()...)
	return result, p.core.Explain(ctx, err, root.Version)
}

// Get implements DB.
func (p *Peer) Get(ctx context.Context, id, root string) (Record, error) {
	return reread(ctx, p, nil, func(ctx context.Context, _ io.Writer) (Record, error) { return p.get(ctx, id, root) }, root)
}

func (p *Peer) get(ctx context.Context, id, root string) (Record, error) {
	ctx = fetch.ForTrees(ctx)
	if err := checkID(id); err != nil {
		return Record{}, err
	}
	named, release, err := p.core.DB.Roots.ResolveToRead(ctx, root)
	defer release()
	if err != nil {
		return Record{}, err
	}
	stale := p.stale(root) // of this head, which the peer may have left by the time that the record has come
	state, whole, err := p.getWithConflicts(ctx, named.Version, id)
	if err == nil {
		state, err = p.core.DB.Views.Uncut(ctx, named.Version, []byte(id), state)
	}
	if err != nil {
		return Record{}, p.core.Explain(ctx, err, named.Version)
	}
	if !state.Live() {
		return Record{Stale: stale}, fmt.Errorf("%q at root %s: %w", id, named.Hash.Short(), ErrNotFound)
	}
	var writers atlas.Sample
	writers.Add(state)
	p.core.NoteAuthors(writers)
	return Record{
		Root: named.Hash.String(), Doc: state.AppendJSON(nil, []byte(id)), Stale: stale,
		Conflicted: state.HasConflict(), ConflictsUnknown: !whole,
	}, nil
}

// getWithConflicts returns a record's state, and whether that has all its conflicts. What lies under a pending
// import is fetched if a station answers soon, as the row itself needs none.
func (p *Peer) getWithConflicts(ctx context.Context, version history.Version, id string) (record.State, bool, error) {
	state, whole, err := p.core.DB.Views.GetWhole(core.Offline(ctx), version, id)
	switch {
	case err != nil: // others may have what this peer lacks, or has collected
		return p.core.DB.Views.GetWhole(ctx, version, id)
	case whole:
		return state, true, nil
	}
	if ctx = p.core.WithReach(ctx); !core.AtSea(ctx) {
		if fetched, whole, err := p.core.DB.Views.GetWhole(op.Within(ctx, atlas.LookupTimeout), version, id); err == nil {
			return fetched, whole, nil
		}
	}
	return state, false, nil
}

func checkID(id string) error {
	if id == "" || len(id) > record.MaxID {
		return op.BadInput("an id has from 1 to %d bytes", record.MaxID)
	}
	if record.IsTaxon([]byte(id)) {
		return op.BadInput("id %+q is reserved for the classification, so no record has it", id)
	}
	return nil
}

// A packed record is the lengths of its id and of its fields, in 32 bits each, and then those as they are stored.
const packedHeader = 8

func appendPacked(dst, id []byte, state record.State) []byte {
	_, fields := state.Cut()
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(id)))
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(fields)))
	return append(append(dst, id...), fields...)
}

// splitPacked is a bufio.SplitFunc for packed records.
func splitPacked(data []byte, atEOF bool) (advance int, packed []byte, err error) {
	if len(data) >= packedHeader {
		end := packedHeader + int64(binary.BigEndian.Uint32(data)) + int64(binary.BigEndian.Uint32(data[4:]))
		if end <= int64(len(data)) {
			return int(end), data[:end], nil
		}
	}
	if atEOF && len(data) > 0 {
		err = io.ErrUnexpectedEOF
	}
	return 0, nil, err
}

// Unpack reads the answer to a query with Packed set, and writes the NDJSON that the query would have written without.
func Unpack(w io.Writer, packed io.Reader) (err error) {
	in := bufio.NewScanner(packed)
	in.Buffer(make([]byte, 64<<10), chunk.MaxSize)
	in.Split(splitPacked)
	var out []byte
	for in.Scan() {
		packed := in.Bytes()
		fieldsAt := packedHeader + binary.BigEndian.Uint32(packed)
		if out = append(record.AppendJSON(out, packed[packedHeader:fieldsAt], packed[fieldsAt:]), '\n'); len(out) >= peer.OutputBytes {
			if _, err := w.Write(out); err != nil {
				return err
			}
			out = out[:0]
		}
	}
	if err := in.Err(); err != nil {
		return fmt.Errorf("read a packed answer: %w", err)
	}
	if len(out) > 0 {
		_, err = w.Write(out)
	}
	return err
}

func (p *Peer) versions(ctx context.Context, roots ...string) ([]history.Version, error) {
	versions := make([]history.Version, len(roots))
	for i, root := range roots {
		named, release, err := p.core.DB.Roots.ResolveToRead(ctx, root)
		if release(); err != nil {
			return nil, err
		}
		versions[i] = named.Version
	}
	return versions, nil
}

// stale returns nil if root was asked for by name, or if this peer is keeping its head new by itself.
func (p *Peer) stale(root string) *Stale {
	if root == "" && p.core.IsRestoredAlone() {
		return &Stale{Restored: true}
	}
	if root != "" || p.core.IsOnlyStation() {
		return nil
	}
	if s := p.core.WorkingStation(); s != nil {
		if !s.IsStale() {
			return nil
		}
		return &Stale{}
	}
	synced := p.core.LastSynced()
	if age := time.Since(synced); p.core.Syncer.Periodic.Load() && age.Abs() < 2*peer.RefreshInterval { // a clock may have been set back
		return nil
	}
	return &Stale{Synced: synced}
}

// compile checks the query's filter, and says where to read.
func (q Query) compile() (view.Query, error) {
	query := view.Query{Filter: index.Filter(q.Filter), Limit: q.Limit, UnderRows: q.Credits}
	if q.Scan {
		query.Range = index.Documents
	}
	_, err := index.Compile(query.Filter)
	return query, err
}

func (f Filter) hasArea() bool { return f.BBox != "" || f.WKT != "" }

func planOf(r view.Reading) Plan {
	return Plan{
		Index: r.Range.String(), Nodes: r.Nodes, Leaves: r.Leaves, Entries: r.Entries,
		PendingEdits: r.PendingEdits, Fetched: r.Fetched.Nodes, FetchedBytes: r.Fetched.Bytes,
	}
}

// checkFilter refuses a search that looks like a slip, or may miss records of its taxa, or else says what it can't judge.
// It is of all records unless among passes some.
func (p *Peer) checkFilter(ctx context.Context, version history.Version, f Filter, among view.Scan) ([]Unjudged, error) {
	return p.checkSearch(ctx, view.SearchCheck{Version: version, Filter: index.Filter(f), Among: among})
}

func (p *Peer) checkSearch(ctx context.Context, c view.SearchCheck) ([]Unjudged, error) {
	if err := index.CheckSlips(c.Filter); err != nil {
		return nil, err
	}
	notes, err := p.core.DB.Views.CheckSearch(ctx, c)
	if errors.Is(err, view.ErrSplit) {
		return nil, err
	}
	return notes, p.core.Explain(ctx, err, c.Version)
}

func searchOf(version history.Version, f Filter) view.SearchCheck {
	return view.SearchCheck{Version: version, Filter: index.Filter(f)}
}

// checkFilterAt is checkFilter for a root by its name.
func (p *Peer) checkFilterAt(ctx context.Context, name string, f Filter) ([]Unjudged, error) {
	if len(f.Taxon) == 0 && !f.StatedOnly && f.Event == "" && !f.Aboard && len(index.Comparisons(index.Filter(f))) == 0 {
		return nil, index.CheckSlips(index.Filter(f))
	}
	ctx = fetch.ForTrees(ctx)
	root, release, err := p.core.DB.Roots.ResolveToRead(ctx, name)
	defer release()
	if err != nil {
		return nil, p.core.Explain(ctx, err)
	}
	return p.checkFilter(ctx, root.Version, f, nil)
}

// noteUnclassified is QueryResult.Unclassified for the results that have no such field.
func (p *Peer) noteUnclassified(ctx context.Context, version history.Version, f Filter) []Unjudged {
	if !p.core.DB.Views.LacksTaxa(ctx, version, index.Filter(f)) {
		return nil
	}
	return []Unjudged{{Kind: "unclassified", Message: "A taxon is in no classification, so it matches only the records that name it, " +
		"and no synonyms. To find all that lies under it, import one with `taxa import`."}}
}

// AllTaxa returns the filter with which Keep holds the whole classification.
func AllTaxa() Filter { return Filter{IDFrom: record.TaxonPrefix} }

// searching runs a search by a filter either wholly at sea, or wholly with the stations.
func searching[T any](ctx context.Context, p *Peer, f Filter, w io.Writer, search func(context.Context, io.Writer) (T, error)) (result T, err error) {
	switch ctx = op.Begin(ctx); {
	case f.Aboard && !p.core.IsStation():
		return search(core.Offline(ctx), w)
	case p.isHasty(ctx, f):
		ctx = p.core.WithReach(ctx)
		if cost, err := p.core.DB.Keeper.Measure(core.Offline(ctx), index.Filter(f)); err != nil || !cost.Held {
			core.AtSea(ctx)
		}
		result, err = search(ctx, w)
	default:
		result, err = atSeaOrInPort(ctx, p, w, search)
	}
	return result, offerAboard(err, f)
}

// atSeaOrInPort starts a search again if it has found itself at sea, and lacks a part of its answer. It then waits for any
// peer that has that. If a station comes meanwhile, it starts once more, and does without no check.
func atSeaOrInPort[T any](ctx context.Context, p *Peer, w io.Writer, search func(context.Context, io.Writer) (T, error)) (T, error) {
	first, out := p.core.WithReach(ctx), &noticedWriter{Writer: w}
	result, notAboard := search(first, out)
	if !core.FoundAtSea(first) || !errors.Is(notAboard, ErrUnreachable) || errors.Is(notAboard, view.ErrSplit) || out.used {
		return result, notAboard
	}
	began := time.Now()
	second, cancel := core.AmongNeighbours(ctx, func() bool { return p.core.Node.ShoreHeardSince(began) })
	defer cancel()
	result, err := search(second, seaWriter{second, out})
	switch inPort := context.Cause(second) == core.ErrInPort; {
	case err != nil && inPort && out.used:
		return result, core.ErrInPort
	case err != nil && inPort:
		return search(ctx, w)
	}
	return result, err
}

// A seaWriter passes on nothing that may have come from a station.
type seaWriter struct {
	ctx context.Context
	to  io.Writer
}

func (w seaWriter) Write(p []byte) (int, error) {
	if err := core.EndIfInPort(w.ctx); err != nil {
		return 0, err
	}
	return w.to.Write(p)
}

// isHasty reports whether a search waits for a station no longer than Log does. A crew at sea looks up its hauls and its
// data set all day, and only the shore knows who else has records of those.
func (p *Peer) isHasty(ctx context.Context, f Filter) bool {
	return (f.Event != "" || len(f.Dataset) > 0) && op.Timeout(ctx) == 0 && !p.core.IsStation() && !p.core.Online()
}

// offerAboard adds the way on to the failure of a search at sea.
func offerAboard(err error, f Filter) error {
	if f.Aboard || !errors.Is(err, peer.ErrNotAllAboard) {
		return err
	}
	return fmt.Errorf("%w. To take only the records that are aboard, add --aboard (over HTTP, aboard=true)", err)
}

// refuseAboard is for what fetches a filter's records, or compares them at two roots.
func refuseAboard(f *Filter) error {
	if f != nil && f.Aboard {
		return op.BadInput("aboard goes only with a search or a correction; leave it out")
	}
	return nil
}

// reread runs a read of some roots. One that this peer made on a long voyage may have reached the stations after they had
// collected its base. That comes out only when a read fails, which is then run again, and goes by the root's commits.
func reread[T any](ctx context.Context, p *Peer, w io.Writer, read func(context.Context, io.Writer) (T, error), roots ...string) (T, error) {
	ctx, out := op.Begin(ctx), &noticedWriter{Writer: w}
	result, err := read(ctx, out)
	if !p.mayReread(ctx, err, roots...) {
		return result, err
	} else if out.used {
		return result, op.Unreachable("the answer is cut short, as the root must be read from its commits from now on; ask again")
	}
	return read(op.Afresh(ctx), w)
}

// mayReread reports whether that is why a read has failed. Finding the base collected may have spent its timeout.
func (p *Peer) mayReread(ctx context.Context, failure error, roots ...string) bool {
	return errors.Is(failure, ErrCollected) && p.core.DB.Roots.LearnIfLate(op.Afresh(ctx), roots...)
}

type noticedWriter struct {
	io.Writer
	used bool
}

func (w *noticedWriter) Write(p []byte) (int, error) {
	w.used = true
	return w.Writer.Write(p)
}
