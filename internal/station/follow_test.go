package station

import (
	"context"
	"log/slog"
	"reflect"
	"testing"

	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
)

// A narrowStream takes no offer, and no hello with a backup.
type narrowStream struct{ sent []any }

func (s *narrowStream) Queue(message any) error {
	if up := message.(epoch.Up); up.Offer != nil || up.Hello != nil && up.Hello.Backup != nil {
		return link.ErrTooLarge
	}
	s.sent = append(s.sent, message)
	return nil
}

func (s *narrowStream) Flush() error { return nil }

func TestAHelloThatIsTooLargeIsCutShortAndSuchAnOfferIsReturned(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	m, stream := &mailbox{cancel: cancel}, new(narrowStream)
	for _, up := range []epoch.Up{{Hello: &epoch.Hello{Ready: true, Backup: new(epoch.Backup)}}, {Offer: &epoch.Offer{Call: 7}}, {Ready: new(false)}} {
		m.post(func() (any, error) { return up, nil })
	}
	var returned epoch.Returned
	_ = m.deliver(ctx, stream, tooLarge(slog.New(slog.DiscardHandler), func(down epoch.Down) { returned = *down.Returned }))
	if want := []any{epoch.Up{Hello: &epoch.Hello{Ready: true}}, epoch.Up{Ready: new(false)}}; !reflect.DeepEqual(stream.sent, want) {
		t.Errorf("the stream carried %+v", stream.sent)
	}
	if returned.Call != 7 || returned.Why == "" {
		t.Errorf("the offer came back as %+v", returned)
	}
}
