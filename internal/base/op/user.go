package op

import "context"

type userKey struct{}

// WithUser says who asks, so that what was shown to one user of a folder doesn't count for another. It grants nothing.
func WithUser(ctx context.Context, user string) context.Context {
	return context.WithValue(ctx, userKey{}, user)
}

// User returns what WithUser was given, or "".
func User(ctx context.Context) string {
	user, _ := ctx.Value(userKey{}).(string)
	return user
}
