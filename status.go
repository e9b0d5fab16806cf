package tidewater

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tidewater/internal/base/op"
	"tidewater/internal/base/version"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/recovery"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
)

// This file describes a peer, to people and to Prometheus.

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

// Status implements DB.
func (p *Peer) Status(ctx context.Context) (Status, error) {
	p.core.EndIdling(ctx)
	silent := p.core.ShoreIsSilent(ctx)
	st, err := p.status(ctx, true)
	st.Online = st.Online && !silent
	st.Connecting = st.Serving && !st.Online && !p.core.IsStation() && !p.core.IsAdrift()
	return st, err
}

// AwaitCaughtUp implements DB.
func (p *Peer) AwaitCaughtUp(ctx context.Context) error { return p.core.AwaitHead(op.Begin(ctx)) }

// OwnStatus implements DB.
func (p *Peer) OwnStatus(ctx context.Context) (Status, error) {
	p.core.EndIdling(ctx)
	p.core.CheckLink()
	st, err := p.status(ctx, false)
	st.AllCopies = false
	return st, err
}

// status is Status without any use of a boat's link. Unless it asks the stations, AllCopies is only what they last said.
func (p *Peer) status(ctx context.Context, askStations bool) (Status, error) {
	p.core.WorkingStation().EndRest(ctx)
	holdings, stranded := recovery.Stranded(ctx, p.core.DB)
	root, damaged, err := p.nameHead(fetch.ForReading(ctx), holdings)
	if err != nil {
		return Status{}, err
	}
	backlog, err := p.core.DB.Commits.Backlog(ctx, holdings)
	if err != nil {
		return Status{}, err
	}
	st := Status{
		Peer: p.core.Self.ID().String(), Role: p.core.Self.Role().String(), Atlas: p.Atlas(), Version: ThisVersion(),
		Root: root, Settled: holdings.Head.IsSettled(), Base: holdings.Head.Bases[0].String(),
		Pending: backlog.Pending, PendingEdits: backlog.PendingEdits, Carried: backlog.Carried, SetAside: backlog.Aside,
		DiskBytes: p.core.Store.Stats().Bytes, Online: p.core.Online(), Syncing: p.core.Syncer.Progress.Load(),
		Kept: []Filter{}, Tags: map[string]string{}, Boats: map[string]Version{}, Synced: p.core.LastSynced(), Stale: p.stale(""),
	}
	kept, err := p.core.DB.Views.Kept()
	if err != nil {
		return st, err
	}
	for _, k := range kept {
		st.Kept = append(st.Kept, Filter(k.Filter))
	}
	tags, err := p.core.DB.Roots.Tags()
	if history.SkipUnreadable(err) != nil {
		return st, err
	} else if err != nil {
		st.Waiting = append(st.Waiting, fmt.Sprintf("a tag is not listed: %v", err))
	}
	for name, root := range tags {
		st.Tags[name] = root.Hash.String()
	}
	st.Name, st.SharedTags = p.core.Directory.Name(p.core.Self.Member().Invite), map[string]string{}
	for name, root := range p.core.Directory.Tags() {
		st.SharedTags[name] = root.String()
	}
	station := p.core.WorkingStation()
	st.Serving, st.Refused = p.core.IsServing(), p.core.Node.Refused()
	roster, versions := p.core.Rosters.Roster(), p.core.KnownVersions()
	st.Copies = min(roster.Copies(), len(roster.Stations()))
	for _, e := range roster.Stations() {
		st.Stations = append(st.Stations, p.stationStatus(e, slices.Contains(roster.Witnesses(), e.ID)))
		if v, met := versions[e.ID]; met {
			st.Stations[len(st.Stations)-1].Version = &v
			if err := st.Version.Check(v, p.core.IsStation()); err != nil && st.Serving && (p.core.IsStation() || !st.Online) {
				st.Waiting = append(st.Waiting, fmt.Sprintf("this peer cannot work with station %s: %v", e.ID, err))
			}
		}
	}
	for id, v := range versions {
		if _, listed := roster.Station(id); !listed && id != p.core.Self.ID() {
			st.Boats[id.String()] = v
		}
	}
	if lacks, _ := p.core.DB.Commits.LostBase(holdings.Head); len(lacks) > 0 { // pending reports a note that can't be read
		st.BaseLost = true
		st.Waiting = append(st.Waiting, "this peer's root holds commits that no station has, so nothing that builds on it can settle; sync says what to do")
	}
	if damaged {
		st.Waiting = append(st.Waiting, "this peer's root is damaged, so it can't be read out of reach of a station; run repair in port")
	}
	if stranded {
		st.Waiting = append(st.Waiting, recovery.ErrStranded.Error())
	}
	if st.Waiting = append(st.Waiting, p.core.Troubles()...); station == nil {
		if p.core.IsRestoredAlone() {
			st.Waiting = append(st.Waiting, peer.RestoredAlone)
		} else if p.core.IsAloneInDoubt() {
			st.Waiting = append(st.Waiting, peer.LeftAlone)
		}
		return st, nil
	}
	report := station.LastHeard
	if askStations {
		report = station.Status
	}
	shore := report(ctx)
	st.Sequencer, st.Coordinator = shore.Sequencer.String(), shore.Sequencer.String()
	st.Segments, st.Unsettled = shore.Segments, shore.Unsettled
	st.CheckpointLag = shore.Lag.Round(time.Millisecond).Seconds()
	st.Replicated, st.AllCopies, st.Waiting = shore.Whole, shore.AllWhole, append(st.Waiting, shore.Waiting...)
	return st, nil
}

