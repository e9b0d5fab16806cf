package settle

import (
	"bytes"
	"cmp"

	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// alike returns the crowd with each share made like the copies among its kin. It takes c over.
func (c *Crowd) alike() (*Crowd, error) {
	if !c.copies {
		return c, nil
	}
	defer c.Close()
	byKin := c.space.NewSet()
	defer byKin.Close()
	w := byKin.NewWriter()
	err := c.Each(func(s record.Share) error { return w.Add(s.AppendKey(s.Kin().AppendKey(nil)), s.AppendValue(nil)) })
	if err = cmp.Or(err, w.Close()); err != nil {
		return nil, err
	}
	scout, it := byKin.Read(nil, nil), byKin.Read(nil, nil)
	defer scout.Close()
	defer it.Close()
	return newCrowd(c.space, func(add func(record.Share) error) (err error) {
		for more := scout.Next(); more && err == nil; {
			var kin kinSurvey
			for more, err = kin.read(scout); err == nil && kin.shares > 0 && it.Next(); kin.shares-- {
				err = kin.pass(it, add)
			}
		}
		return cmp.Or(err, scout.Err(), it.Err())
	})
}

// A kinSurvey is what one pass over the shares of a kin finds.
type kinSurvey struct {
	shares int
	least  *record.Share // what all its copies have left, if it has any
}

// read reads the kin that scout stands on, and reports whether another follows.
func (k *kinSurvey) read(scout *extsort.Iter) (more bool, err error) {
	name := bytes.Clone(scout.Key()[:record.KinKeySize])
	for more = true; more && err == nil && bytes.HasPrefix(scout.Key(), name); more = scout.Next() {
		err = k.pass(scout, func(s record.Share) error {
			if k.shares++; s.Copy {
				k.least = &s
			}
			return nil
		})
	}
	return more, err
}

// pass passes f the share that it stands on, made like the copies so far. f may keep it.
func (k *kinSurvey) pass(it *extsort.Iter, f func(record.Share) error) error {
	s, err := record.ReadShare(it.Key()[record.KinKeySize:], bytes.Clone(it.Value()))
	if err != nil {
		return err
	} else if k.least != nil {
		s = s.Like(*k.least)
	}
	return f(s)
}
