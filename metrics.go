package tidewater

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tidewater/internal/base/op"
)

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
	st, err := c.status(ctx, true)
	if m.flag("status_ok", "Whether the peer could work out its status.", err == nil); err != nil {
		return
	}
	m.gauge("pending_commits", "Commits in the head that are not settled.", st.Pending)
	m.gauge("carried_commits", "Commits aboard that the head doesn't hold.", st.Carried)
	m.gauge("waiting", "Lines of status that say what is waiting on what.", int64(len(st.Waiting)))
	m.flag("online", "Whether the peer is in touch with a station.", st.Online)
	s := c.core.WorkingStation()
	if s == nil {
		m.gauge("neighbours", "Boats on the local networks that this one shares with.", int64(c.core.Exchange.Sharers()))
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
	m.flag("all_copies", "Whether all stations are up and hold their shares.", st.AllCopies)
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
	st, u := c.core.Store.Stats(), &c.core.Upkeep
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