// nameHead also reports whether the head's base is damaged. The name may then be empty.
func (p *Peer) nameHead(ctx context.Context, h head.Holdings) (root string, damaged bool, err error) {
	if damaged = p.core.DB.Commits.LacksBase(ctx, h); damaged {
		ctx = core.Offline(ctx)
	}
	head, err := p.core.DB.Roots.Name(ctx, h.Head)
	if damaged && core.NotAboard(ctx, err) {
		return "", true, nil
	}
	return head.Hash.String(), damaged, err
}

// Atlas returns the id of the peer's atlas, as its status has it.
func (p *Peer) Atlas() string { return p.core.Self.Atlas().String() }

func (p *Peer) stationStatus(e member.Entry, witness bool) StationStatus {
	s := StationStatus{Peer: e.ID.String(), Name: p.core.Directory.Name(e.Invite), Addr: e.Addr, Site: e.Site, Witness: witness}
	self := e.ID == p.core.Self.ID()
	s.Up = self || p.core.Node.Connected(e.ID)
	if station := p.core.WorkingStation(); station != nil {
		load := station.LoadOf(e.ID)
		s.Up = self || !p.core.Exchange.Health.Down(e.ID)
		s.Slow = p.core.Exchange.Health.Benched(e.ID)
		s.Calls, s.DiskBytes, s.DiskFreeBytes, s.DiskFull = load.Calls, load.DiskBytes, load.FreeBytes, load.Full
	}
	if s.State = "down"; s.Up && s.Slow {
		s.State = "slow"
	} else if s.Up {
		s.State = "up"
	}
	return s
}

// A Version is a build's name, and the versions of its folders and protocols. docs/upgrading.md says which work together.
type Version = version.Info

// ThisVersion returns the version of this build.
func ThisVersion() Version { return version.Current() }

