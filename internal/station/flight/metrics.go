package flight

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// metrics counts what one station does as sequencer.
type metrics struct {
	stages                   *prometheus.HistogramVec
	edits, failures, replays prometheus.Counter
}

func newMetrics() metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: "tidewater_" + name + "_total", Help: help})
	}
	return metrics{
		stages: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidewater_round_stage_seconds", Help: "Time of each stage of the epochs that this station led.",
			Buckets: prometheus.ExponentialBuckets(0.004, 2, 16),
		}, []string{"stage"}),
		edits:    counter("round_edits", "Edits settled in those epochs."),
		replays:  counter("replays", "Times that this station led a replay of commits, to make lost segments again."),
		failures: counter("round_failures", "Attempts at an epoch that failed."),
	}
}

func (m metrics) round(edits uint64, documents, indexes time.Duration) {
	m.edits.Add(float64(edits))
	m.stages.WithLabelValues("documents").Observe(documents.Seconds())
	m.stages.WithLabelValues("indexes").Observe(indexes.Seconds())
}

// CountFailure counts an attempt at an epoch that failed.
func (r *Runner) CountFailure() { r.metrics.failures.Inc() }

// Metrics sends the runner's counters.
func (r *Runner) Metrics(to chan<- prometheus.Metric) {
	m := r.metrics
	for _, c := range []prometheus.Collector{m.stages, m.edits, m.failures, m.replays} {
		c.Collect(to)
	}
}
