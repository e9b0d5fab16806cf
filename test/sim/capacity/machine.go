package main

import (
	"container/heap"
	"time"
)

// A clock is simulated time. Things that are due together happen in the order in which they were posted.
type clock struct {
	now    time.Duration
	agenda agenda
	posted uint64
}

func (c *clock) after(d time.Duration, f func()) {
	c.posted++
	heap.Push(&c.agenda, &appointment{c.now + d, c.posted, f})
}

func (c *clock) runWhile(going func() bool) {
	for going() {
		next := heap.Pop(&c.agenda).(*appointment)
		c.now = next.at
		next.do()
	}
}

type appointment struct {
	at    time.Duration
	order uint64
	do    func()
}

type agenda []*appointment

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(*appointment)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// A priority says which work a core does first. Work of one priority takes turns.
type priority int

const (
	urgent  priority = iota // small epochs, messages and the sequencer
	network                 // the packets of large epochs
	bulk                    // the rest of their work
	copying                 // takes turns with that, packets and all
)

const timeSlice = 10 * time.Millisecond

// A machine is one core and one link.
type machine struct {
	*clock
	costs    *costs
	slowness float64
	delay    time.Duration

	queues   [bulk + 1][]work
	running  bool
	linkFree time.Duration

	usage
}

// usage is what a machine has done so far.
type usage struct {
	own, packets time.Duration // of its core
	sent         float64
}

func (u usage) busy() time.Duration { return u.own + u.packets }

type work struct {
	left time.Duration
	done func()
}

// compute does so many microseconds of the product's own work.
func (m *machine) compute(p priority, us float64, done func()) {
	d := micros(us * m.slowness)
	m.own += d
	m.enqueue(p, d, done)
}

// handle does the work of sending or receiving a message.
func (m *machine) handle(p priority, bytes float64, done func()) {
	d := micros((m.costs.Message + bytes/1e6*m.costs.Megabyte) * m.slowness)
	if m.packets += d; p == bulk {
		p = network
	}
	m.enqueue(p, d, done)
}

func (m *machine) enqueue(p priority, d time.Duration, done func()) {
	p = min(p, bulk)
	if m.queues[p] = append(m.queues[p], work{d, done}); !m.running {
		m.running = true
		m.runSlice()
	}
}

func (m *machine) runSlice() {
	for p, queue := range m.queues {
		if len(queue) == 0 {
			continue
		}
		slice := min(queue[0].left, timeSlice)
		m.after(slice, func() {
			x := m.queues[p][0]
			m.queues[p] = m.queues[p][1:]
			if x.left -= slice; x.left > 0 {
				m.queues[p] = append(m.queues[p], x)
			} else {
				x.done()
			}
			m.runSlice()
		})
		return
	}
	m.running = false
}

// wait is how long something small takes to get the machine's attention.
func (m *machine) wait() time.Duration {
	if len(m.queues[network])+len(m.queues[bulk]) == 0 {
		return 0
	}
	return micros(m.costs.BusyWait)
}

// A stream carries pieces in order. Each costs time on the sender's core, on its link, and on the receiver's core.
type stream struct {
	from, to *machine
	priority priority

	queue             []piece
	arrived           []piece
	underWay          float64
	sending, handling bool
	lastArrival       time.Duration
}

type piece struct {
	bytes float64
	work  float64 // at each end, beyond that for its bytes
	done  func()  // may be nil
}

const pieceBytes = 256 << 10

func (s *stream) send(bytes, work float64, done func()) {
	if s.from == s.to {
		s.from.after(0, done)
		return
	}
	n := int(bytes/pieceBytes) + 1
	for range n {
		s.queue = append(s.queue, piece{bytes: bytes/float64(n) + headerBytes, work: work / float64(n)})
	}
	s.queue[len(s.queue)-1].done = done
	s.pump()
}

func (s *stream) pump() {
	if s.sending || len(s.queue) == 0 || s.underWay >= s.from.costs.WindowBytes {
		return
	}
	p, m := s.queue[0], s.from
	s.queue, s.sending, s.underWay, m.sent = s.queue[1:], true, s.underWay+p.bytes, m.sent+p.bytes
	s.work(m, p, func() {
		onLink := seconds(p.bytes / stationBytesPerSecond)
		m.linkFree = max(m.linkFree, m.now) + onLink
		arrival := m.linkFree + m.delay
		if s.priority == urgent && p.bytes < pieceBytes/4 { // its packets go among those of the others
			arrival = m.now + onLink + m.delay + s.to.wait()
		}
		s.lastArrival = max(s.lastArrival, arrival)
		m.after(s.lastArrival-m.now, func() {
			s.arrived = append(s.arrived, p)
			s.receive()
		})
		s.sending = false
		s.pump()
	})
}

func (s *stream) receive() {
	if s.handling || len(s.arrived) == 0 {
		return
	}
	p := s.arrived[0]
	s.arrived, s.handling = s.arrived[1:], true
	s.work(s.to, p, func() {
		s.to.after(s.to.delay, func() {
			s.underWay -= p.bytes
			s.pump()
		})
		if s.handling = false; p.done != nil {
			p.done()
		}
		s.receive()
	})
}

func (s *stream) work(m *machine, p piece, done func()) {
	if p.work == 0 {
		m.handle(s.priority, p.bytes, done)
	} else {
		m.compute(s.priority, p.work, func() { m.handle(s.priority, p.bytes, done) })
	}
}