// Metrics returns the peer's Prometheus metrics, with those of the Go runtime
// and the process. docs/running.md says which to watch.
func (p *Peer) Metrics() prometheus.Gatherer {
	r := prometheus.NewRegistry()
	r.MustRegister(peerCollector{p}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return r
}

// A peerCollector reads the peer's counters when it is scraped.
type peerCollector struct{ *Peer }

// Describe sends nothing, as the metrics depend on what the peer works as.
func (peerCollector) Describe(chan<- *prometheus.Desc) {}

func (c peerCollector) Collect(to chan<- prometheus.Metric) {
	m := meter(to)
	c.traffic(m)
	c.disk(m)
	ctx, cancel := context.WithTimeout(op.WithTimeout(c.core.Ctx, time.Second), 5*time.Second)
	defer cancel()
	st, err := c.status(ctx, false)
	if m.flag("status_ok", "Whether the peer could work out its status.", err == nil); err != nil {
		return
	}
	m.gauge("pending_commits", "Commits in the head that are not settled.", st.Pending)
	m.gauge("carried_commits", "Commits aboard that the head doesn't hold.", st.Carried)
	m.gauge("waiting", "Lines of status that say what is waiting on what.", int64(len(st.Waiting)))
	m.flag("online", "Whether the peer is in touch with a station.", st.Online)
	s := c.core.WorkingStation()
	if s == nil {
		m.gauge("neighbours", "Boats on the local networks that this one shares with.", int64(c.core.Exchange.Harbour.Sharers()))
		return
	}
	var up int64
	for _, station := range st.Stations {
		if station.Up {
			up++
		}
	}
	m.gauge("stations", "Stations on the roster.", int64(len(st.Stations)))
	m.gauge("stations_up", "Stations that this one takes to be up.", up)
	m.gauge("attending_boats", "Boats connected to this station.", int64(len(c.core.Node.Attending())))
	m.gauge("inbox_runs", "Handed-over runs that are not settled.", st.Unsettled)
	m.gauge("custody_segments", "Segments of the head in this station's custody.", st.Segments)
	m.flag("custody_whole", "Whether this station holds all its share.", st.Replicated)
	m.flag("custody_lacking", "Whether it has tried to fetch its share, and failed.", s.Custody().Problem() != nil)
	m.send("checkpoint_lag_seconds", "Age of the oldest root that is not yet copied.", prometheus.GaugeValue, st.CheckpointLag)
	m.flag("all_copies", "Whether all stations are up and hold their shares, by their last heartbeats. Only status proves it.", st.AllCopies)
	m.flag("coordinator", "Whether this station takes itself to be the sequencer.", st.Coordinator == st.Peer)
	s.Metrics(to)
}

func (c peerCollector) traffic(m meter) {
	sent, received := c.core.Node.Traffic()
	m.counter("sent_bytes", "Bytes written to sockets.", float64(sent))
	m.counter("received_bytes", "Bytes read from sockets.", float64(received))
	for _, u := range c.core.Node.Usage() {
		m.counter("requests", `Requests of other peers that have ended; a port call is "sync".`, float64(u.Calls), "method", u.Method)
		m.counter("request_failures", "Those that failed or were cut off.", float64(u.Failures), "method", u.Method)
		m.counter("request_seconds", "Time that they took.", u.Time.Seconds(), "method", u.Method)
		m.send("requests_running", "Requests under way or waiting their turn.", prometheus.GaugeValue, float64(u.Running), "method", u.Method)
	}
}

func (c peerCollector) disk(m meter) {
	st, u := c.core.Store.Stats(), c.core.Upkeep
	m.gauge("disk_bytes", "Size of the store.", st.Bytes)
	m.flag("disk_full", "Whether writes are refused for lack of space.", c.core.Store.Room() != nil)
	m.counter("store_read_bytes", "Bytes of chunks read.", float64(st.BytesRead))
	m.counter("store_written_bytes", "Bytes written to packs, journals and the index.", float64(st.BytesWritten))
	m.counter("store_read_chunks", "Chunks read.", float64(st.ChunksRead))
	m.counter("store_written_chunks", "Chunks written.", float64(st.ChunksWritten))
	m.counter("store_damaged", "Damaged records found.", float64(st.Damaged))
	m.counter("store_lost_notes", "Metadata found to have no intact copy.", float64(st.MetaLost))
	m.counter("collections", "Collections completed.", float64(u.Collections.Load()))
	m.counter("collection_seconds", "Time that they took.", time.Duration(u.Collecting.Load()).Seconds())
	m.counter("collected_bytes", "Bytes that collections freed.", float64(u.Freed.Load()))
	m.counter("scrubs", "Background scrubs completed.", float64(u.Scrubs.Load()))
}

// A meter sends the values of one scrape.
type meter chan<- prometheus.Metric

// send takes either no label, or one's name and value.
func (m meter) send(name, help string, kind prometheus.ValueType, value float64, label ...string) {
	half := len(label) / 2
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_"+name, help, label[:half], nil), kind, value, label[half:]...)
}

func (m meter) counter(name, help string, value float64, label ...string) {
	m.send(name+"_total", help, prometheus.CounterValue, value, label...)
}

func (m meter) gauge(name, help string, value int64) {
	m.send(name, help, prometheus.GaugeValue, float64(value))
}

func (m meter) flag(name, help string, set bool) {
	var value int64
	if set {
		value = 1
	}
	m.gauge(name, help, value)
}
