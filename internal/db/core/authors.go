package core

import (
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// AuthorOf returns the member who signed a run in the store, or the zero Member if that can't be read.
func (db *Core) AuthorOf(ctx context.Context, info history.Info) member.Member {
	c, err := chunk.GetOne(ctx, db.store, info.Hash)
	if err != nil {
		return member.Member{}
	}
	run, err := history.ParseRun(c)
	if err != nil {
		return member.Member{}
	}
	return member.Claimed(run.Credential)
}

func (db *Core) IsSelf(m member.Member) bool {
	return db.cfg.Signer != nil && m.ID == db.cfg.Signer.PublicKey()
}

// IsRevoked reports whether a run aboard is that of another member, whom this peer knows to be revoked.
func (db *Core) IsRevoked(ctx context.Context, run history.Info) bool {
	if db.cfg.Revoked == nil {
		return false
	}
	author := db.AuthorOf(ctx, run)
	return !author.ID.IsZero() && !db.IsSelf(author) && db.cfg.Revoked(author)
}

// MayWrite refuses a commit with the given message if this peer is a reader or has retired, or the message is too long.
func (db *Core) MayWrite(message string) error {
	if db.cfg.Signer == nil {
		return op.BadInput("this peer is a reader, and can't write")
	}
	if len(message) > history.MaxMessage {
		return op.BadInput("the message is longer than %d bytes", history.MaxMessage)
	}
	return db.RefuseIfRetired()
}

// RefuseIfRetired fails on a station that has retired.
func (db *Core) RefuseIfRetired() error {
	if db.cfg.Retired != nil && db.cfg.Retired() {
		return op.BadInput("this station has retired, and takes no more commits, tags or merges, so nothing is changed; use another peer")
	}
	return nil
}
