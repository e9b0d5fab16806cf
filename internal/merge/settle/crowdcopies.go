package settle

import (
	"bytes"
	"cmp"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// alike returns the crowd with each share made like the copies among its kin. It takes c over.
func (c *Crowd) alike() (*Crowd, error) {
	if !c.copies {
		return c, nil
	}
	defer c.Close()
	least := c.space.NewSet()
	defer least.Close()
	if err := c.findLeast(least); err != nil {
		return nil, err
	}
	return newCrowd(c.space, func(add func(record.Share) error) error {
		return c.Each(func(s record.Share) (err error) {
			if s.Copy {
				return eachCopy(least, s.CopyKey(), func(kin record.Share) error { return add(s.Like(kin)) })
			}
			kin := s.Kin().AppendKey(nil)
			s, err = s.LikeCopies(func(f func(record.Share) error) error { return eachCopy(least, kin, f) })
			return cmp.Or(err, add(s))
		})
	})
}

// findLeast adds to a set, for each key of the crowd's copies, what all of those have left.
func (c *Crowd) findLeast(set *extsort.Set) error {
	copies := c.space.NewSet()
	defer copies.Close()
	w := copies.NewWriter()
	if err := cmp.Or(c.Each(func(s record.Share) error { return addCopy(w, s) }), w.Close()); err != nil {
		return err
	}
	var least record.Share
	w = set.NewWriter()
	err := eachCopy(copies, nil, func(s record.Share) (err error) {
		if least.Copy && bytes.Equal(s.CopyKey(), least.CopyKey()) {
			s = s.Like(least)
		} else {
			err = addCopy(w, least)
		}
		least = s.Clone()
		return err
	})
	return cmp.Or(err, addCopy(w, least), w.Close())
}

// addCopy adds a share under its CopyKey, if it is a copy's.
func addCopy(w *extsort.Writer, s record.Share) error {
	if !s.Copy {
		return nil
	}
	return w.Add(s.CopyKey(), s.AppendValue(wire.AppendBytes(nil, s.AppendKey(nil))))
}

// eachCopy passes f the shares that addCopy has added, whose keys have a prefix. Each is valid during its call.
func eachCopy(set *extsort.Set, prefix []byte, f func(record.Share) error) (err error) {
	it := set.Read(prefix, nil)
	defer it.Close()
	for err == nil && it.Next() && bytes.HasPrefix(it.Key(), prefix) {
		var s record.Share
		in := wire.NewReader(it.Value())
		if s, err = record.ReadShare(in.Bytes(), in.Rest()); err == nil {
			err = f(s)
		}
	}
	return cmp.Or(err, it.Err())
}
