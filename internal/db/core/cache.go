package core

import (
	"sync"
	"time"

	"tidewater/internal/store/extsort"
)

// cacheIdle is how long a set that nobody reads is kept.
const cacheIdle = 20 * time.Second

// A Cache holds sorted sets that are costly to make, while they are in use and
// a little longer. The zero value is empty.
type Cache[K comparable] struct {
	mu      sync.Mutex
	entries map[K]*cached
}

type cached struct {
	filling sync.Mutex
	set     *extsort.Set
	users   int
	expiry  *time.Timer
}

// Acquire returns the set for key, making it if need be. It stays open until release is called.
func (c *Cache[K]) Acquire(key K, fill func() (*extsort.Set, error)) (set *extsort.Set, release func(), err error) {
	c.mu.Lock()
	e := c.entries[key]
	if e == nil {
		if c.entries == nil {
			c.entries = map[K]*cached{}
		}
		e = &cached{}
		e.expiry = time.AfterFunc(cacheIdle, func() { c.expire(key, e) })
		c.entries[key] = e
	}
	e.users++
	c.mu.Unlock()
	release = func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		e.users--
		e.expiry.Reset(cacheIdle)
	}

	e.filling.Lock()
	defer e.filling.Unlock()
	if e.set == nil {
		if e.set, err = fill(); err != nil {
			e.set = nil
			release()
			return nil, nil, err
		}
	}
	return e.set, release, nil
}

func (c *Cache[K]) expire(key K, e *cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.users == 0 && c.entries[key] == e {
		c.drop(key)
	}
}

func (c *Cache[K]) drop(key K) {
	e := c.entries[key]
	delete(c.entries, key)
	e.expiry.Stop()
	if e.set != nil {
		e.set.Close()
	}
}

// Close drops every set that is not in use.
func (c *Cache[K]) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, e := range c.entries {
		if e.users == 0 {
			c.drop(key)
		}
	}
}
