package heartbeat

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
)

// newsLife is how long the sequencer repeats what it has found. It sends and answers some pings for each station, so
// to look at all stations for each would cost the square of the fleet.
const newsLife = peers.HeartbeatInterval / 4

// A fleetNews is what the sequencer of a large fleet says of all the others.
type fleetNews struct {
	down     []member.ID
	allWhole bool

	found time.Time
	own   Ping // with which their last pings were compared
}

// fleetNews returns the news that goes with this station's own ping.
func (m *Monitor) fleetNews(own Ping) *fleetNews {
	if news := m.news.Load(); news != nil && time.Since(news.found) < newsLife && holdsTheSame(news.own, own) {
		return news
	}
	news := &fleetNews{allWhole: true, found: time.Now(), own: own}
	for _, id := range m.roster().Succession() {
		if id == m.self {
			continue
		} else if m.x.Health.Down(id) {
			news.down = append(news.down, id)
		}
		news.allWhole = news.allWhole && m.WhyIncomplete(id) == ""
	}
	m.news.Store(news)
	return news
}

func holdsTheSame(a, b Ping) bool {
	return a.Roster == b.Roster && a.Records == b.Records && a.Homes == b.Homes && slices.Equal(a.Heads, b.Heads)
}
